#include "barrier/supply.h"

#include <algorithm>

#include "cluster/placement.h"

namespace framealign {
namespace {

constexpr Duration kLeastGrace = 8ms;  // two stores never hear of a frame at quite the same moment
constexpr Duration kMostGrace = 100ms;
constexpr Duration kFetchTimeout = 30ms;
constexpr Duration kPromptLag = 40ms;
constexpr Duration kBlindLag = 500ms;
constexpr Duration kHopelessQueue = 1s;
constexpr Duration kLeastStay = 2s;
constexpr Duration kMostStay = 30s;

}  // namespace

Supply::Holder* Supply::holder_at(const ReaderLink* store) {
  const auto found = std::ranges::find(holders_, store, &Holder::store);
  return found == holders_.end() ? nullptr : &*found;
}

void Supply::place(const std::vector<ReaderLink*>& stores) {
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
    if (!holder.subscribed) subscribe(holder);
  }
  merge_presence();
}

void Supply::subscribe(Holder& holder) {
  holder = {holder.store};
  const TrackState& state = track_.state();
  if (!holder.store->up() || state.windows.empty()) return;
  // Between windows there is nothing to account for, so the store may skip ahead.
  const ClusterTime from = state.windows.front().from;
  const bool skip_ahead = state.progress.last_time < from;
  holder.store->send(Subscribe{slot(), state.camera, state.progress.next(), skip_ahead ? from : ClusterTime{},
                               skip_ahead && from_keyframe_, everyone_sends_ || holder.store == source_});
  holder.subscribed = true;
}

void Supply::on_connection_change(ReaderLink& store) {
  if (Holder* holder = holder_at(&store)) {
    subscribe(*holder);
    merge_presence();
  }
}

void Supply::choose_source(ReaderLink* store) {
  for (const Holder& holder : holders_) {
    if (!everyone_sends_ && holder.subscribed && (holder.store == store || holder.store == source_)) {
      holder.store->send(ChooseSource{slot(), holder.store == store});
    }
  }
  source_ = store;
}

bool Supply::on_delivered(const ReaderLink& store, Position position) {
  const Range range = Range::of(position);
  if (Holder* holder = holder_at(&store)) {
    holder->reached = std::max(holder->reached, range.limit());
    if (!holder->asked.empty() && holder->asked.contains(range)) {
      holder->asked.remove(range);
      holder->waiting_since = host_.now();
    }
  }
  if (holders_.empty() || received_.contains(range)) return false;
  received_.add(range);
  if (received_.ranges().size() > 1) received_.remove_before(track_.state().progress.next());
  ++deliveries_;
  return true;
}

void Supply::on_held(const ReaderLink& store, Range range, MachineTime now) {
  Holder* holder = holder_at(&store);
  if (holder == nullptr) return;
  holder->reached = std::max(holder->reached, range.limit());
  if (received_.contains(range)) return;
  track_.note_run(range.run);
  holder->offered.add(range);
  has_offers_ = true;
  last_notice_ = now;
}

void Supply::on_withheld(const ReaderLink& store, Position position) {
  const Range range = Range::of(position);
  if (Holder* holder = holder_at(&store)) holder->reached = std::max(holder->reached, range.limit());
  on_gone(store, range);
}

void Supply::on_gone(const ReaderLink& store, Range range) {
  if (Holder* holder = holder_at(&store)) {
    holder->offered.remove(range);
    holder->asked.remove(range);
  }
}

void Supply::on_presence(const ReaderLink& store, const Presence& presence) {
  if (Holder* holder = holder_at(&store)) holder->presence = presence;
  merge_presence();
}

void Supply::merge_presence() {
  agent_ = AgentState::unknown;
  for (const Holder& holder : holders_) {
    if (!holder.presence) continue;
    agent_ = std::max(agent_, holder.presence->agent);
    newest_run_ = std::max(newest_run_, holder.presence->newest_run);
  }
}

std::optional<Position> Supply::first_on_offer() {
  if (!has_offers_) return std::nullopt;
  std::optional<Position> first;
  for (Holder& holder : holders_) {
    if (holder.offered.empty()) continue;
    holder.offered.remove_before(track_.state().progress.next());
    holder.offered.remove(received_);
    if (holder.offered.empty()) continue;
    const Position start = holder.offered.ranges().front().start();
    first = std::min(first.value_or(start), start);
  }
  has_offers_ = first.has_value();
  return first;
}

std::optional<MachineTime> Supply::fetch_missing(MachineTime now, MachineTime needed_by, size_t limit) {
  const auto first = first_on_offer();
  if (!first) return std::nullopt;
  if (std::exchange(first_missing_, *first) != *first) missing_since_ = last_notice_;
  const Holder& source = *holder_at(source_);
  // The source will not bring what it only noticed, or what lies behind its own place in the log.
  if (source.subscribed && source.reached <= *first) {
    // What only waits in the source's queue is not fetched early, or over a link as full: on a busy network the second
    // copies would keep the queues full for good.
    const Duration queued = source.store->queue_time(now);
    const MachineTime chance_ends =
        std::clamp(needed_by, missing_since_ + kLeastGrace, missing_since_ + kMostGrace + queued);
    if (now < chance_ends) return std::min(chance_ends, now + kMostGrace);
    if (queued > kMostGrace && !offered_much_sooner_than(queued, now)) return now + kFetchTimeout;
  }

  RangeSet wanted = overdue_entries(now, *first, limit);
  std::vector<Holder*> by_lag;
  by_lag.reserve(holders_.size());
  for (Holder& holder : holders_) by_lag.push_back(&holder);
  std::ranges::stable_sort(by_lag, {}, [&](const Holder* holder) {
    return std::pair(std::max(holder->store->lag(now), kPromptLag), holder->store != source_);
  });
  for (Holder* holder : by_lag) ask(*holder, wanted, now);
  return now + kFetchTimeout;
}

bool Supply::offered_much_sooner_than(Duration queued, MachineTime now) const {
  return std::ranges::any_of(
      holders_, [&](const Holder& holder) { return !holder.offered.empty() && holder.store->lag(now) < queued / 4; });
}

RangeSet Supply::overdue_entries(MachineTime now, Position first, size_t limit) const {
  RangeSet offered;
  for (const Holder& holder : holders_) offered.add(holder.offered);
  RangeSet wanted;
  uint64_t room = limit - std::min(limit, track_.in_hand_before(first));
  for (Range range : offered.ranges()) {
    range.end = range.first + std::min(range.size(), room);
    room -= range.size();
    wanted.add(range);
  }
  for (const Holder& holder : holders_) {
    const Duration queued = holder.store->queue_time(now);
    const bool overtaken = queued > kPromptLag && offered_much_sooner_than(queued, now);
    if (!overtaken && now - holder.waiting_since < kFetchTimeout + queued) wanted.remove(holder.asked);
  }
  return wanted;
}

void Supply::ask(Holder& holder, RangeSet& wanted, MachineTime now) {
  if (wanted.empty() || holder.offered.empty()) return;
  const RangeSet share = wanted.shared_with(holder.offered).without(holder.asked);
  if (share.empty()) return;
  if (holder.asked.empty()) holder.waiting_since = now;
  for (const Range& range : share.ranges()) holder.store->send(Fetch{{slot(), range}});
  holder.asked.add(share);
  wanted.remove(share);
  if (holder.store == source_) return;

  host_.count("fetched_from_other_holder");
  if (holder_at(source_)->reached > share.ranges().front().start()) return;
  if (source_->up() && holder.store->lag(now) > std::max(source_->lag(now), kPromptLag)) return;
  // A source that is only queued keeps the camera. Otherwise outputs move together, and fill the next node's link.
  if (const Duration queued = source_->queue_time(now); queued > kPromptLag && queued < kHopelessQueue) return;
  stay_time_ = now > stay_until_ + kMostStay ? kLeastStay : std::clamp(2 * stay_time_, kLeastStay, kMostStay);
  stay_until_ = now + stay_time_;
  host_.count("source_changed");
  choose_source(holder.store);
}

void Supply::return_to_preferred_source(MachineTime now) {
  if (holders_.empty() || holders_.front().store == source_ || now < stay_until_) return;
  const Holder& preferred = holders_.front();
  if (preferred.subscribed && !preferred.store->draining() && preferred.store->lag(now) < kPromptLag &&
      preferred.reached >= holder_at(source_)->reached) {
    choose_source(preferred.store);
  }
}

// Any two stores may be the camera's holders.
bool Supply::blind(MachineTime now) const {
  const auto heard = static_cast<size_t>(std::ranges::count_if(
      holders_, [&](const Holder& holder) { return holder.presence && holder.store->lag(now) < kBlindLag; }));
  return heard == 0 || (heard < kCopies && holders_.size() - heard >= kCopies);
}

bool Supply::heard_enough() const {
  const auto answered = static_cast<size_t>(std::ranges::count_if(
      holders_, [](const Holder& holder) { return holder.presence && holder.store->answered() > 0; }));
  return answered > 0 && holders_.size() - answered < kCopies;
}

}  // namespace framealign
