#pragma once

#include <optional>
#include <vector>

#include "base/wire/entry.h"

namespace framealign {

// Indexes [first, end) of one run.
struct Range {
  static constexpr bool kNeverGrows = true;
  RunId run = 0;
  uint64_t first = 0;
  uint64_t end = 0;
  FRAMEALIGN_FIELDS(run, first, end)

  static Range of(Position position) { return {position.run, position.index, position.index + 1}; }
  Position start() const { return {run, first}; }
  Position limit() const { return {run, end}; }
  uint64_t size() const { return end - first; }
  bool operator==(const Range&) const = default;
};

// A set of places in one camera's log, kept as sorted ranges that do not touch.
class RangeSet {
 public:
  void add(Range range);
  void add(const RangeSet& other);
  void remove(Range range);
  void remove(const RangeSet& other);
  void remove_before(Position position);
  void clear() { ranges_.clear(); }

  bool empty() const { return ranges_.empty(); }
  bool contains(Range range) const;
  uint64_t size() const;
  // The part of the first range that is at or after `position`.
  std::optional<Range> first_from(Position position) const;
  RangeSet without(const RangeSet& other) const;
  RangeSet shared_with(const RangeSet& other) const { return without(without(other)); }
  const std::vector<Range>& ranges() const { return ranges_; }

 private:
  std::vector<Range> ranges_;
};

}  // namespace framealign
