#include "agent/uplink/outbox.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kFullPipe = kMaxLiveAge;  // more frames would only be late, and could not be taken back
constexpr Duration kInputBurst = 1s;
constexpr Duration kRecentPastLive = 1s;
constexpr Duration kLongBacklog = 5s;  // a shorter one goes in order, since recorders are waiting for its start
constexpr size_t kMaxRecent = 256;

}  // namespace

void Outbox::route_to(std::vector<StoreLink*> stores, MachineTime now) {
  watched_.assign(stores.begin(), stores.begin() + static_cast<ptrdiff_t>(std::min(stores.size(), kCandidates)));
  const auto silent = [](const StoreLink* store) { return !store->answers(); };
  std::erase_if(watched_, silent);
  std::erase_if(stores, silent);
  std::ranges::stable_sort(stores, {}, &StoreLink::health);
  stores_ = std::move(stores);
  scanned_ = 0;
  // A frame that can still be on time, and that no working store has, does not wait for the backlog's budget.
  auto young = waiting_.end();
  while (young != waiting_.begin() && std::prev(young)->live_until + kMaxLiveAge > now) --young;
  for (; young != waiting_.end(); ++young) {
    const bool stranded =
        std::ranges::none_of(young->copies, [](const Copy& copy) { return copy.valid() && copy.store->answers(); });
    if (stranded && young->live_until > now) send_missing_copies(*young, now);
  }
}

void Outbox::append(Entry entry, MachineTime now) {
  const bool had_backlog = has_backlog();
  const MachineTime live_until = now + kMaxLiveAge - std::chrono::microseconds(entry.header.age_us);
  // The burst after a stall is not the show's rate.
  if (counted_until_ < now + kInputBurst && entry.header.rate.valid()) {
    counted_until_ = std::max(counted_until_, now) + entry.header.rate.period();
    backlog_budget_.note_input(entry.payload.size());
  }
  Waiting& waiting = waiting_.emplace_back(Waiting{std::move(entry), live_until});
  bytes_ += weight_of(waiting);
  unsaved_bytes_ += weight_of(waiting);
  ++unsaved_entries_;
  const bool pipe_is_full = !stores_.empty() && stores_.front()->lag(now) > kFullPipe;
  if (live_until <= now || pipe_is_full) {
    const bool long_backlog = had_backlog && waiting_[scanned_].live_until + kLongBacklog < now;
    if (long_backlog && live_until + kRecentPastLive > now) recent_.push_back(waiting.entry.header.position());
    if (recent_.size() > kMaxRecent) recent_.pop_front();
    return;
  }
  send_missing_copies(waiting, now);
  if (!had_backlog) scanned_ = waiting_.size();
}

Outbox::Copy* Outbox::copy_at(Waiting& waiting, const StoreLink& store) {
  auto* const found =
      std::ranges::find_if(waiting.copies, [&](const Copy& copy) { return copy.store == &store && copy.valid(); });
  return found == waiting.copies.end() ? nullptr : found;
}

bool Outbox::Copy::counts(bool live) const {
  if (!valid() || refused) return false;
  return saved ? !live || store->answers() : store->health() == StoreHealth::good;
}

bool Outbox::worth_sending(Waiting& waiting, const StoreLink& store) {
  const Copy* copy = copy_at(waiting, store);
  return copy == nullptr || (copy->refused && store.health() == StoreHealth::good);
}

bool Outbox::send_missing_copies(Waiting& waiting, MachineTime now) {
  const bool live = waiting.live_until > now;
  auto serves = [&](const Copy& copy) { return copy.valid() && copy.store->answers(); };
  // The stores repair a saved frame's lost copy. Resending would flood the survivors just as outputs turn to them.
  if (waiting.acknowledged && (!live || std::ranges::any_of(waiting.copies, serves))) return false;
  auto counts = [&](const Copy& copy) { return copy.counts(live); };
  bool sent = false;
  auto send_to = [&](StoreLink& store) {
    // Take the place of the copy that is worth least.
    *std::ranges::min_element(waiting.copies, {}, [&](const Copy& copy) {
      return std::tuple(copy.store != &store, counts(copy), serves(copy), copy.valid());
    }) = {&store, store.connection()};
    store.put(slot_, waiting.entry, live, now);
    backlog_budget_.spend(waiting.entry.payload.size());
    sent = true;
  };
  const auto enough = static_cast<ptrdiff_t>(kCopies);
  auto better_than_none = [&](const StoreLink& store) {
    return live ? std::ranges::count_if(waiting.copies, serves) < enough : store.saves_as_it_drains();
  };
  for (StoreLink* store : stores_) {
    if (std::ranges::count_if(waiting.copies, counts) >= enough) break;
    if (store->health() != StoreHealth::good && !better_than_none(*store)) break;
    if (worth_sending(waiting, *store)) send_to(*store);
  }
  // Bad disks can push copies so far down the ranking that no output is looking there.
  auto has_it = [&](const StoreLink* store) { return copy_at(waiting, *store) != nullptr; };
  for (StoreLink* store : watched_) {
    if (!live || std::ranges::count_if(watched_, has_it) >= static_cast<ptrdiff_t>(kCopies)) break;
    if (!has_it(store)) send_to(*store);
  }
  return sent;
}

bool Outbox::send_backlog(MachineTime now) {
  if (stores_.empty()) scanned_ = waiting_.size();
  while (has_backlog()) {
    if (send_missing_copies(waiting_[scanned_++], now)) return true;
  }
  return false;
}

bool Outbox::send_recent(MachineTime now) {
  while (!recent_.empty()) {
    const auto waiting = first_at(recent_.front());
    recent_.pop_front();
    if (waiting != waiting_.end() && send_missing_copies(*waiting, now)) return true;
  }
  return false;
}

std::deque<Outbox::Waiting>::iterator Outbox::first_at(Position position) {
  // Receipts are nearly always about the last few entries, where counting back saves a search through cold memory.
  if (!waiting_.empty()) {
    const uint64_t back = waiting_.back().entry.header.index - position.index;
    const auto guess = waiting_.end() - 1 - static_cast<ptrdiff_t>(back < waiting_.size() ? back : 0);
    if (guess->entry.header.position() == position) return guess;
  }
  return std::ranges::lower_bound(waiting_, position, {},
                                  [](const Waiting& waiting) { return waiting.entry.header.position(); });
}

void Outbox::note_settled(const Waiting& waiting) {
  unsaved_bytes_ -= weight_of(waiting);
  --unsaved_entries_;
}

RangeSet Outbox::on_saved(const StoreLink& store, Range range) {
  RangeSet acknowledged;
  for (auto it = first_at(range.start()); it != waiting_.end() && it->entry.header.position() < range.limit(); ++it) {
    Copy* copy = copy_at(*it, store);
    if (copy == nullptr) continue;
    copy->saved = true;
    copy->refused = false;
    static_assert(kCopies == 2);
    const auto on_another_disk = [&](const Copy& other) {
      return other.saved && other.valid() && other.store->disk() != store.disk();
    };
    if (it->acknowledged || std::ranges::none_of(it->copies, on_another_disk)) continue;
    it->acknowledged = true;
    note_settled(*it);
    if (it->entry.header.kind != EntryKind::end) acknowledged.add(Range::of(it->entry.header.position()));
  }
  return acknowledged;
}

void Outbox::on_unsaved(const StoreLink& store, Range range) {
  auto it = first_at(range.start());
  scanned_ = std::min(scanned_, static_cast<size_t>(it - waiting_.begin()));
  for (; it != waiting_.end() && it->entry.header.position() < range.limit(); ++it) {
    if (Copy* copy = copy_at(*it, store); copy != nullptr && !copy->saved) copy->refused = true;
  }
}

void Outbox::discard_finished(MachineTime now) {
  for (; !waiting_.empty() && waiting_.front().acknowledged && waiting_.front().live_until < now;
       waiting_.pop_front()) {
    bytes_ -= weight_of(waiting_.front());
    scanned_ -= scanned_ > 0 ? 1 : 0;
  }
}

std::optional<MachineTime> Outbox::oldest_frame() const {
  const auto first = std::ranges::find_if(
      waiting_, [](const Waiting& waiting) { return waiting.entry.header.kind != EntryKind::end; });
  return first == waiting_.end() ? std::nullopt : std::optional(first->live_until);
}

std::optional<RangeSet> Outbox::drop_oldest() {
  auto is_end = [](const Waiting& waiting) { return waiting.entry.header.kind == EntryKind::end; };
  const auto first = std::ranges::find_if_not(waiting_, is_end);
  if (first == waiting_.end()) return std::nullopt;
  const auto last = std::find_if(std::next(first), waiting_.end(),
                                 [&](const Waiting& waiting) { return waiting.entry.header.key || is_end(waiting); });
  RangeSet dropped;
  for (auto it = first; it != last; ++it) {
    bytes_ -= weight_of(*it);
    if (it->acknowledged) continue;
    note_settled(*it);
    dropped.add(Range::of(it->entry.header.position()));
  }
  const auto start = static_cast<size_t>(first - waiting_.begin());
  if (scanned_ > start) scanned_ -= std::min(scanned_ - start, static_cast<size_t>(last - first));
  waiting_.erase(first, last);
  return dropped;
}

}  // namespace framealign
