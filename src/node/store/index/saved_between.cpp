#include "node/store/index/saved_between.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

const Held* in_index(const StoredCamera& log, Position position) {
  const std::optional<LogIndex::Item> item = log.index.first_from(position);
  return item && item->position == position ? item->held : nullptr;
}

// Only its piece's `bound` is known of an entry that is on the shelf.
ClusterTime time_of(const StoredCamera& log, Position position, ClusterTime Passage::* bound) {
  if (const Held* held = in_index(log, position)) return held->time;
  const Shelf::Piece* piece = log.shelf.find(position);
  invariant(piece != nullptr);
  return piece->*bound;
}

uint64_t first_reaching(const StoredCamera& log, Range range, ClusterTime time, ClusterTime Passage::* bound) {
  const auto is_before = [&](uint64_t index) { return time_of(log, {range.run, index}, bound) < time; };
  if (!is_before(range.first)) return range.first;
  if (is_before(range.end - 1)) return range.end;
  return *std::ranges::partition_point(std::views::iota(range.first, range.end), is_before);
}

// Where the pictures before `end` begin to be decoded, or else where their last bundle begins.
uint64_t keyframe_before(const StoredCamera& log, Range saved, uint64_t end) {
  const uint64_t least = std::max(saved.first, end - std::min<uint64_t>(end, LogIndex::kMaxKeyframeSearch));
  const Held* last = in_index(log, {saved.run, end - 1});
  uint64_t bundle = end;
  for (uint64_t index = end; index-- > least;) {
    const Held* held = in_index(log, {saved.run, index});
    if (held == nullptr || last == nullptr) return least;
    if (held->time == last->time) bundle = index;
    // In an open GOP, the rest of a keyframe's bundle is shown before it, and needs the GOP before.
    const bool has_leading_frames = bundle == index && index + 1 < end;
    if (held->key && !has_leading_frames) return index;
  }
  return least == 0 ? 0 : bundle;
}

// Empty if this store has nothing of the run from then on.
std::optional<uint64_t> start_of_interest(const StoredCamera& log, RunId run, ClusterTime from) {
  std::optional<Range> before;
  for (const Range& saved : std::ranges::equal_range(log.saved.ranges(), run, {}, &Range::run)) {
    const uint64_t first = first_reaching(log, saved, from, &Passage::newest);
    if (first == saved.first) return before ? keyframe_before(log, *before, before->end) : first;
    if (first < saved.end) return keyframe_before(log, saved, first);
    before = saved;
  }
  return std::nullopt;
}

}  // namespace

RangeSet saved_since(const StoredCamera& log, const RangeSet& entries, ClusterTime from) {
  RangeSet found;
  for (const Range& range : entries.ranges())
    found.add({range.run, first_reaching(log, range, from, &Passage::newest), range.end});
  return found;
}

RangeSet saved_between(const StoredCamera& log, const RangeSet& entries, ClusterTime from, ClusterTime to) {
  RangeSet found;
  RunId run = 0;
  std::optional<uint64_t> start;
  for (const Range& range : entries.ranges()) {
    const uint64_t end = to == ClusterTime::max() ? range.end : first_reaching(log, range, to + 1ns, &Passage::oldest);
    if (end == range.first) continue;
    if (std::exchange(run, range.run) != range.run) start = start_of_interest(log, run, from);
    if (start) found.add({run, std::max(*start, range.first), end});
  }
  return found;
}

}  // namespace framealign
