#include "node/store/index/stored_camera.h"

#include <algorithm>

#include "base/core/limits.h"
#include "node/store/index/prefetch.h"
#include "time/clock/era_change.h"

namespace framealign {
namespace {

constexpr Position kEndOfLog{UINT64_MAX, 0};
constexpr size_t kWatchersUsedBytes = 160;  // from its start, for each entry

void prefetch_between(const void* start, const void* end) {
  prefetch(start, static_cast<size_t>(static_cast<const char*>(end) - static_cast<const char*>(start)));
}

Held estimate(const Shelf::Piece& piece) {
  return {piece.newest, ((piece.segment + 1) * kSegmentBytes) - 1, nullptr, piece.mean_payload_bytes};
}

}  // namespace

void StoredCamera::note_run_end(RunId run, ClusterTime time) {
  constexpr size_t kRememberedRuns = 256;
  ClusterTime& run_end = run_ends[run];
  run_end = std::max(run_end, time);
  if (run_ends.size() > kRememberedRuns) {
    const auto oldest = run_ends.extract(run_ends.begin());
    last_forgotten_run = std::max(last_forgotten_run, oldest.key());
    forgotten_runs_end = std::max(forgotten_runs_end, oldest.mapped());
  }
}

void StoredCamera::note_entry(Position position, ClusterTime time) {
  note_run_end(position.run, time);
  if (position.run != newest.run) {
    const RunId newest_run = claim.newest_run();
    claim.note_run(position.run);
    if (claim.newest_run() != newest_run) tell_presence();
  }
  newest = std::max(newest, position);
}

void StoredCamera::note_era(const EntryHeader& header) {
  ClusterTime& era_end = era_ends[header.era];
  era_end = std::max(era_end, header.bundle_time);
  if (era_ends.size() > kMaxSkips) era_ends.erase(era_ends.begin());
}

void StoredCamera::announce(Position position, const Held& held, MachineTime now) {
  const bool is_newest = position > newest;
  note_entry(position, held.time);
  if (is_newest && watchers_at_end == 0) return;
  for (Watcher* watcher : watchers) watcher->on_entry(position, held, now);
}

// An entry may have come again, or be on the disk twice.
void StoredCamera::add_copies(Position first, std::span<const Held> entries) {
  const Position limit{first.run, first.index + entries.size()};
  if (const auto next = index.first_from(first); !next || next->position >= limit)
    return index.insert_all(first, entries);
  for (const Held& found : entries) {
    Held* held = index.find(first);
    if (held == nullptr) {
      index.insert(first, found);
    } else if (held->saved()) {
      spare_copies.emplace(first, found.offset);
    } else {
      held->offset = found.offset;
      held->payload_bytes = found.payload_bytes;
      held->recovered = true;
    }
    ++first.index;
  }
}

void StoredCamera::turn_from_copies_in(uint64_t segment, Range entries) {
  RangeSet unsaved;
  RangeSet gone;
  index.for_each(entries, [&](Position position, Held& held) {
    if (held.offset / kSegmentBytes != segment) return;
    if (const auto spare = spare_copies.extract(position)) {
      held.offset = spare.mapped();
      held.recovered = true;
      return;
    }
    held.offset = Held::kUnsaved;
    unsaved.add(Range::of(position));
    if (held.in_memory == nullptr) gone.add(Range::of(position));
  });
  saved.remove(unsaved.without(shelf.entries()));
  for (const Range& range : gone.ranges()) index.erase(range);
}

void StoredCamera::forget_copy(Position position, Held& held) {
  turn_from_copies_in(held.offset / kSegmentBytes, Range::of(position));
}

void StoredCamera::forget_copies_in(uint64_t segment, Range entries) {
  auto spare = spare_copies.lower_bound(entries.start());
  while (spare != spare_copies.end() && spare->first < entries.limit())
    spare = spare->second / kSegmentBytes == segment ? spare_copies.erase(spare) : std::next(spare);
  turn_from_copies_in(segment, entries);
}

void StoredCamera::add_saved_in(uint64_t segment, Range entries, RangeSet& found) {
  const auto is_there = [&](uint64_t offset) { return offset / kSegmentBytes == segment; };
  const auto has_a_spare_there = [&](Position position) {
    const auto [first, end] = spare_copies.equal_range(position);
    return std::any_of(first, end, [&](const auto& spare) { return is_there(spare.second); });
  };
  index.for_each(entries, [&](Position position, const Held& held) {
    if (is_there(held.offset) || has_a_spare_there(position)) found.add(Range::of(position));
  });
}

// The disk may no longer have all that the shelf said.
void StoredCamera::take_off_shelf(uint64_t segment) {
  for (const Passage& passage : shelf.remove_chapter(segment)) {
    for (Position position = passage.entries.start(); position < passage.entries.limit(); ++position.index) {
      if (Held* held = index.find(position)) held->age = std::min(held->age, passage.worst_age);
      if (!about_saved(position)) saved.remove(Range::of(position));
    }
  }
}

std::optional<Held> StoredCamera::about_saved(Position position) {
  if (const Held* held = index.find(position); held != nullptr && held->saved()) return *held;
  const Shelf::Piece* piece = shelf.find(position);
  return piece != nullptr ? std::optional(estimate(*piece)) : std::nullopt;
}

std::optional<StoredCamera::Item> StoredCamera::first_from(Position position) const {
  const std::optional<LogIndex::Item> item = index.first_from(position);
  if (const Shelf::Piece* piece = shelf.first_from(position)) {
    const Position start = std::max(position, piece->entries.start());
    if (!item || start < item->position) return Item{start, estimate(*piece)};
  }
  return item ? std::optional(Item{item->position, *item->held}) : std::nullopt;
}

Position StoredCamera::end_of_cold_stretch(Position from, ClusterTime time) const {
  const std::optional<LogIndex::Item> item = index.first_from(from);
  return item && item->position == from ? index.end_of_cold_stretch(from, time) : shelf.find(from)->entries.limit();
}

StoredCamera::Start StoredCamera::first_reaching(ClusterTime time) const {
  const Position in_index = index.first_reaching(time).value_or(kEndOfLog);
  const Shelf::Piece* piece = shelf.first_reaching(time);
  if (piece == nullptr || in_index <= piece->entries.start()) return {in_index};
  return {piece->entries.start(), piece->oldest < time ? std::optional(piece->segment) : std::nullopt};
}

StoredCamera::Start StoredCamera::last_before(ClusterTime time, bool keyframe, Position from) const {
  const Position in_index = index.last_before(time, keyframe);
  const Start known{std::max(from, in_index)};
  if (shelf.empty()) return known;
  const auto [edge, shelved_in] = first_reaching(time);
  if (shelved_in)
    return {std::max(from, edge), shelf.first_reaching(time)->entries.limit() > from ? shelved_in : std::nullopt};
  // The bundle, or its keyframe, may begin on the shelf.
  const uint64_t reach = keyframe ? LogIndex::kMaxKeyframeSearch : kMaxBundleFrames;
  const Shelf::Piece* piece = shelf.last_before(edge);
  if (piece == nullptr) return known;
  const auto [run, first, end] = piece->entries;
  const std::optional<LogIndex::Item> found = index.first_from(in_index);
  const bool continues = keyframe && found && in_index == Position{found->position.run, 0} && !found->held->key;
  if (Position{run, end} <= from || (Position{run, end + reach} <= in_index && !continues)) return known;
  return {std::max(known.position, Position{run, end - std::min(end - first, reach)}), piece->segment};
}

std::optional<ClusterTime> StoredCamera::last_time() const {
  const Shelf::Piece* piece = shelf.last_before(kEndOfLog);
  if (piece != nullptr && !index.first_from(piece->entries.limit())) return piece->newest;
  return index.empty() ? std::nullopt : std::optional(index.last_time());
}

// A jump that nobody has measured counts by its guess, since a reader that starts too late loses frames unnoticed.
ClusterTime StoredCamera::own_time_of(ClusterTime time, const std::vector<Skip>& skips) const {
  const std::vector<Skip> jumps = without_overlaps(skips);
  for (const auto& [era, end] : era_ends) {
    if (era == 0) continue;  // its machine had no clock
    ClusterTime own = time;
    for (const Skip& skip : jumps) {
      if (skip.era > era && skip.to <= time) own -= std::max(skip.length, 0ns);
    }
    if (own <= end) return own;
  }
  return time;
}

void StoredCamera::prefetch_itself() const {
  prefetch_between(&id, &demand + 1);
  claim.prefetch_standby();
}

void StoredCamera::prefetch_ends() const {
  index.prefetch_end();
  if (!run_ends.empty()) __builtin_prefetch(&*run_ends.begin());
  if (!era_ends.empty()) __builtin_prefetch(&*era_ends.begin());
  if (watchers_at_end > 0) __builtin_prefetch(static_cast<const void*>(watchers.data()));
}

void StoredCamera::prefetch_for_arrival(Position position) const {
  index.prefetch_near_end(position);
  if (watchers_at_end == 0) return;
  for (const Watcher* watcher : watchers) prefetch(watcher, kWatchersUsedBytes);
}

void StoredCamera::prefetch_index() const { prefetch_between(&id, &saved + 1); }

void StoredCamera::prefetch_index_ends() const {
  index.prefetch_end();
  if (!saved.empty()) __builtin_prefetch(&saved.ranges().back());
}

bool StoredCamera::awaited() const {
  return watchers_at_end > 0 && std::ranges::any_of(watchers, &Watcher::in_a_hurry);
}

}  // namespace framealign
