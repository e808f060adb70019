#include "node/store/serve/relays.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kUpkeepInterval = 100ms;
constexpr size_t kMostEarlyEntries = 256;

}  // namespace

void Relays::RelayLink::on_up() {
  PassingLink::on_up();
  for (const Early& early : std::exchange(early_, {})) pass_on(*early.camera, early.entry, early.live);
}

void Relays::RelayLink::pass_on(StoredCamera& camera, const Entry& entry, bool live) {
  if (connection() == 0 && early_.size() < kMostEarlyEntries) early_.push_back({PinnedCamera(camera), entry, live});
  if (!ready_for(camera)) return;
  send_frame(Relay{{camera.id, live, entry.header}}, entry.payload, host().now());
  host().count("frame_relayed");
}

Relays::Relays(Host& host, const View& view, std::string name)
    : view_(view),
      hello_{.purpose = Purpose::repair, .name = std::move(name), .instance = host.random()},
      links_([this, &host](const Address& address) { return std::make_unique<RelayLink>(host, address, hello_); }),
      upkeep_(host, kUpkeepInterval, [this, &host] {
        links_.follow(view_);
        links_.maintain(host.now());
        for (const auto& [member, link] : links_) link->release_spent_logs();
      }) {}

void Relays::pass_on(StoredCamera& camera, const Entry& entry, bool live, const std::string& member) {
  const auto found = std::ranges::find(view_.members, member, &Member::name);
  if (found != view_.members.end() && member != hello_.name) links_.to(*found).pass_on(camera, entry, live);
}

}  // namespace framealign
