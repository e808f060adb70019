#include "node/store/serve/relays.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kUpkeepInterval = 100ms;
constexpr Duration kLongestSilence = 150ms;
constexpr size_t kMostEarlyEntries = 256;

}  // namespace

void Relays::RelayLink::on_up() {
  PassingLink::on_up();
  for (const Early& early : std::exchange(early_, {})) pass_on(*early.camera, early.entry, early.live, early.age);
}

void Relays::RelayLink::pass_on(StoredCamera& camera, const Entry& entry, bool live, ArrivalAge age) {
  if (connection() == 0 && early_.size() < kMostEarlyEntries)
    early_.push_back({PinnedCamera(camera), entry, live, age});
  if (!ready_for(camera)) return;
  send_frame(Relay{{camera.id, live, entry.header, age}}, entry.payload, host().now());
  host().count("frame_relayed");
}

Relays::Relays(Host& host, const View& view, std::string name)
    : view_(view),
      hello_{.purpose = Purpose::repair, .name = std::move(name), .instance = host.random()},
      links_([this, &host](const Address& address) { return std::make_unique<RelayLink>(host, address, hello_); }),
      upkeep_(host, kUpkeepInterval, [this, &host] { maintain(host.now()); }) {}

void Relays::maintain(MachineTime now) {
  links_.follow(view_);
  const auto is_silent = [now](const auto& item) {
    const RelayLink& link = *item.second;
    return link.up() ? link.unanswered_for(now) > kLongestSilence
                     : link.connection() > 0 || !link.problem().empty() || now - link.changed_at() > kLongestSilence;
  };
  // One silent store may have died. The others show whether the fault is here.
  const bool has_doubt =
      std::ranges::any_of(links_, [&](const auto& item) { return !links_.departed(item.first) && is_silent(item); });
  for (const Member& member : view_.members) {
    if (has_doubt && member.name != hello_.name) links_.to(member).send(Heartbeat{});
  }
  links_.maintain(now);
  is_cut_off_ = has_doubt && std::ranges::all_of(links_, is_silent);
}

void Relays::pass_on(StoredCamera& camera, const Entry& entry, bool live, ArrivalAge age, const std::string& member) {
  const auto found = std::ranges::find(view_.members, member, &Member::name);
  if (found != view_.members.end() && member != hello_.name) links_.to(*found).pass_on(camera, entry, live, age);
}

}  // namespace framealign
