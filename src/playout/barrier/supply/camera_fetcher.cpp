#include "playout/barrier/supply/camera_fetcher.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/links/placement.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr int kGracesToSpare = 4;
constexpr Duration kUsualGrace = 100ms;
// Stores that stall and recover, as overloaded ones do, get longer, until about one entry in twenty comes twice.
constexpr Duration kWastePerDuplicate = 10ms;
constexpr Duration kWasteForgivenPerEntry = kWastePerDuplicate / 20;
constexpr Duration kFreeWaste = 200ms;  // what one pause of a store causes
constexpr Duration kMostExtraGrace = 300ms;
constexpr Duration kFetchTimeout = 30ms;
constexpr int kRoundTripsToFetch = 3;  // and to repair a loss each way
constexpr Duration kPromptLag = 40ms;
constexpr Duration kBlindLag = 500ms;
constexpr Duration kHopelessQueue = 1s;
constexpr Duration kYieldingWait = 500ms;
constexpr Duration kStoppedSource = 300ms;
constexpr Duration kLeastShun = 2s;
constexpr Duration kMostShun = 30s;
constexpr Duration kLongAgo = 24h;

bool is_sole(const CameraFetcher::Holder& holder) { return holder.presence && holder.presence->sole; }

bool is_heard(const CameraFetcher::Holder& holder, ClusterTime instant, MachineTime now) {
  return holder.presence && holder.store->answered_until() >= instant && holder.store->word_overdue(now) <= kPromptLag;
}

// One that has just restarted may have lost the frame, so its word counts for nothing.
bool lags(const CameraFetcher::Holder& holder, ClusterTime instant, MachineTime now) {
  return !is_heard(holder, instant, now) || (holder.listening_since && now - *holder.listening_since < kMaxLiveAge);
}

// They probably wait in a queue, or behind a lost packet. Asking another store for them all would fill the link.
bool frames_are_on_their_way(const ReaderLink& source, MachineTime now) {
  if (source.output_is_tight && source.is_idle(now)) return false;
  const bool queued = source.figures().queue > 0ns || source.extra_lag(now) >= 2 * kPromptLag;
  return (queued && source.flowing(now)) || (source.far() && source.figures().lossy() && !source.silent(now));
}

// Its notices wait behind the frames that it was asked for, too.
bool has_more_to_send(const CameraFetcher::Holder& source, MachineTime now) {
  const bool has_a_queue = source.store->figures().queue > 0ns || !source.asked.empty();
  return (has_a_queue && !source.store->silent(now)) || (source.subscribed && source.store->flowing(now));
}

RangeSet part_before(const RangeSet& entries, Position end) {
  RangeSet rest = entries;
  rest.remove_before(end);
  return entries.without(rest);
}

// Any two stores that are as far apart as any may be the camera's holders.
bool may_have_both_copies(auto holders, const auto& is_picked) {
  Dispersal all;
  Dispersal picked;
  for (const CameraFetcher::Holder& holder : holders) {
    all.add(holder.store->location());
    if (is_picked(holder)) picked.add(holder.store->location());
  }
  return picked.widest() != Separation::none && picked.widest() == all.widest();
}

bool others_suffice(const CameraFetcher& supply, const auto& is_left_out) {
  return !std::ranges::all_of(supply.holders(), is_left_out) && !may_have_both_copies(supply.witnesses(), is_left_out);
}

// The least that so many stores stay within that one of them must hold the camera.
Duration least_that_suffices(const CameraFetcher& supply, const auto& figure_of) {
  Duration least = kLongAgo;
  for (const CameraFetcher::Holder& holder : supply.witnesses()) {
    const Duration figure = figure_of(*holder.store);
    const auto exceeds = [&](const CameraFetcher::Holder& other) { return figure_of(*other.store) > figure; };
    if (figure < least && (is_sole(holder) || others_suffice(supply, exceeds))) least = figure;
  }
  return least;
}

bool too_few(const CameraFetcher& supply, const auto& counts) {
  const auto heard = static_cast<size_t>(std::ranges::count_if(supply.witnesses(), counts));
  return heard == 0 || (heard < kCopies && supply.store_count() - heard >= kCopies);
}

}  // namespace

CameraFetcher::Holder* CameraFetcher::holder_at(const ReaderLink* store) {
  const auto found = std::ranges::find(holders_, store, &Holder::store);
  return found == holders_.end() ? nullptr : &*found;
}

bool CameraFetcher::is_placed_at(const ReaderLink& store) const {
  return std::ranges::any_of(holders_, [&](const Holder& holder) { return store.leads_to_node_of(holder.store); });
}

bool CameraFetcher::is_outdone(const Holder& holder) const {
  if (holder.store->twin() == nullptr) return false;
  const auto merit = [](const Holder& each) {
    return std::tuple(each.presence.has_value(), each.store->answered_until(), -each.store->usual_wait(),
                      each.store->network());
  };
  const auto twin = std::ranges::find(holders_, holder.store->twin(), &Holder::store);
  return twin != holders_.end() && merit(*twin) > merit(holder);
}

// When all stores send, each does so once, and by the network that the source is not on.
bool CameraFetcher::should_send(const Holder& holder) const {
  const ReaderLink& store = *holder.store;
  if (!everyone_sends_ || store.leads_to_node_of(source_)) return &store == source_;
  return store.network() != source_->network() || store.twin() == nullptr || !store.twin()->up();
}

bool CameraFetcher::should_relay(const Holder& holder) const {
  const auto is_it = [&](const ReaderLink* node) { return node->leads_to_node_of(holder.store); };
  return holder.store->has(Feature::relays) &&
         (holder.store->is_relay() || std::ranges::any_of(relaying_nodes_, is_it));
}

void CameraFetcher::tell_who_sends() {
  for (Holder& holder : holders_) {
    if (holder.subscribed && holder.sends != should_send(holder))
      holder.store->send(ChooseSource{slot(), holder.sends = !holder.sends});
  }
}

void CameraFetcher::place(const std::vector<ReaderLink*>& stores) {
  if (std::ranges::find(stores, source_) == stores.end()) source_ = nullptr;
  std::vector<Holder> placed;
  for (ReaderLink* store : stores) {
    Holder* known = holder_at(store);
    placed.push_back(known != nullptr ? std::exchange(*known, {}) : Holder{store});
    if (known == nullptr) ++store->subscriptions;
  }
  for (const Holder& left : holders_) {
    if (left.store == nullptr) continue;
    left.store->send(Unsubscribe{slot()});
    --left.store->subscriptions;
  }
  holders_ = std::move(placed);
  if (holders_.empty()) received_.clear();
  if (source_ == nullptr && !holders_.empty()) choose_source(holders_.front().store);
  for (Holder& holder : holders_) {
    if (!holder.subscribed || holder.relays != should_relay(holder)) subscribe(holder);
  }
  tell_who_sends();
  merge_presence();
}

void CameraFetcher::subscribe(Holder& holder) {
  holder = {holder.store};
  const TrackState& state = track_.state();
  if (!holder.store->up() || state.windows.empty()) return;
  // Between windows there is nothing to account for, so the store may skip ahead.
  const ClusterTime from = state.windows.front().from;
  const bool skip_ahead = state.progress.last_time < from;
  holder.sends = should_send(holder);
  holder.relays = should_relay(holder);
  holder.store->send(Subscribe{slot(), state.camera, state.progress.next(), from, skip_ahead && from_keyframe_,
                               holder.sends, holder.relays});
  holder.subscribed = true;
  holder.asked_before = holder.store->asked();
  if (want_.shed || want_.importance != 0) holder.store->send(Want{slot(), want_.shed, {}, want_.importance});
}

void CameraFetcher::start_again(bool from_keyframe) {
  from_keyframe_ = from_keyframe;
  shed_before_ = {};
  received_.clear();
  for (Holder& holder : holders_) subscribe(holder);
}

void CameraFetcher::want(bool shed, Position broken_from) {
  if (shed == want_.shed && broken_from == want_.broken_from) return;
  want_.shed = shed;
  want_.broken_from = broken_from;
  send_want();
}

void CameraFetcher::tell_importance(int32_t importance) {
  if (std::exchange(want_.importance, importance) != importance) send_want();
}

void CameraFetcher::send_want() {
  want_.slot = slot();
  for (const Holder& holder : holders_) {
    if (holder.subscribed) holder.store->send(want_);
  }
}

void CameraFetcher::send_from_all(bool all) {
  if (std::exchange(everyone_sends_, all) != all) tell_who_sends();
}

bool CameraFetcher::another_has_room(const Holder& holder, MachineTime now) const {
  return std::ranges::any_of(holders_, [&](const Holder& other) {
    return &other != &holder && (!other.offered.empty() || other.reached >= holder.reached) &&
           !other.store->silent(now) && other.store->has_room(now);
  });
}

void CameraFetcher::on_connection_change(ReaderLink& store) {
  if (Holder* holder = holder_at(&store)) {
    subscribe(*holder);
    merge_presence();
  }
}

void CameraFetcher::choose_source(ReaderLink* store) {
  source_ = store;
  tell_who_sends();
  if (Holder* holder = holder_at(store)) holder->delivered_at = host_.now();
}

bool CameraFetcher::on_delivered(const ReaderLink& store, Position position) {
  const Range range = Range::of(position);
  if (Holder* holder = holder_at(&store)) {
    holder->reached = std::max(holder->reached, range.limit());
    holder->delivered_at = store.last_message();
    if (holder->asked.empty()) {
      holder->store->trailing.note(position == first_missing_ ? store.last_message() - missing_since_ : 0ns);
    } else if (holder->asked.contains(range)) {
      holder->asked.remove(range);
      // A disk that makes progress gets more time. A queue's length is counted already, and a repeat is no progress.
      const MachineTime now = host_.now();
      if (store.lag(now) < kPromptLag && position >= first_missing_) holder->waiting_since = now;
    }
  }
  if (holders_.empty()) return false;
  if (received_.contains(range)) {
    if (everyone_sends_ || want_.shed) return false;
    host_.count("delivered_twice");
    waste_ = std::min(waste_ + kWastePerDuplicate, kFreeWaste + kMostExtraGrace);
    return false;
  }
  waste_ = std::max(waste_ - kWasteForgivenPerEntry, 0ns);
  received_.add(range);
  if (received_.ranges().size() > 1) received_.remove_before(track_.state().progress.next());
  ++deliveries_;
  return true;
}

void CameraFetcher::on_held(const ReaderLink& store, Range range, MachineTime now) {
  Holder* holder = holder_at(&store);
  if (holder == nullptr) return;
  holder->reached = std::max(holder->reached, range.limit());
  if (received_.contains(range)) return;
  track_.runs().note_run(range.run);
  holder->offered.add(range);
  has_offers_ = true;
  last_notice_ = now;
}

void CameraFetcher::on_withheld(const ReaderLink& store, Position position) {
  const Range range = Range::of(position);
  if (Holder* holder = holder_at(&store)) holder->reached = std::max(holder->reached, range.limit());
  on_gone(store, range);
}

void CameraFetcher::on_shed(const ReaderLink& store, Range range, MachineTime now) {
  if (&store == source_ && all_senders(&ReaderLink::leaves_cameras_out, now))
    shed_before_ = std::max(shed_before_, range.limit());
}

void CameraFetcher::on_gone(const ReaderLink& store, Range range) {
  if (Holder* holder = holder_at(&store)) {
    holder->offered.remove(range);
    holder->asked.remove(range);
  }
}

void CameraFetcher::on_presence(const ReaderLink& store, const Presence& presence) {
  if (presence.has_standby) track_.note_standby();
  if (Holder* holder = holder_at(&store)) {
    holder->presence = presence;
    holder->listening_since = host_.now() - std::clamp(presence.listening, 0ns, kLongAgo);
  }
  merge_presence();
}

bool CameraFetcher::speaks_of_latest_tenure(const Presence& presence) const {
  return tenure_of(presence.newest_run) == tenure_of(newest_run_);
}

void CameraFetcher::merge_presence() {
  spread_ = 0;
  for (const Holder& holder : holders_) {
    if (!holder.presence) continue;
    newest_run_ = std::max(newest_run_, holder.presence->newest_run);
    // By the time that the output gets there, every disk that knew of this run may be gone.
    if (const RunId run = track_.state().progress.run; run != 0 && newest_run_ > run)
      track_.runs().note_run(newest_run_);
    spread_ = std::max<uint64_t>(spread_, holder.presence->spread);
  }
  agent_ = AgentState::unknown;
  for (const Holder& holder : holders_) {
    // A store that the next agent never called says `released` for good.
    if (holder.presence &&
        (holder.presence->agent != AgentState::released || speaks_of_latest_tenure(*holder.presence)))
      agent_ = std::max(agent_, holder.presence->agent);
  }
  track_.note_agent(agent_, newest_run_);
  unlisted_ = merge_unlisted();
}

UnlistedRuns CameraFetcher::merge_unlisted() const {
  if (agent_ == AgentState::silent) return {.from = {}, .of_its_own_source = true};
  UnlistedRuns merged;
  size_t answers = 0;
  size_t doubts = 0;
  for (const Holder& holder : witnesses()) {
    if (!holder.presence) continue;
    const UnlistedRuns& unlisted = holder.presence->unlisted;
    ++answers;
    doubts += unlisted.may_exist() ? 1 : 0;
    merged = {std::min(merged.from, unlisted.from), merged.of_its_own_source || unlisted.of_its_own_source};
  }
  // One store alone may be the one that is cut off.
  return doubts >= std::min(answers, kCopies) ? merged : UnlistedRuns{};
}

std::optional<Position> CameraFetcher::first_on_offer() {
  if (!has_offers_) return std::nullopt;
  std::optional<Position> first;
  for (Holder& holder : holders_) {
    if (holder.offered.empty()) continue;
    holder.offered.remove_before(track_.first_needed());
    if (shed_before_ > track_.first_needed()) holder.offered.remove({shed_before_.run, 0, shed_before_.index});
    holder.offered.remove(received_);
    if (holder.offered.empty()) continue;
    const Position start = holder.offered.ranges().front().start();
    first = std::min(first.value_or(start), start);
  }
  has_offers_ = first.has_value();
  return first;
}

Duration CameraFetcher::sources_grace() const { return kUsualGrace + std::max(waste_ - kFreeWaste, 0ns); }

// However late it is. A frame with little to spare gets only as long as its link's frames have needed.
Duration CameraFetcher::least_grace(const Holder& holder, MachineTime since, MachineTime needed_by) const {
  const Duration to_spare = needed_by + kFetchBeforeDue + track_.state().progress.rate.period() - since;
  if (deliveries_ == 0 || !holder.asked.empty() || to_spare <= 0ns) return Trailing::kMost;
  return std::clamp(to_spare / kGracesToSpare, holder.store->trailing.usual(), Trailing::kMost);
}

// The one rule for whatever a store owes: it gets its grace and its link's delay, but not past `needed_by`. A full link
// is passed over only for one with room, or second copies would keep all queues full.
MachineTime CameraFetcher::chance_ends(const Holder& holder, MachineTime since, Duration grace, MachineTime needed_by,
                                       MachineTime now) const {
  const ReaderLink& store = *holder.store;
  const bool silent = store.silent(now);
  // It may be keeping the camera back. If so it will say so in time, and another store could only leave out a different
  // one.
  if (!silent && now < needed_by && all_senders(&ReaderLink::leaves_cameras_out, now)) return needed_by;
  const Duration batching = needed_by > since ? longest_batching(needed_by - since) : 0ns;
  // A store that has answered a later credit without the frame does not have it, however far away it is.
  const Duration until_it_says = store.extra_lag(now) + store.figures().queue + kAdvanceInterval;
  const Duration usual = batching + std::min(store.usual_wait(), kHopelessQueue);
  Duration if_heard = usual;
  if (store.far() && holder.asked.empty())
    if_heard = store.figures().lossy() ? until_it_says : std::min(usual, until_it_says);
  const Duration delay = silent ? 0ns : if_heard;
  const MachineTime end = std::clamp(needed_by, since + least_grace(holder, since, needed_by), since + grace + delay);
  const bool lacks_it = store.caught_up_to() > since;
  // A new subscription's backlog seems overdue, but its start can still be put off.
  const bool joining = track_.unannounced_start().has_value();
  const bool yielding =
      store.output_is_short || store.outputs_link_is_full || joining || all_senders(&ReaderLink::is_overloaded, now);
  const auto may_be_sending_it = [&] { return !lacks_it && !store.is_idle(now) && !store.was_clear_after(since); };
  if (store.output_is_tight && !yielding && may_be_sending_it() && !another_is_far_quicker(holder, now))
    return std::max(end, now + Trailing::kMost);
  const bool worth_a_copy = silent || (yielding ? lacks_it || another_is_far_quicker(holder, now)
                                                : store.has_room(now) || another_has_room(holder, now));
  return worth_a_copy ? end : std::max(end, now + kFetchTimeout);
}

bool CameraFetcher::all_senders(bool (ReaderLink::*is_so)() const, MachineTime now) const {
  return std::ranges::all_of(holders_, [&](const Holder& holder) {
    return (holder.store->*is_so)() ||
           (holder.store != source_ && (holder.offered.empty() || holder.store->silent(now)));
  });
}

// In a shortage a frame waits wherever it is asked for, though an idle link shows no queue.
bool CameraFetcher::another_is_far_quicker(const Holder& holder, MachineTime now) const {
  if (holder.store->outputs_link_is_full) return false;
  const Position owed = holder.asked.empty() ? first_missing_ : holder.asked.ranges().front().start();
  return std::ranges::any_of(holders_, [&](const Holder& other) {
    return other.offered.contains(Range::of(owed)) && !other.store->silent(now) &&
           4 * other.store->wait(now) + kYieldingWait < holder.store->wait(now);
  });
}

MachineTime CameraFetcher::fetch_by(Position position, const NeededBy& needed_by_for) const {
  return needed_by_for(track_.hand().time_before(position)) - kRoundTripsToFetch * source_->distance();
}

size_t CameraFetcher::entries_overdue(Duration since_chance_ended) const {
  return static_cast<size_t>((since_chance_ended + kUsualGrace) / track_.state().progress.rate.period()) + 1;
}

// A hole behind the source's place is no reason to fetch what it has yet to send, which would then all come twice. But
// the hole may never be filled, so those entries have a deadline of their own. Returns it, if it is still to come.
std::optional<MachineTime> CameraFetcher::leave_to_source(RangeSet& wanted, const NeededBy& needed_by_for,
                                                          MachineTime now) {
  const Holder& source = *holder_at(source_);
  RangeSet owed = wanted;
  owed.remove_before(source.reached);
  if (owed.empty()) return std::nullopt;
  const Position first = owed.ranges().front().start();
  if (std::exchange(first_owed_, first) != first) owed_since_ = last_notice_;
  const bool is_dated = track_.hand().count_before(first) > 0;
  const MachineTime needed_by = is_dated ? fetch_by(first, needed_by_for) : owed_since_ + sources_grace();
  const MachineTime end =
      want_.shed && now < needed_by ? needed_by : chance_ends(source, owed_since_, sources_grace(), needed_by, now);
  if (now < end) {
    wanted.remove(owed);
    return end;
  }
  if (frames_are_on_their_way(*source_, now))
    wanted = part_before(wanted, {first.run, first.index + entries_overdue(now - end)});
  return std::nullopt;
}

std::optional<MachineTime> CameraFetcher::fetch_missing(MachineTime now, const NeededBy& needed_by_for, size_t limit) {
  const auto first = first_on_offer();
  if (!first) return std::nullopt;
  if (std::exchange(first_missing_, *first) != *first) missing_since_ = last_notice_;
  const MachineTime needed_by = fetch_by(*first, needed_by_for);
  if (want_.shed && now < needed_by) return std::nullopt;
  // The source does not owe what it only noticed, or what lies behind its own place in the log.
  const Holder& source = *holder_at(source_);
  bool source_failed = source.reached <= *first;
  if (source_failed && source.subscribed) {
    const MachineTime end = chance_ends(source, missing_since_, sources_grace(), needed_by, now);
    if (now < end) return std::min(end, now + kUsualGrace);
    if (frames_are_on_their_way(*source_, now))
      limit = std::min(limit, track_.read_ahead_before(*first) + entries_overdue(now - end));
  }

  RangeSet wanted = on_offer_from(*first, limit);
  MachineTime again = now + kFetchTimeout;
  if (!source_failed && has_more_to_send(source, now))
    again = std::min(again, leave_to_source(wanted, needed_by_for, now).value_or(again));
  for (const Holder& holder : holders_) {
    if (!holder.asked.empty() && now < chance_ends(holder, holder.waiting_since, kFetchTimeout, needed_by, now)) {
      wanted.remove(holder.asked);
    }
  }
  for (Holder* holder : best_first(now)) {
    if (!ask(*holder, wanted, now) || holder == &source) continue;
    host_.count("fetched_from_other_holder");
    if (std::exchange(source_failed, false)) replace_source(*holder, now);
  }
  return again;
}

RangeSet CameraFetcher::on_offer_from(Position first, size_t limit) const {
  RangeSet offered;
  for (const Holder& holder : holders_) offered.add(holder.offered);
  RangeSet wanted;
  uint64_t room = limit - std::min(limit, track_.read_ahead_before(first));
  for (Range range : offered.ranges()) {
    range.end = range.first + std::min(range.size(), room);
    room -= range.size();
    wanted.add(range);
  }
  return wanted;
}

// From far away, finding that a source has stopped getting the camera, and turning elsewhere, can take too long.
bool CameraFetcher::is_far_stand_in(const Holder& holder) const {
  return holder.store->far() && std::ranges::none_of(home_stores_, [&](const ReaderLink* home) {
           return home->leads_to_node_of(holder.store);
         });
}

// Each is judged once. A link can fall silent between two looks, and a sort whose keys change runs off its array.
std::vector<CameraFetcher::Holder*> CameraFetcher::best_first(MachineTime now) {
  const auto rank_of = [&](const Holder& holder) {
    const ReaderLink& store = *holder.store;
    return std::tuple(store.silent(now), store.is_shaky(now), is_far_stand_in(holder),
                      std::max(store.wait(now), kPromptLag), &store != source_, store.network() == source_->network(),
                      store.load());
  };
  std::vector<std::pair<decltype(rank_of(holders_.front())), Holder*>> ranked;
  ranked.reserve(holders_.size());
  for (Holder& holder : holders_) ranked.emplace_back(rank_of(holder), &holder);
  std::ranges::sort(ranked);  // equals keep their order, by their addresses
  std::vector<Holder*> holders(ranked.size());
  std::ranges::copy(ranked | std::views::values, holders.begin());
  return holders;
}

bool CameraFetcher::ask(Holder& holder, RangeSet& wanted, MachineTime now) {
  if (wanted.empty() || holder.offered.empty()) return false;
  const RangeSet share = wanted.shared_with(holder.offered).without(holder.asked);
  if (share.empty()) return false;
  if (holder.asked.empty()) holder.waiting_since = now;
  for (const Range& range : share.ranges()) holder.store->send(Fetch{{slot(), range}});
  holder.asked.add(share);
  wanted.remove(share);
  return true;
}

bool CameraFetcher::no_slower_than_source(const Holder& holder, MachineTime now) const {
  if (holder.store->silent(now)) return false;
  // Of two far stores that both answer promptly, one is always a hair quicker.
  const Duration prompt = source_->distance() + kPromptLag;
  return source_->silent(now) || holder.store->wait(now) <= std::max(source_->wait(now), prompt);
}

void CameraFetcher::replace_source(const Holder& holder, MachineTime now) {
  // Before its first frame, a camera's deadline is unknown and taken to be now, so the source has had no fair chance.
  if (holder.store->silent(now) || (deliveries_ == 0 && !source_->silent(now))) return;
  // A source that is only queued keeps the camera. Otherwise outputs move together, and fill the next node's link.
  // Held by its window, it sends in fits, as far apart as the queues on its path make its round trip.
  const Duration known_queue = source_->usual_wait() - 3 * source_->distance();
  const bool is_between_fits = source_->up() && now - source_->last_message() < 2 * known_queue;
  const Duration queued =
      source_->silent(now) && !is_between_fits ? 0ns : std::max(known_queue, source_->extra_lag(now));
  const bool only_queued = !no_slower_than_source(holder, now) || (queued > kPromptLag && queued < kHopelessQueue);
  // One that no longer gets the camera has an idle link, which only seems quick.
  const bool has_stopped = source_->caught_up_to() > holder_at(source_)->delivered_at + kStoppedSource;
  if (only_queued && !has_stopped) return;
  shun_time_ = now > shunned_until_ + kMostShun ? kLeastShun : std::clamp(2 * shun_time_, kLeastShun, kMostShun);
  shunned_until_ = now + shun_time_;
  shunned_ = source_;
  host_.count("source_changed");
  choose_source(holder.store);
}

bool CameraFetcher::could_take_over(const Holder& holder, MachineTime now) const {
  const auto source = std::ranges::find(holders_, source_, &Holder::store);
  if (everyone_sends_ || holder.store == source_ || (holder.store == shunned_ && now < shunned_until_)) return false;
  return holder.subscribed && !holder.store->is_shaky(now) && !holder.store->draining() && !is_far_stand_in(holder) &&
         no_slower_than_source(holder, now) && holder.reached >= source->reached;
}

bool CameraFetcher::blind(MachineTime now) const {
  return too_few(*this, [&](const Holder& holder) { return holder.presence && holder.store->lag(now) < kBlindLag; });
}

bool CameraFetcher::blind_to(ClusterTime instant) const {
  const auto heard = [&](const Holder& holder) { return holder.presence && !holder.store->out_of_touch_at(instant); };
  // Its agent's sole store has every new frame, whatever else is silent.
  const auto suffices = [&](const Holder& holder) { return is_sole(holder) && heard(holder); };
  return too_few(*this, heard) && std::ranges::none_of(holders_, suffices);
}

bool CameraFetcher::sole_store_keeps_up(ClusterTime instant, MachineTime now) const {
  auto stores = witnesses();
  const auto sole = std::ranges::find_if(stores, is_sole);
  return sole != stores.end() && !lags(*sole, instant, now);
}

bool CameraFetcher::unheard_at(ClusterTime instant, MachineTime now, bool view_is_current) const {
  const auto is_lagging = [&](const Holder& each) { return lags(each, instant, now); };
  const bool enough_lag =
      view_is_current ? may_have_both_copies(witnesses(), is_lagging) : std::ranges::any_of(witnesses(), is_lagging);
  return (enough_lag || std::ranges::all_of(holders_, is_lagging)) && !sole_store_keeps_up(instant, now);
}

bool CameraFetcher::seems_cut_off(ClusterTime instant, MachineTime now) const {
  const auto is_behind = [&](const Holder& holder) {
    return holder.presence &&
           (holder.store->answered_until() < instant || holder.store->word_overdue(now) > kPromisedMargin);
  };
  const auto keeps_up = [&](const Holder& holder) { return holder.presence && !is_behind(holder); };
  return std::ranges::none_of(holders_, keeps_up) || may_have_both_copies(witnesses(), is_behind);
}

ClusterTime CameraFetcher::horizon() const {
  ClusterTime horizon{};
  for (const Holder& holder : holders_) horizon = std::max(horizon, holder.store->horizon());
  return horizon;
}

bool CameraFetcher::heard_enough() const {
  const auto is_unheard = [](const Holder& holder) { return !holder.presence || holder.store->answered() == 0; };
  return others_suffice(*this, is_unheard);
}

bool CameraFetcher::knows_presence() const {
  return others_suffice(*this, [](const Holder& holder) { return !holder.presence; }) ||
         std::ranges::any_of(holders_, is_sole);
}

RelayLag CameraFetcher::lag(MachineTime now) const {
  const auto unheard_for = [&](const ReaderLink& store) { return kPromisedMargin + (now - store.changed_at()); };
  return {least_that_suffices(*this,
                              [&](const ReaderLink& store) {
                                return std::max(store.wait(now), store.up() ? 0ns : unheard_for(store)) +
                                       store.upstream().wait;
                              }),
          least_that_suffices(*this, [&](const ReaderLink& store) {
            return std::max(store.word_overdue(now), store.up() ? 0ns : unheard_for(store));
          })};
}

}  // namespace framealign
