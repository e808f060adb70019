#include "playout/barrier/supply/feeds.h"

#include <algorithm>
#include <ranges>

#include "cluster/links/placement.h"
#include "playout/barrier/live/rough_frames.h"

namespace framealign {
namespace {

constexpr Duration kWideTime = 10s;
constexpr Duration kLiveSilence = 400ms;  // beyond a few frames' time
constexpr int kFramesOfSilence = 4;
constexpr size_t kFetchLimit = 4096;
constexpr Duration kTimeToLookElsewhere = kPromisedMargin + 3 * kAdvanceInterval;  // credits can be that far apart
// A store that new members push down a camera's ranking still holds frames that are not yet due.
constexpr Duration kOldHolderTime = 3s;

// One that is down beside a twin that is up is left out, so a machine with one network behaves as if there were one.
std::vector<ReaderLink*> with_twins(const std::vector<ReaderLink*>& stores, Network preferred, MachineTime now) {
  std::vector<ReaderLink*> links;
  for (ReaderLink* one : stores) {
    ReaderLink* other = one->twin();
    const auto merit = [&](const ReaderLink* link) {
      return std::tuple(link->up(), !link->is_shaky(now), link->network() == preferred);
    };
    if (other != nullptr && merit(other) > merit(one)) std::swap(one, other);
    links.push_back(one);
    if (other != nullptr && other->up()) links.push_back(other);
  }
  return links;
}

}  // namespace

Feeds::Feeds(Host& host, Hello hello, const View& view, const ReleaseRules& rules, FeedOptions options,
             Observer& observer)
    : host_(host),
      hello_(std::move(hello)),
      view_(view),
      rules_(rules),
      options_(std::move(options)),
      observer_(observer),
      links_([this, listener = static_cast<ReaderLink::Observer*>(this),
              budget = std::make_shared<lane::WireBudget>(lane::WireBudget{.feeds_one_output = true})](
                 const Address& address) {
        return std::make_unique<ReaderLink>(host_, address, hello_, *listener, budget);
      }),
      search_timer_(host.make_timer([this] { pursue_searches(); })) {
  hello_.purpose = Purpose::read;
  if (links_to_relays().empty()) links_.connect_early(options_.nodes);
}

std::vector<ReaderLink*> Feeds::links_to_relays() {
  std::vector<ReaderLink*> relays;
  for (const RelayAddress& relay : options_.relays) {
    ReaderLink& link = *relays.emplace_back(&links_.to(relay.as_member()));
    link.expect(Welcome::kRelay);
    if (link.twin() != nullptr) link.twin()->expect(Welcome::kRelay);
  }
  return relays;
}

Feed* Feeds::find(const std::string& camera) {
  const auto found = by_name_.find(camera);
  return found == by_name_.end() ? nullptr : found->second;
}

Feed& Feeds::add(TrackState state) {
  Feed& feed =
      feeds_.emplace_back(host_, std::move(state), static_cast<uint32_t>(feeds_.size()), rules_, options_.both_holders);
  feed.added_at = host_.now();
  by_name_[feed.track.camera().name] = &feed;
  return feed;
}

void Feeds::activate(Feed& feed) {
  feed.start_put_off = {};
  feed.activated_at = host_.now();
  auto number = [](const Feed* each) { return each->track.camera().number; };
  const auto place_in_order = std::ranges::lower_bound(active_, number(&feed), {}, number);
  if (place_in_order == active_.end() || *place_in_order != &feed) active_.insert(place_in_order, &feed);
  place(feed);
}

void Feeds::retire_finished() {
  std::erase_if(active_, [](Feed* feed) {
    if (!feed->track.owes_nothing()) return false;
    feed->supply.place({});
    return true;
  });
}

bool Feeds::still_needed(const Feed& feed, const ReaderLink& store) const {
  return store.leads_to_node_of(feed.supply.source()) || (keep_holders_until_ && feed.supply.is_placed_at(store));
}

// Of those that relay a hot camera, each output adds just one to its usual stores.
std::vector<const Member*> Feeds::nodes_to_relay(const Feed& feed) const {
  constexpr size_t kUsual = kCandidates - kCopies;
  std::vector<const Member*> nodes =
      relays_for(view_, feed.track.camera().name, options_.own_node.empty() ? feed.spread : 0);
  if (nodes.size() <= kUsual) return nodes;
  const auto draw = [&](const Member* member) { return hash_of(bytes_of(member->name), hello_.instance); };
  nodes[kUsual] = std::ranges::max(nodes | std::views::drop(kUsual), {}, draw);
  nodes.resize(kUsual + 1);
  return nodes;
}

// An output that has just started saw nobody join, but the stores say how long they have listened.
size_t Feeds::newcomers_for(const Feed& feed) const {
  const MachineTime lately = host_.now() - kOldHolderTime;
  const auto is_new = [&](const CameraFetcher::Holder& holder) { return holder.listening_since > lately; };
  const auto new_holders = static_cast<size_t>(std::ranges::count_if(feed.supply.witnesses(), is_new));
  return std::min(std::max(newcomers_, new_holders), kCandidates);
}

void Feeds::place(Feed& feed) {
  if (view_.members.empty() && !goes_through_relays_) return feed.supply.place({});
  if (goes_through_relays_) return place_at_relays(feed);
  const std::string& camera = feed.track.camera().name;
  const std::vector<const Member*> ranked = rank_members(view_, camera);
  const size_t wanted = feed.wide_until ? ranked.size() : candidates_for(view_, camera).size() + newcomers_for(feed);
  const std::vector<const Member*> to_relay = nodes_to_relay(feed);
  std::vector<const ReaderLink*> relaying;
  std::vector<ReaderLink*> stores;
  std::vector<const ReaderLink*> home_stores;
  std::vector<std::pair<uint64_t, size_t>> usual_holders;  // the turn of each, and its place in `stores`
  for (size_t rank = 0; rank < ranked.size(); ++rank) {
    const Member& member = *ranked[rank];
    const ReaderLink* known = links_.find(member.name);
    const bool relays = std::ranges::count(to_relay, &member) > 0;
    if (member.name == options_.own_node) continue;
    if (rank >= wanted && !relays && (known == nullptr || !still_needed(feed, *known))) continue;
    if (member.state == MemberState::up && usual_holders.size() < kCopies) {
      // Outputs take turns between a camera's two holders, so a popular camera does not fill one node's link.
      const uint64_t turn = (hash_of(bytes_of(camera), hello_.instance) + usual_holders.size()) % kCopies;
      const bool is_lossy = known != nullptr && known->figures().lossy();
      usual_holders.emplace_back(turn + (is_lossy ? kCopies : 0), stores.size());
    }
    stores.push_back(&links_.to(member));
    if (rank < kCopies || relays) home_stores.push_back(stores.back());
    if (relays) relaying.push_back(stores.back());
  }
  if (!usual_holders.empty()) std::swap(stores.front(), stores[std::ranges::min(usual_holders).second]);
  feed.supply.note_home_stores(std::move(home_stores));
  feed.supply.note_relaying_nodes(std::move(relaying));
  feed.supply.place(with_twins(stores, network_for(camera), host_.now()));
}

Network Feeds::network_for(const std::string& camera) const {
  return static_cast<Network>(hash_of(bytes_of(camera), hello_.instance) / kCopies % kMostNetworks);
}

void Feeds::place_at_relays(Feed& feed) {
  const std::string& camera = feed.track.camera().name;
  std::vector<ReaderLink*> relays = links_to_relays();
  std::swap(relays.front(), relays[hash_of(bytes_of(camera), hello_.instance) % relays.size()]);
  std::ranges::stable_partition(relays, [](const ReaderLink* relay) {
    return relay->problem().empty() || (relay->twin() != nullptr && relay->twin()->problem().empty());
  });
  feed.supply.note_home_stores({relays.begin(), relays.end()});
  feed.supply.place(with_twins(relays, network_for(camera), host_.now()));
  if (!options_.has_partner) return;
  for (const Member* member : candidates_for(view_, camera)) links_.to(*member);
}

void Feeds::go_through_relays(bool through) {
  invariant(!options_.relays.empty());
  goes_through_relays_ = through;
  for (Feed* feed : active_) place(*feed);
}

std::optional<MachineTime> Feeds::fetch_missing(MachineTime now,
                                                const std::function<MachineTime(ClusterTime)>& needed_by) {
  std::optional<MachineTime> soonest;
  for (Feed* feed : active_) {
    const auto again = feed->supply.fetch_missing(now, needed_by, kFetchLimit);
    if (again && *again < soonest.value_or(now + kAdvanceInterval)) soonest = again;
  }
  return soonest;
}

void Feeds::connect_ahead(const Feed& feed) {
  if (goes_through_relays_) return;
  for (const Member* member : candidates_for(view_, feed.track.camera().name)) links_.to(*member);
}

void Feeds::on_view() {
  const size_t before = links_.members().size();
  stores_.members = view_.members;
  for (const RelayAddress& relay : options_.relays) stores_.members.push_back(relay.as_member());
  if (!links_.follow(stores_)) return;
  if (before > 0 && stores_.members.size() > before) {
    newcomers_ = std::min(newcomers_ + stores_.members.size() - before, kCandidates);
  }
  keep_holders_until_ = host_.now() + kOldHolderTime;
  for (Feed* feed : active_) place(*feed);
}

void Feeds::widen(Feed& feed, MachineTime now) {
  if (std::exchange(feed.wide_until, now + kWideTime) || at_every_member(feed)) return;
  host_.count("asked_every_member");
  place(feed);
}

void Feeds::review_placement(MachineTime now) {
  if (keep_holders_until_ && now > *keep_holders_until_) {
    keep_holders_until_.reset();
    newcomers_ = 0;
    for (Feed* feed : active_) place(*feed);
  }
  for (Feed* feed : active_) {
    CameraFetcher& supply = feed->supply;
    if (!supply.blind(now)) feed->track.runs().note_second_in_touch();
    const bool starved = std::exchange(feed->deliveries_a_second_ago, supply.deliveries()) == supply.deliveries();
    // Its agent may be able to reach only stores far down the ranking.
    if (starved && supply.agent() <= AgentState::silent) widen(*feed, now);
    if (feed->wide_until && now > *feed->wide_until && !starved) {
      feed->wide_until.reset();
      place(*feed);
    }
  }
}

// An agent that wakes, or is let through again, sends first to the stores that owed it no answer. A live output looks
// there after a long silence, or after a short one if the camera's next frame is nearly due.
bool Feeds::may_be_elsewhere(const Feed& feed, ClusterTime falling_due, MachineTime now) const {
  const Duration usual_gap = kFramesOfSilence * feed.track.state().progress.rate.period();
  const bool has_begun = feed.last_delivery > feed.activated_at;
  const Duration silence = now - std::max(feed.last_delivery, feed.activated_at) - usual_gap;
  if (silence <= kAdvanceInterval || feed.track.owes_nothing()) return false;
  const bool long_silent = silence > std::min(kLiveSilence, rules_.oldest_in_time / 2);
  const ClusterTime reached =
      std::max(feed.track.hand().time_before({UINT64_MAX, 0}), feed.track.state().windows.front().from);
  const bool nearly_due = reached < falling_due + kTimeToLookElsewhere && feed.track.blame().sends_in_time();
  return (has_begun ? long_silent || nearly_due : long_silent && nearly_due) && !feed.supply.seems_cut_off({}, now);
}

void Feeds::advance(const Advance& credit, MachineTime now) {
  for (Feed* feed : active_) {
    feed->supply.tell_importance(goes_through_relays_ && options_.has_partner ? Want::kNoOpinion : feed->importance);
    if (!goes_through_relays_ && may_be_elsewhere(*feed, credit.since, now)) widen(*feed, now);
  }
  for (const auto& store : links()) store->advance(credit, now);
}

void Feeds::maintain_links(MachineTime now) {
  links_.maintain(now);
  for (Feed* feed : active_) {
    if (std::exchange(feed->spread, feed->supply.spread()) != feed->supply.spread()) place(*feed);
    feed->balance.review(feed->supply, host_, now);
    const bool went_elsewhere = feed->track.hand().has_hole() && !feed->supply.first_on_offer();
    if (went_elsewhere && !feed->supply.seems_cut_off({}, now)) widen(*feed, now);
  }
  pursue_searches();
}

void Feeds::find_frame(const std::string& camera, RunId run, uint64_t seq, FrameFinder::Done done) {
  const Feed* feed = find(camera);
  finder_.find(feed != nullptr ? &feed->track.camera() : nullptr, run, seq, std::move(done));
  search_timer_->set(host_.now());
}

void Feeds::pursue_searches() {
  if (!finder_.busy()) return;
  std::vector<NodeLink*> stores;
  stores.reserve(view_.members.size());
  for (const Member& member : view_.members) stores.push_back(&links_.to(member));
  finder_.maintain(stores, host_.now());
}

void Feeds::on_connection_change(ReaderLink& store) {
  for (Feed* feed : active_) feed->supply.on_connection_change(store);
  if (store.twin() != nullptr) {
    for (Feed* feed : active_) {
      if (feed->supply.is_placed_at(store)) place(*feed);
    }
  }
  if (store.up()) observer_.on_store_up(store);
  observer_.on_notices({});
}

Result<> Feeds::on_received(ReaderLink& store, const Delivery& delivery, Bytes& payload) {
  Entry entry{delivery.header, std::move(payload)};
  if (delivery.slot >= feeds_.size() || !entry.header.well_formed() || (delivery.with_payload && !entry.intact())) {
    return failure("it sent a damaged frame");
  }
  observer_.on_delivery(delivery, entry.payload);
  Feed& feed = feeds_[delivery.slot];
  feed.track.blame().note_arrival(entry.header, delivery.age);
  const auto left_out = delivery.with_payload ? std::nullopt : std::optional(delivery.left_out);
  if (left_out == LeftOut::too_late && entry.header.instant > std::max(rules_.sealed, store.useful_from())) {
    feed.supply.on_withheld(store, entry.header.position());
    // Without its header, the rest of its bundle could not be released.
    if (entry.header.bundle_size > 1) feed.track.accept(std::move(entry), left_out);
    return {};
  }
  if (!feed.supply.on_delivered(store, entry.header.position())) return {};
  if (options_.decode_rough) place_if_rough(entry.header, view_);
  feed.balance.note_delivered(entry.payload.size());
  const bool could_be_live = std::chrono::microseconds(entry.header.age_us) < kMaxLiveAge;
  feed.rate.note_frame(left_out && could_be_live ? delivery.payload_bytes : entry.payload.size(), entry.header.rate);
  feed.comes_shed = left_out == LeftOut::shed;
  feed.age.observe(entry.header);
  feed.to_spare = rules_.due_at_age - std::chrono::microseconds(entry.header.age_us);
  feed.in_a_hurry = store.useful_from() != ClusterTime{} && feed.to_spare > 0ns && feed.to_spare < Feed::kAmpleTime;
  observer_.on_entry(entry);
  feed.track.accept(std::move(entry), left_out);
  return {};
}

Result<> Feeds::on_received(ReaderLink& store, const Notices& notices, Bytes& /*payload*/) {
  for (const auto* list : {&notices.held, &notices.gone, &notices.dropped, &notices.in_time}) {
    if (std::ranges::any_of(*list, [&](const SlotRange& item) { return item.slot >= feeds_.size(); })) {
      return failure("its notices are malformed");
    }
  }
  const MachineTime now = host_.now();
  for (const auto& [slot, range] : notices.gone) {
    CameraRelease& track = feeds_[slot].track;
    feeds_[slot].supply.on_gone(store, range);
    range.run == Gap::kLaterRuns ? track.runs().note_forgotten_runs()
                                 : track.runs().note_run(range.run, range.end == 0);
  }
  for (const auto& [slot, range] : notices.held) feeds_[slot].supply.on_held(store, range, now);
  for (const auto& [slot, range] : notices.dropped) feeds_[slot].track.blame().note_dropped(range);
  for (const SlotRange& seqs : notices.in_time) {
    feeds_[seqs.slot].track.blame().note_in_time(seqs.range);
    observer_.on_in_time(seqs, store.in_time_below());
  }
  for (const auto& [slot, range] : notices.shed) {
    if (slot >= feeds_.size()) continue;
    feeds_[slot].track.blame().note_shed(range);
    feeds_[slot].supply.on_shed(store, range, now);
  }
  observer_.on_notices(notices);
  return {};
}

Result<> Feeds::on_received(ReaderLink& store, const Presence& presence, Bytes& /*payload*/) {
  if (presence.slot >= feeds_.size() || presence.newest_run >= uint64_t{1} << 63)
    return failure("its news is malformed");
  Feed& feed = feeds_[presence.slot];
  const size_t newcomers = newcomers_for(feed);
  // A run that is open while we watch is owed a gap, even if we get none of it before a later one takes its place.
  const RunId reached = feed.track.state().progress.run;
  const bool just_began =
      (reached != 0 || feed.supply.heard_enough()) && presence.newest_run > feed.supply.newest_run();
  if ((just_began || presence.agent == AgentState::alive) && presence.newest_run > reached)
    feed.track.runs().note_run(presence.newest_run);
  feed.supply.on_presence(store, presence);
  feed.track.blame().note_store_began(presence.listening);
  if (presence.sole) feed.track.blame().note_store_began(0ns);  // it speaks for no earlier frame
  if (newcomers_for(feed) > newcomers && !at_every_member(feed)) {
    keep_holders_until_ = host_.now() + kOldHolderTime;
    place(feed);
  }
  observer_.on_presence(feed);
  return {};
}

Result<> Feeds::on_received(ReaderLink& /*store*/, const Found& found, Bytes& payload) {
  search_timer_->set(host_.now());
  return finder_.on_found(found, payload);
}

std::string Feeds::problem() const {
  for (const Feed* feed : active_) {
    if (feed->supply.agent() == AgentState::forbidden) {
      return fmt::format("this key may not watch the camera \"{}\"", feed->track.camera().name);
    }
  }
  return problem_of_links();
}

std::string Feeds::problem_of_links() const {
  std::string problem;
  for (const auto& [name, store] : links_) {
    if (store->is_relay() != goes_through_relays_) continue;
    if (store->up()) return {};
    if (problem.empty() && !links_.departed(name)) problem = store->problem();
  }
  return problem;
}

}  // namespace framealign
