#include "node/store/repair.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kUpkeepInterval = 200ms;
constexpr size_t kSettlingRounds = 3;  // until then the agent sees to the second copy

}  // namespace

Repair::Repair(Host& host, Store& store, const View& view, std::string name)
    : host_(host),
      store_(store),
      view_(view),
      hello_{.purpose = Purpose::repair, .name = std::move(name), .instance = host.random()},
      links_([this](const Address& address) { return std::make_unique<RepairLink>(host_, store_, address, hello_); }),
      rounds_(host, kRoundInterval, [this] { round(); }),
      upkeep_(host, kUpkeepInterval, [this] { links_.maintain(host_.now()); }) {}

void Repair::begin_leaving() {
  leaving_ = true;
  short_of_copies_.reset();
}

std::vector<Repair::Peer> Repair::peers_for(const StoredCamera& camera) {
  std::vector<Peer> peers;
  for (const Member* member : candidates_for(view_, camera.name)) {
    if (member->name != hello_.name) peers.push_back({member, &links_.to(*member)});
  }
  return peers;
}

void Repair::round() {
  links_.follow(view_);
  ClusterTime horizon = store_.ring().horizon();
  for (const auto& [name, link] : links_) {
    link->clear_jobs();
    if (link->answering(host_.now())) horizon = std::max(horizon, link->horizon());
  }

  std::map<std::string, std::vector<std::string>> surveys;
  short_of_copies_ = 0;
  for (StoredCamera& camera : store_.cameras()) {
    if (camera.saved.empty()) continue;
    const std::vector<Peer> peers = peers_for(camera);
    for (const Peer& peer : peers) surveys[peer.member->name].push_back(camera.name);
    const auto lacking = plan(camera, settled_entries(camera, horizon), peers);
    short_of_copies_ = lacking && short_of_copies_ ? std::optional(*short_of_copies_ + *lacking) : std::nullopt;
  }
  for (const auto& [name, link] : links_) {
    link->survey(std::move(surveys[name]));
    link->send_more();
  }
}

// Copying what is past the horizon would only push newer frames out.
RangeSet Repair::settled_entries(const StoredCamera& camera, ClusterTime horizon) {
  std::deque<RangeSet>& past = saved_in_past_rounds_.try_emplace(camera.id, kSettlingRounds).first->second;
  RangeSet entries = leaving_ ? camera.saved : camera.saved.shared_with(past.front());
  past.pop_front();
  past.push_back(camera.saved);
  if (horizon == ClusterTime{}) return entries;

  const Position last_expired = camera.index.last_before(horizon + 1ns, false);
  entries.remove_before(last_expired);
  for (auto item = camera.index.first_from(last_expired); item && item->held->time <= horizon;
       item = camera.index.first_from({item->position.run, item->position.index + 1})) {
    entries.remove(Range::of(item->position));
  }
  return entries;
}

std::optional<uint64_t> Repair::plan(StoredCamera& camera, RangeSet mine, const std::vector<Peer>& peers) {
  const MachineTime now = host_.now();
  RangeSet held_once;
  RangeSet held_twice;
  std::vector<std::pair<Peer, RangeSet>> homes;
  for (const Peer& peer : peers) {
    if (leaving_ && peer.member->state == MemberState::draining) continue;
    auto held = peer.link->holdings(camera, now);
    if (!held) return std::nullopt;
    held_twice.add(held->shared_with(held_once));
    held_once.add(*held);
    homes.emplace_back(peer, std::move(*held));
  }
  mine.remove(leaving_ && homes.size() >= kCopies ? held_twice : held_once);
  const uint64_t lacking = mine.size();
  for (const auto& [peer, held] : homes) {
    if (!peer.link->answering(now) || !peer.link->saving() || peer.link->draining()) continue;
    RangeSet share = mine.without(held);
    mine.remove(share);
    peer.link->copy(camera, std::move(share));
  }
  return lacking;
}

}  // namespace framealign
