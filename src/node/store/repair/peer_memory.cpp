#include "node/store/repair/peer_memory.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kKeepIntervalInShow = 10s;

bool are_the_same_disks(const std::vector<MemberDisk>& some, const std::vector<MemberDisk>& others) {
  return std::ranges::equal(some, others, {}, &MemberDisk::identity, &MemberDisk::identity);
}

}  // namespace

PeerMemory::PeerMemory(Host& host, LastingFacts& facts) : host_(host), facts_(facts), kept_at_(host.now()) {
  for (const MemberDisk& disk : facts.get().member_disks) peers_[disk.name].latest = disk;
}

void PeerMemory::note(const std::string& name, uint64_t instance, uint64_t disk, const Holdings& holdings) {
  Peer& peer = peers_[name];
  peer.heard_at = host_.now();
  if (std::exchange(peer.instance, instance) != instance) peer.earlier = peer.latest;
  if (holdings.read_ago == 0ns) disk = 0;  // from an earlier release, whose identities do not outlast the upgrade
  // Until it has caught up, what it had before still matters to its next process.
  if (holdings.caught_up || peer.latest.saved_until == ClusterTime{}) peer.latest = {name, disk};
  peer.latest.saved_until = std::max(peer.latest.saved_until, holdings.saved_until);
  peer.horizon = holdings.caught_up ? holdings.horizon : std::max(peer.horizon, holdings.horizon);
}

void PeerMemory::keep_for(const View& view) {
  if (view.era == 0) return;
  std::erase_if(peers_,
                [&](const auto& item) { return std::ranges::count(view.members, item.first, &Member::name) == 0; });
  std::vector<MemberDisk> disks;
  for (const auto& [name, peer] : peers_) {
    if (peer.latest.saved_until != ClusterTime{}) disks.push_back(peer.latest);
  }
  const bool is_idle = std::exchange(last_offered_, disks) == disks;
  if (!is_idle && host_.now() - kept_at_ < kKeepIntervalInShow && are_the_same_disks(disks, facts_.get().member_disks))
    return;
  kept_at_ = host_.now();
  facts_.change([&](Facts& facts) { facts.member_disks = std::move(disks); });
}

CatchUpAnswer PeerMemory::before(const std::string& name, uint64_t instance) const {
  const auto found = peers_.find(name);
  if (found == peers_.end()) return {.outlived = outlived()};
  const Peer& peer = found->second;
  const MemberDisk& had = peer.instance == instance ? peer.earlier : peer.latest;
  return {.had_saved_until = had.saved_until,
          .had_disk = had.identity,
          .had_horizon = peer.horizon,
          .outlived = outlived()};
}

// Those that only the file of facts knows of. One that this process has heard may be cut off, and still saving.
std::vector<std::string> PeerMemory::outlived() const {
  std::optional<ClusterTime> horizon;
  for (const auto& [name, peer] : peers_) {
    if (peer.instance != 0) horizon = std::min(horizon.value_or(peer.horizon), peer.horizon);
  }
  std::vector<std::string> names;
  for (const auto& [name, peer] : peers_) {
    if (peer.instance == 0 && peer.latest.saved_until + kKeepIntervalInShow < horizon) names.push_back(name);
  }
  return names;
}

Membership PeerMemory::membership_in(const View& view) const {
  Membership membership{view.era, view.epoch, view.version};
  for (const Member& member : view.members) {
    const auto peer = peers_.find(member.name);
    const MachineTime heard_at = peer != peers_.end() ? peer->second.heard_at.value_or(started_at_) : started_at_;
    membership.members.push_back({member.name, horizon_of(member.name), host_.now() - heard_at});
  }
  return membership;
}

ClusterTime PeerMemory::horizon_of(const std::string& name) const {
  const auto found = peers_.find(name);
  return found != peers_.end() ? found->second.horizon : ClusterTime{};
}

}  // namespace framealign
