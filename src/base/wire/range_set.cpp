#include "base/wire/range_set.h"

#include <algorithm>

namespace framealign {

void RangeSet::add(Range range) {
  if (range.first >= range.end) return;
  if (!ranges_.empty() && ranges_.back().limit() == range.start()) {
    ranges_.back().end = range.end;
    return;
  }
  const auto first = std::ranges::lower_bound(ranges_, range.start(), {}, &Range::limit);
  auto last = first;
  for (; last != ranges_.end() && last->start() <= range.limit(); ++last) {
    range.first = std::min(range.first, last->first);
    range.end = std::max(range.end, last->end);
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::add(const RangeSet& other) {
  for (const Range& range : other.ranges_) add(range);
}

void RangeSet::remove(Range range) {
  if (range.first >= range.end) return;
  const auto first = std::ranges::upper_bound(ranges_, range.start(), {}, &Range::limit);
  auto last = first;
  while (last != ranges_.end() && last->start() < range.limit()) ++last;
  if (first == last) return;
  const Range before{range.run, first->first, range.first};
  const Range after{range.run, range.end, std::prev(last)->end};
  auto place = ranges_.erase(first, last);
  if (after.first < after.end) place = ranges_.insert(place, after);
  if (before.first < before.end) ranges_.insert(place, before);
}

void RangeSet::remove(const RangeSet& other) {
  for (const Range& range : other.ranges_) remove(range);
}

void RangeSet::remove_before(Position position) {
  ranges_.erase(ranges_.begin(), std::ranges::upper_bound(ranges_, position, {}, &Range::limit));
  if (!ranges_.empty() && ranges_.front().start() < position) ranges_.front().first = position.index;
}

bool RangeSet::contains(Range range) const {
  const auto found = first_from(range.start());
  return found && found->start() == range.start() && found->end >= range.end;
}

uint64_t RangeSet::size() const {
  uint64_t total = 0;
  for (const Range& range : ranges_) total += range.size();
  return total;
}

std::optional<Range> RangeSet::first_from(Position position) const {
  const auto found = std::ranges::upper_bound(ranges_, position, {}, &Range::limit);
  if (found == ranges_.end()) return std::nullopt;
  return found->start() < position ? Range{found->run, position.index, found->end} : *found;
}

RangeSet RangeSet::without(const RangeSet& other) const {
  RangeSet rest;
  for (Range range : ranges_) {
    auto cut = std::ranges::upper_bound(other.ranges_, range.start(), {}, &Range::limit);
    for (; cut != other.ranges_.end() && cut->start() < range.limit(); ++cut) {
      if (range.first < cut->first) rest.ranges_.push_back({range.run, range.first, cut->first});
      range.first = cut->end;
    }
    if (range.first < range.end) rest.ranges_.push_back(range);
  }
  return rest;
}

}  // namespace framealign
