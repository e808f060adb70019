#include "agent/uplink/outbox.h"

#include <algorithm>
#include <ranges>

#include "agent/uplink/timing.h"

namespace framealign {
namespace {

constexpr uint32_t kFramesInRate = 240;  // a few GOPs, so that a keyframe barely moves it
constexpr size_t kLoadBytes = size_t{2} << 20;
constexpr size_t kLoadEntries = 256;

Position after(Position position) { return {position.run, position.index + 1}; }
bool is_end(const Outbox::Waiting& waiting) { return waiting.entry.header.kind == EntryKind::end; }

}  // namespace

Outbox::Place Outbox::first_at(Position position) {
  if (position >= end_) return waiting_.end();
  // Most look-ups are of the last few entries, where counting back saves a search through cold memory.
  if (!waiting_.empty()) {
    const uint64_t back = waiting_.back().entry.header.index - position.index;
    const auto guess = waiting_.end() - 1 - static_cast<ptrdiff_t>(back < waiting_.size() ? back : 0);
    if (guess->position() == position) return guess;
  }
  return std::ranges::lower_bound(waiting_, position, {}, &Waiting::position);
}

Outbox::Waiting* Outbox::find(Position position) {
  const auto found = first_at(position);
  return found != waiting_.end() && found->position() == position ? &*found : nullptr;
}

void Outbox::route_to(StoreRoute route, MachineTime now) {
  route_ = std::move(route);
  auto young = waiting_.end();
  while (young != waiting_.begin() && std::prev(young)->arrived + kMaxLiveAge > now) --young;
  if (young != waiting_.end()) next_live_ = std::min(next_live_, young->position());
  const RangeSet free_to_go = unsaved_.without(held_).without(provisional_);
  to_save_ = free_to_go.without(backlog_);
  to_save_.remove_before(young != waiting_.end() ? young->position() : end_);
  backlog_ = free_to_go.without(to_save_);
}

Outbox::Waiting& Outbox::take_in(Waiting added) {
  const auto place = first_at(added.position());
  invariant(place == waiting_.end() || place->position() != added.position());
  Waiting& waiting = *waiting_.insert(place, std::move(added));
  on_entry_(waiting.entry.header);
  on_a_disk_before_ = std::min(on_a_disk_before_, waiting.position());
  const Range range = Range::of(waiting.position());
  unsaved_.add(range);
  backlog_.add(range);
  end_ = std::max(end_, range.limit());
  bytes_ += weight_of(waiting);
  unsaved_bytes_ += weight_of(waiting);
  // By the camera's own rate, since the burst after a stall is not the show's.
  if (const FrameRate rate = waiting.entry.header.rate; !is_end(waiting) && rate.valid()) {
    frames_in_rate_ = std::min(frames_in_rate_ + 1, kFramesInRate);
    input_rate_ += (waiting.payload_bytes / to_seconds(rate.period()) - input_rate_) / frames_in_rate_;
  }
  return waiting;
}

void Outbox::append(Entry entry, MachineTime left_encoder, MachineTime now) {
  const Duration time_left = kMaxLiveAge - std::chrono::microseconds(entry.header.age_us);
  const MachineTime live_until = now + (is_off_air_ ? std::min(time_left, 0ns) : time_left);
  const auto payload_bytes = static_cast<uint32_t>(entry.payload.size());
  unspooled_.add(Range::of(entry.header.position()));
  Waiting& waiting = take_in({std::move(entry), now, live_until, std::nullopt, payload_bytes});
  waiting.at_risk_since = std::max(left_encoder, now - uplink::kSpoolAfter + uplink::kUsualTimeToSave);
  if (is_provisional(waiting.position())) {
    waiting.live_until = std::min(live_until, now);
    backlog_.remove(Range::of(waiting.position()));
  } else if (live_until > now) {
    last_live_until_ = now + kMaxLiveAge;
  } else if (live_until + uplink::kSlowEncoderGrace > now) {
    const Range range = Range::of(waiting.position());
    backlog_.remove(range);
    to_save_.add(range);
  }
}

void Outbox::recover(std::vector<SpoolScan::Found> left_behind) {
  std::ranges::sort(left_behind, {}, [](const SpoolScan::Found& found) { return found.record.header.position(); });
  for (const auto& [record, offset, cluster, key, time_of_day] : left_behind) {
    if (find(record.header.position()) != nullptr) {
      spool_->release(offset);
      continue;
    }
    take_in({.entry{record.header}, .spooled_at = offset, .payload_bytes = record.payload_bytes, .in_memory = false});
  }
}

void Outbox::hold(Entry entry, uint32_t payload_bytes) {
  const Range range = Range::of(entry.header.position());
  take_in({.entry = std::move(entry), .payload_bytes = payload_bytes});
  backlog_.remove(range);
  held_.add(range);
}

void Outbox::let_go(Position position, std::optional<uint64_t> spooled_at, MachineTime now) {
  const Range range = Range::of(position);
  if (held_.contains(range)) {
    held_.remove(range);
    if (!is_provisional(position)) backlog_.add(range);
    unspooled_.add(range);
  }
  if (spooled_at && !note_spooled(position, *spooled_at, now)) spool_->release(*spooled_at);
}

std::vector<Outbox::Waiting*> Outbox::provisional_and_later() {
  std::vector<Waiting*> entries;
  const auto first = has_provisional() ? first_at(provisional_.ranges().front().start()) : waiting_.end();
  for (Waiting& waiting : std::ranges::subrange(first, waiting_.end())) entries.push_back(&waiting);
  return entries;
}

void Outbox::end_provisional() { backlog_.add(unsaved_.shared_with(std::exchange(provisional_, {})).without(held_)); }

Outbox::Waiting* Outbox::next(Errand errand, MachineTime now) {
  if (errand == Errand::live) return next_live(now);
  if (errand == Errand::backlog) return next_of_backlog();
  return to_save_.empty() ? nullptr : find(to_save_.ranges().front().start());
}

// The stores repair a saved frame's lost copy. Resending would flood the survivors just as outputs turn to them.
Outbox::Waiting* Outbox::next_live(MachineTime now) {
  for (auto it = first_at(next_live_); it != waiting_.end(); next_live_ = after(it->position()), ++it) {
    if (it->entry.header.key) awaits_keyframe_ = false;
    if (it->live_until <= it->arrived || !it->in_memory || it->copies.served()) continue;
    // Half a bundle would be acknowledged, and yet could not be shown.
    const bool left_out = left_out_ && it->entry.header.bundle_offset == 0;
    if (it->live_until > now && !left_out && !awaits_keyframe_) return &*it;
    awaits_keyframe_ |= it->copies.never_sent();
  }
  return nullptr;
}

Outbox::Waiting* Outbox::next_of_backlog() {
  for (const Position from : {backlog_from_, Position{}}) {
    if (const auto range = backlog_.first_from(from); range && range->start() < next_live_) return find(range->start());
  }
  return nullptr;
}

void Outbox::note_sent(Waiting& waiting, bool relayed, MachineTime now) {
  const Range range = Range::of(waiting.position());
  backlog_.remove(range);
  to_save_.remove(range);
  if (next_live_ <= range.start()) next_live_ = range.limit();
  route_.defer_if_missing(range.start(), waiting.copies, waiting.live_until > now);
  if (relayed) relayed_.push_back({range.start(), now});
  shed_payload(waiting, now);
  // The next read overlaps the sending of this one.
  if (range.start() != last_load_from_) return;
  if (const auto next = first_at(last_load_end_); next != waiting_.end() && is_wanted_from_spool(*next)) load(*next);
}

bool Outbox::is_wanted_from_spool(const Waiting& waiting) const {
  const Range range = Range::of(waiting.position());
  return !waiting.in_memory && (backlog_.contains(range) || to_save_.contains(range));
}

void Outbox::load(const Waiting& first) {
  if (std::exchange(loading_, true)) return;
  std::vector<Position> positions;
  std::vector<Disk::Extent> extents;
  size_t bytes = 0;
  for (auto it = first_at(first.position()); it != waiting_.end() && bytes < kLoadBytes; ++it) {
    if (!it->spooled_at || !is_wanted_from_spool(*it)) break;
    if (!extents.empty() && !Spool::in_one_file(extents.front().offset, *it->spooled_at)) break;
    positions.push_back(it->position());
    extents.push_back({*it->spooled_at, it->payload_bytes});
    bytes += std::max<size_t>(it->payload_bytes, kLoadBytes / kLoadEntries);
  }
  invariant(!positions.empty());
  last_load_from_ = positions.front();
  last_load_end_ = after(positions.back());
  spool_->read(std::move(extents), lifetime_.guard([this, positions](std::vector<Bytes> payloads) {
    on_loaded(positions, std::move(payloads));
  }));
}

void Outbox::on_loaded(const std::vector<Position>& positions, std::vector<Bytes> payloads) {
  loading_ = false;
  uint64_t damaged = 0;
  uint64_t damaged_at = 0;
  for (size_t i = 0; i < positions.size(); ++i) {
    Waiting* waiting = find(positions[i]);
    if (waiting == nullptr || waiting->acknowledged) continue;
    waiting->entry.payload = std::move(payloads[i]);
    waiting->in_memory = true;
    if (waiting->entry.intact()) continue;
    ++damaged;
    damaged_at = waiting->spooled_at.value_or(damaged_at);
    const auto place = first_at(positions[i]);
    erase(place, std::next(place));
  }
  if (damaged > 0) spool_->note_damaged(damaged_at, damaged);
  on_loaded_();
}

bool Outbox::offer_to_spool(const std::string& camera, MachineTime arrived_by, bool one_disk_is_all, size_t room,
                            std::vector<Spool::Item>& items) {
  Position from;
  while (const auto range = unspooled_.first_from(from)) {
    const Waiting& waiting = *first_at(range->start());
    if (waiting.at_risk_since > arrived_by) break;
    if (room == 0) return true;
    from = after(range->start());
    if (one_disk_is_all && waiting.copies.saved_anywhere()) {
      unspooled_.remove(Range::of(range->start()));
    } else {
      items.push_back({camera, waiting.entry});
      room -= std::min(room, weight_of(waiting));
    }
  }
  return false;
}

bool Outbox::note_spooled(Position position, uint64_t offset, MachineTime now) {
  Waiting* waiting = find(position);
  if (waiting == nullptr || waiting->acknowledged) return false;
  unspooled_.remove(Range::of(position));
  waiting->spooled_at = offset;
  shed_payload(*waiting, now);
  return true;
}

void Outbox::settle(Waiting& waiting) {
  const Range range = Range::of(waiting.position());
  for (RangeSet* set : {&unsaved_, &held_, &backlog_, &to_save_, &unspooled_}) set->remove(range);
  unsaved_bytes_ -= weight_of(waiting);
  if (const auto offset = std::exchange(waiting.spooled_at, std::nullopt)) spool_->release(*offset);
}

void Outbox::shed_payload(Waiting& waiting, MachineTime now) {
  if (waiting.live_until > now || (!waiting.acknowledged && !waiting.spooled_at)) return;
  if (waiting.acknowledged) bytes_ -= std::exchange(waiting.payload_bytes, 0);
  waiting.entry.payload = {};
  waiting.in_memory = false;
}

void Outbox::acknowledge_if_saved(Waiting& waiting, MachineTime now, RangeSet& frames) {
  if (waiting.acknowledged || !waiting.copies.saved_twice(route_.apart)) return;
  waiting.acknowledged = true;
  settle(waiting);
  shed_payload(waiting, now);
  if (!is_end(waiting)) frames.add(Range::of(waiting.position()));
}

RangeSet Outbox::on_closer_copies_allowed(MachineTime now) {
  RangeSet acknowledged;
  for (Waiting& waiting : waiting_) acknowledge_if_saved(waiting, now, acknowledged);
  return acknowledged;
}

RangeSet Outbox::on_saved(const StoreLink& store, Range range, MachineTime now) {
  RangeSet acknowledged;
  for (auto it = first_at(range.start()); it != waiting_.end() && it->position() < range.limit(); ++it) {
    it->copies.note_saved(store);
    acknowledge_if_saved(*it, now, acknowledged);
  }
  return acknowledged;
}

void Outbox::on_unsaved(const StoreLink& store, Range range) {
  for (auto it = first_at(range.start()); it != waiting_.end() && it->position() < range.limit(); ++it) {
    if (it->copies.note_refused(store) && !it->acknowledged) to_save_.add(Range::of(it->position()));
  }
}

void Outbox::on_forgotten(const StoreLink& store, Range range) {
  for (auto it = first_at(range.start()); it != waiting_.end() && it->position() < range.limit(); ++it) {
    if (!it->acknowledged && it->copies.note_forgotten(store)) backlog_.add(Range::of(it->position()));
  }
}

void Outbox::maintain(MachineTime now, ClusterTime at_risk) {
  for (auto it = first_at(past_due_); it != waiting_.end() && it->live_until <= now; ++it) {
    if (!it->acknowledged && it->copies.was_put_off()) backlog_.add(Range::of(it->position()));
    shed_payload(*it, now);
    past_due_ = after(it->position());
  }
  erase(waiting_.begin(), std::ranges::find_if(waiting_, [&](const Waiting& waiting) {
          return !waiting.acknowledged || waiting.live_until > now;
        }));
  for (; !relayed_.empty() && relayed_.front().at + uplink::kRelayTimeout < now; relayed_.pop_front()) {
    Waiting* waiting = find(relayed_.front().position);
    if (waiting == nullptr || waiting->acknowledged || !waiting->copies.forget_unconfirmed_relays()) continue;
    waiting->relay_failed = true;
    to_save_.add(Range::of(waiting->position()));
  }
  // Each store goes at its own pace, so the quicker disk has the frames in order for recorders.
  for (auto& [store, entries] : route_.deferred) {
    while (!entries.empty()) {
      const Range first = Range::of(entries.ranges().front().start());
      if (const Waiting* waiting = find(first.start()); waiting != nullptr && !waiting->acknowledged) {
        if (!store->would_save(waiting->entry.header.bundle_time)) break;
        backlog_.add(first);
      }
      entries.remove(first);
    }
  }
  skip_ahead_of_recorders(at_risk);
}

// Sent in order, a backlog that is longer than the history would reach recorders too late from end to end.
void Outbox::skip_ahead_of_recorders(ClusterTime at_risk) {
  const auto range = backlog_.first_from(backlog_from_);
  if (!range || first_at(range->start())->entry.header.bundle_time > at_risk) return;
  auto useful = std::ranges::partition_point(first_at(range->start()), waiting_.end(), [&](const Waiting& waiting) {
    return waiting.entry.header.bundle_time <= at_risk + uplink::kHeadStart;
  });
  useful = std::find_if(useful, waiting_.end(), [](const Waiting& waiting) { return waiting.entry.header.key; });
  if (useful != waiting_.end()) backlog_from_ = useful->position();
}

void Outbox::erase(const Place& first, const Place& last) {
  for (auto it = first; it != last; ++it) {
    if (!it->acknowledged) settle(*it);
    bytes_ -= weight_of(*it);
  }
  waiting_.erase(first, last);
}

Outbox::Place Outbox::first_frame(bool unspooled) {
  if (!unspooled) return std::ranges::find_if_not(waiting_, is_end);
  const auto first = std::find_if(first_at(on_a_disk_before_), waiting_.end(), [](const Waiting& waiting) {
    return !is_end(waiting) && !waiting.spooled_at && !waiting.acknowledged;
  });
  on_a_disk_before_ = first != waiting_.end() ? first->position() : end_;
  return first;
}

std::optional<MachineTime> Outbox::oldest_frame(bool unspooled) {
  const auto first = first_frame(unspooled);
  return first == waiting_.end() ? std::nullopt : std::optional(first->live_until);
}

// The frames before them are gone, and each would keep a whole segment from being used again.
void Outbox::unspool_oldest_ends() {
  for (Waiting& end : waiting_ | std::views::take_while(is_end)) {
    if (const auto offset = std::exchange(end.spooled_at, std::nullopt)) spool_->release(*offset);
    end.in_memory = true;
  }
}

std::optional<RangeSet> Outbox::drop_oldest(bool unspooled) {
  auto first = first_frame(unspooled);
  if (first == waiting_.end()) return std::nullopt;
  while (first != waiting_.begin() && first->entry.header.bundle_offset > 0 && !is_end(*std::prev(first))) --first;
  const auto last = std::find_if(std::next(first), waiting_.end(),
                                 [&](const Waiting& waiting) { return waiting.entry.header.key || is_end(waiting); });
  RangeSet dropped;
  for (auto it = first; it != last; ++it) {
    if (!it->acknowledged) dropped.add(Range::of(it->position()));
  }
  erase(first, last);
  return dropped;
}

}  // namespace framealign
