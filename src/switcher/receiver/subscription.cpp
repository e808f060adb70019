#include "switcher/receiver/subscription.h"

#include <algorithm>
#include <utility>

#include "apps/settings/resolve.h"
#include "media/common/codec.h"

namespace framealign::switcher {

Result<std::unique_ptr<Subscription>> Subscription::open(const Connection& connection, Logger logger) {
  const Result<Settings> settings = find_settings(connection.settings);
  if (!settings) return tl::unexpected(settings.error());
  HostOptions host = host_options(*settings, Role::output);
  host.logger = std::move(logger);
  if (!connection.key_file.empty()) host.key_file = connection.key_file;
  std::optional<Identity> identity;
  if (const Result<Key> key = Key::load(host.key_file)) identity = key->grant.identity;
  const OutputOptions options{.name = connection.name,
                              .nodes = node_addresses(*settings),
                              .delay = connection.delay,
                              .decode_order = true,
                              .instant_picture = true,
                              .decode_rough = connection.takes_rough,
                              .late_reach = kUsualLateReach,
                              .relays = settings->site.relays};
  auto subscriber = Subscriber::open(options, host);
  if (!subscriber) return tl::unexpected(subscriber.error());
  auto ledger = LedgerReader::open((*subscriber)->host(), {options.name, options.nodes}, [] {});
  if (!ledger) return tl::unexpected(ledger.error());
  (*ledger)->list({});
  return std::unique_ptr<Subscription>(new Subscription(std::move(*subscriber), std::move(*ledger), identity));
}

Subscription::Subscription(std::unique_ptr<Subscriber> subscriber, std::unique_ptr<LedgerReader> ledger,
                           std::optional<Identity> identity)
    : subscriber_(std::move(subscriber)), ledger_(std::move(ledger)), identity_(std::move(identity)) {}

void Subscription::take_only(const std::vector<std::string>& tracks) {
  Output& output = subscriber_->output();
  std::map<std::string, Result<>> before = std::exchange(tracks_, {});
  for (const std::string& name : tracks) {
    if (before.contains(name)) {
      tracks_.insert(before.extract(name));
    } else if (identity_ && !identity_->may(Action::watch, name)) {
      // The output would give that as its problem, and so as the reason for every camera that is absent.
      tracks_.emplace(name, failure("this key may not watch it"));
    } else {
      const int importance = media::camera_of(name) == name ? 0 : 1;  // sound is small, and should outlast pictures
      tracks_.emplace(name, output.add_camera(name).and_then([&] { return output.set_importance(name, importance); }));
    }
  }
  for (const auto& [name, subscribed] : before) output.drop_camera(name);
}

Duration Subscription::time_since_due(const Group& group) const {
  const std::optional<ClockReading> now = subscriber_->output().now();
  return now ? std::clamp(now->estimate - group.due, 0ns, kMaxLiveAge) : 0ns;
}

Surroundings Subscription::surroundings() const {
  Surroundings found{.problem = subscriber_->output().problem()};
  if (const Listing& listing = ledger_->listing(); listing.ready)
    found.cameras.emplace(listing.known_cameras.begin(), listing.known_cameras.end());
  for (const auto& [name, subscribed] : tracks_) {
    if (!subscribed) found.refusals.emplace(name, subscribed.error());
  }
  return found;
}

}  // namespace framealign::switcher
