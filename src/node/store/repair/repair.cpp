#include "node/store/repair/repair.h"

#include <algorithm>
#include <set>

#include "base/core/limits.h"
#include "cluster/links/placement.h"
#include "node/store/index/saved_between.h"

namespace framealign {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kUpkeepInterval = 200ms;
constexpr size_t kSettlingRounds = 3;  // until then the agent sees to the second copy

// Copying what is past the horizon would only push newer frames out.
RangeSet entries_within(ClusterTime horizon, StoredCamera& camera, Chapters& chapters) {
  if (horizon == ClusterTime{}) return camera.saved;
  const auto [first, shelved_in] = camera.first_reaching(horizon + 1ns);
  // Later rounds need the chapter that the horizon is in.
  if (shelved_in) chapters.load({*shelved_in}, [] {});
  const Held* last_expired = camera.index.find({first.run, first.index - 1});
  if (last_expired != nullptr && last_expired->saved()) chapters.note_use(last_expired->offset / kSegmentBytes);
  return saved_since(camera, camera.saved, horizon + 1ns);
}

}  // namespace

Repair::Repair(Host& host, Store& store, LastingFacts& facts, const View& view, std::string name)
    : host_(host),
      store_(store),
      view_(view),
      hello_{.purpose = Purpose::repair, .name = std::move(name), .instance = host.random()},
      resending_ends_(host.now() + kMaxLiveAge),
      memory_(host, facts),
      links_([this](const Address& address) {
        return std::make_unique<RepairLink>(host_, store_, memory_, address, hello_);
      }),
      rounds_(host, kRoundInterval, [this] { round(); }),
      upkeep_(host, kUpkeepInterval, [this, &facts] {
        links_.maintain(host_.now());
        learn_former_clusters(facts);
      }) {
  for (const StoredCamera& camera : store.cameras())
    saved_in_past_rounds_[camera.id].assign(kSettlingRounds, camera.saved);
  round();
}

// A new disk is given the frames that others have adopted, so their cursors and spools are its own too.
void Repair::learn_former_clusters(LastingFacts& facts) const {
  for (const auto& [name, link] : links_) {
    if (link->cluster() != facts.get().cluster) continue;
    for (const uint64_t former : link->former_clusters()) {
      if (former != Welcome::kAnyCluster && std::ranges::count(facts.get().former_clusters, former) == 0)
        facts.change([&](Facts& changed) { changed.former_clusters.push_back(former); });
    }
  }
}

void Repair::begin_leaving() {
  leaving_ = true;
  census_.all_copied_at.reset();
}

std::vector<std::string> Repair::unreached() const {
  std::vector<std::string> names;
  for (const Member& member : view_.members) {
    const RepairLink* link = links_.find(member.name);
    if (member.state == MemberState::up && link != nullptr && !link->answering(host_.now()))
      names.push_back(member.name);
  }
  return names;
}

CatchUpAnswer Repair::answer_newcomer(const std::string& name, uint64_t instance) {
  RepairLink* link = links_.find(name);
  const auto [place, is_new] = newcomers_.try_emplace(name);
  Newcomer& newcomer = place->second;
  const bool is_first_call = is_new || newcomer.instance != instance;
  if (is_first_call && link != nullptr) link->forget_any_process_but(instance);
  if (is_first_call || newcomer.asked_at < resending_ends_) {
    Entries owed;
    for (const StoredCamera& camera : store_.cameras()) {
      if (!camera.saved.empty()) owed[camera.id] = camera.saved;
    }
    newcomer = {instance, host_.now(), owed.empty() ? std::nullopt : std::optional(std::move(owed))};
  }
  CatchUpAnswer answer = memory_.before(name, instance);
  answer.all_copied = !newcomer.owed && newcomer.asked_at >= resending_ends_;
  answer.knows_no_past = memory_.knows_no_past();
  return answer;
}

bool Repair::is_a_home(const Member& member) const {
  if (member.is_arbiter) return false;
  if (member.name == hello_.name) return !counts_for_nothing();
  const RepairLink* link = links_.find(member.name);
  return link != nullptr && member.state != MemberState::draining && link->may_soon_take_copies(host_.now());
}

// The camera's candidates, one more for each of them whose ring is lost, and any more that it takes to find two homes.
std::vector<Repair::Peer> Repair::peers_for(const StoredCamera& camera) {
  std::vector<Peer> peers;
  const size_t needed = candidates_needed(view_);
  size_t candidates = 0;
  Dispersal homes;
  for (const Member* member : rank_members(view_, camera.name)) {
    if (candidates >= needed && homes.widest() >= apart_) break;
    if (is_a_home(*member)) homes.add(Location::of(*member));
    RepairLink* link = member->name != hello_.name ? &links_.to(*member) : nullptr;
    const bool has_ring = link != nullptr ? !link->has_lost_its_ring() : !store_.ring_is_lost();
    candidates += member->state == MemberState::up && has_ring ? 1 : 0;
    if (link != nullptr && !(leaving_ && member->state == MemberState::draining)) peers.push_back({member, link});
  }
  return peers;
}

// Its history is as long as that of the two rings where its frames belong now. Other rings have no say.
ClusterTime Repair::horizon_for(const StoredCamera& camera) const {
  ClusterTime horizon{};
  std::optional<Location> first_home;
  for (const Member* member : rank_members(view_, camera.name)) {
    const bool is_self = member->name == hello_.name;
    const RepairLink* link = links_.find(member->name);
    if (is_self ? counts_for_nothing() : link == nullptr || !link->takes_copies(host_.now())) continue;
    if (first_home && separation(*first_home, Location::of(*member)) < apart_) continue;
    horizon = std::max(horizon, is_self ? store_.ring().horizon() : memory_.horizon_of(member->name));
    if (std::exchange(first_home, Location::of(*member))) break;
  }
  return horizon;
}

void Repair::round() {
  links_.follow(view_);
  // Also to those that share no camera, so that someone can tell a node what it had before it lost its disk.
  for (const Member& member : view_.members) {
    if (member.name != hello_.name) {
      links_.to(member);
    } else {
      here_ = Location::of(member);
    }
  }
  memory_.keep_for(view_);
  apart_ = std::max(widest_among(view_.members, std::bind_front(&Repair::is_a_home, this)), Separation::disks);
  for (const auto& [name, link] : links_) link->clear_jobs();
  MachineTime as_of = counts_for_nothing() ? host_.now() : store_.disk().last_read();

  std::map<std::string, std::vector<std::string>> surveys;
  Entries short_of_copies;
  Entries homeless;
  census_ = {};
  for (StoredCamera& camera : store_.cameras()) {
    if (camera.saved.empty()) continue;
    const std::vector<Peer> peers = peers_for(camera);
    for (const Peer& peer : peers) surveys[peer.member->name].push_back(camera.name);
    RangeSet wanted = entries_within(horizon_for(camera), camera, store_.chapters());
    RangeSet lacking = see_to(camera, wanted, peers, as_of, homeless);
    lacking.add(see_to_marks(camera, store_.retention().only_marked_in(camera).without(wanted), peers, as_of));
    if (!lacking.empty()) short_of_copies[camera.id] = std::move(lacking);
  }
  store_.retention().note_homeless(homeless);
  if (store_.is_checked() || store_.ring_is_lost()) {
    if (short_of_copies.empty()) census_.all_copied_at = as_of;
    release_newcomers(short_of_copies, as_of);
  }
  uint64_t copied = 0;
  for (const auto& [name, link] : links_) {
    link->survey(std::move(surveys[name]));
    link->send_more();
    copied += link->copied();
  }
  pace_.note(copied, census_.short_of_copies, host_.now());
}

// Returns those of its entries that are short of copies.
RangeSet Repair::see_to(StoredCamera& camera, RangeSet wanted, const std::vector<Peer>& peers, MachineTime& as_of,
                        Entries& homeless) {
  const RangeSet settled = settled_entries(camera);
  const RangeSet lacked = store_.retention().lacked_in(camera);
  const RangeSet old = lacked.without(wanted);
  wanted.add(old);
  RangeSet lacking = wanted.without(confirmed_elsewhere(camera, peers, as_of));
  RangeSet overdue = lacking.shared_with(settled);
  if (overdue.empty()) return lacking;
  // A full ring overwrites what a recording lacks for each copy, so it is sent only the usual history.
  RangeSet needs_room = overdue.without(saved_since(camera, overdue, store_.ring().newest() - kDefaultHistory));
  needs_room.add(old);
  RangeSet stuck = without_room(camera, overdue, needs_room, peers);
  if (!stuck.empty() && !counts_for_nothing()) {
    // Nobody may ever resume an output that was stopped on purpose, so on full disks only `finish` and a drain
    // wait for its copies.
    ClusterTime horizon{};
    for (const Peer& peer : peers) horizon = std::max(horizon, memory_.horizon_of(peer.member->name));
    const RangeSet excused = stuck.without(saved_since(camera, stuck.without(old), horizon + 1ns))
                                 .without(store_.retention().lacked_in(camera, false));
    for (RangeSet* entries : {&lacking, &overdue, &stuck}) entries->remove(excused);
    stuck.add(excused.shared_with(lacked));
  }
  census_.short_of_copies += overdue.size();
  if (!stuck.empty()) homeless[camera.id] = std::move(stuck);
  if (store_.disk().readable()) plan(camera, std::move(overdue), lacked, needs_room, peers);
  return lacking;
}

// Marks lapse on a full disk, so only rings that can grow get their frames, and nobody waits for any other.
// Returns those that are short of copies, and can have them.
RangeSet Repair::see_to_marks(StoredCamera& camera, RangeSet marked, const std::vector<Peer>& peers,
                              MachineTime& as_of) {
  if (!marked.empty()) marked.remove(confirmed_elsewhere(camera, peers, as_of));
  if (marked.empty()) return {};
  std::vector<Peer> growing;
  std::vector<Holding> at_best;
  for (const Peer& peer : peers) {
    const RangeSet* held = peer.link->holdings(camera, host_.now());
    const bool grows = peer.link->can_grow() && peer.link->answering(host_.now());
    if (grows) growing.push_back(peer);
    if (grows || held != nullptr) at_best.push_back({peer.link->location(), grows ? &marked : held});
  }
  if (store_.disk().readable()) plan(camera, marked, {}, {}, growing);
  RangeSet lacking = marked.shared_with(held_elsewhere(at_best));
  census_.short_of_copies += lacking.size();
  return lacking;
}

// Those that would still be short of copies if each peer took all that holds leave it room for.
RangeSet Repair::without_room(const StoredCamera& camera, const RangeSet& mine, const RangeSet& old,
                              const std::vector<Peer>& peers) const {
  const MachineTime now = host_.now();
  const auto is_full = [&](const Peer& peer) { return peer.link->answering(now) && !peer.link->has_room_for_held(); };
  if (std::ranges::none_of(peers, is_full)) return {};
  std::deque<RangeSet> shares;
  std::vector<Holding> holdings;
  for (const Peer& peer : peers) {
    const RangeSet* held = peer.link->holdings(camera, now);
    if (held == nullptr) return {};
    RangeSet& share = shares.emplace_back(*held);
    if (peer.link->answering(now) && !is_full(peer)) share.add(mine);
    if (is_full(peer) && peer.link->takes_copies(now)) share.add(mine.without(old));
    holdings.push_back({peer.link->location(), &share});
  }
  return mine.without(held_elsewhere(holdings));
}

RangeSet Repair::settled_entries(const StoredCamera& camera) {
  std::deque<RangeSet>& past = saved_in_past_rounds_.try_emplace(camera.id, kSettlingRounds).first->second;
  RangeSet entries = counts_for_nothing() ? camera.saved : past.front();
  past.pop_front();
  past.push_back(camera.saved);
  return entries;
}

RangeSet Repair::held_elsewhere(std::span<const Holding> holdings) const {
  RangeSet held;
  for (auto one = holdings.begin(); one != holdings.end(); ++one) {
    if (!counts_for_nothing()) {
      if (separation(here_, one->location) >= apart_) held.add(*one->entries);
      continue;
    }
    for (auto other = holdings.begin(); other != one; ++other) {
      if (separation(one->location, other->location) >= apart_) held.add(one->entries->shared_with(*other->entries));
    }
  }
  return held;
}

// Those that a copy there would bring no nearer to having two homes, if this store's own does not count.
RangeSet Repair::held_too_near(Location location, std::span<const Holding> holdings) const {
  RangeSet held;
  for (const Holding& holding : holdings) {
    if (separation(location, holding.location) < apart_) held.add(*holding.entries);
  }
  return held;
}

// Lowers `as_of` to when the holders that it goes by were asked.
RangeSet Repair::confirmed_elsewhere(const StoredCamera& camera, const std::vector<Peer>& peers,
                                     MachineTime& as_of) const {
  std::set<uint64_t> disks{store_.ring().identity(hello_.name)};
  std::vector<Holding> holdings;
  for (const Peer& peer : peers) {
    const RangeSet* held = peer.link->holdings(camera, host_.now());
    const std::optional<MachineTime> asked = peer.link->confirmed_as_of();
    if (held == nullptr || !asked || !disks.insert(peer.link->disk()).second) continue;
    holdings.push_back({peer.link->location(), held});
    as_of = std::min(as_of, *asked);
  }
  return held_elsewhere(holdings);
}

// This goes by what a peer that has just fallen silent last had, since it will most likely be back with it.
void Repair::plan(StoredCamera& camera, RangeSet mine, const RangeSet& lacked, const RangeSet& old,
                  const std::vector<Peer>& peers) {
  const MachineTime now = host_.now();
  std::vector<Holding> holdings;
  for (const Peer& peer : peers) {
    holdings.push_back({peer.link->location(), peer.link->holdings(camera, now)});
    if (holdings.back().entries == nullptr) return;
  }
  mine.remove(held_elsewhere(holdings));
  const auto offer_rest_to = [&](size_t place) {
    const auto& [location, entries] = holdings[place];
    if (!counts_for_nothing() && separation(here_, location) < apart_) return;
    RangeSet share = mine.without(*entries);
    if (!peers[place].link->has_room_for_held()) share.remove(old);
    if (counts_for_nothing()) share.remove(held_too_near(location, holdings));
    mine.remove(share);
    // On a ring that cannot grow, old ones would take the room of the usual history.
    RepairLink& link = *peers[place].link;
    link.copy(camera, std::move(share), link.can_grow() ? lacked : lacked.without(old));
  };
  // A disk that is busy being refilled is worth waiting for: any other would give up history for these.
  for (size_t place = 0; place < peers.size(); ++place) {
    if (peers[place].link->takes_copies(now)) offer_rest_to(place);
  }
  for (size_t place = 0; place < peers.size(); ++place) {
    const RepairLink& link = *peers[place].link;
    if (link.answering(now) && link.saving() && !link.draining()) offer_rest_to(place);
  }
}

void Repair::release_newcomers(const Entries& short_of_copies, MachineTime as_of) {
  std::erase_if(newcomers_,
                [this](const auto& item) { return std::ranges::count(view_.members, item.first, &Member::name) == 0; });
  for (auto& [name, newcomer] : newcomers_) {
    if (!newcomer.owed || as_of < newcomer.asked_at) continue;
    const auto still_short = [&](const Entries::value_type& owed) {
      const auto lacking = short_of_copies.find(owed.first);
      return lacking != short_of_copies.end() && !lacking->second.shared_with(owed.second).empty();
    };
    if (std::ranges::none_of(*newcomer.owed, still_short)) newcomer.owed.reset();
  }
}

}  // namespace framealign
