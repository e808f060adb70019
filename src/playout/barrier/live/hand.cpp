#include "playout/barrier/live/hand.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxEntriesInHand = 65536;

auto shape_of(const EntryHeader& header) { return std::tie(header.seq, header.bundle_offset, header.bundle_size); }

}  // namespace

Hand::Added Hand::add(InHand item) {
  const Position position = item.entry.header.position();
  if (ends_before(position)) {
    if (items_.size() < kMaxEntriesInHand) items_.push_back(std::move(item));
    return Added::at_the_end;
  }
  const auto place = items_.begin() + static_cast<ptrdiff_t>(count_before(position));
  if (place->entry.header.position() != position) {
    items_.insert(place, std::move(item));
  } else if (item.has_payload && !place->has_payload && shape_of(item.entry.header) == shape_of(place->entry.header)) {
    *place = std::move(item);
  } else {
    return Added::nothing;
  }
  return Added::within;
}

void Hand::drop_first(size_t count) {
  invariant(count <= items_.size());
  while (count-- > 0) items_.pop_front();
}

size_t Hand::count_by(ClusterTime time) const {
  const auto is_by_then = [&](const InHand& item) { return item.entry.header.bundle_time <= time; };
  return static_cast<size_t>(std::ranges::partition_point(items_, is_by_then) - items_.begin());
}

size_t Hand::count_before(Position position) const {
  const auto found =
      std::ranges::lower_bound(items_, position, {}, [](const InHand& item) { return item.entry.header.position(); });
  return static_cast<size_t>(found - items_.begin());
}

bool Hand::has_hole() const {
  const Position next = progress_.next();
  if (items_.empty() || next.run == 0) return false;
  const Position last = items_.back().entry.header.position();
  const Position start = std::max(next, Position{last.run, 0});
  return last.index - start.index >= items_.size() - count_before(start);
}

ClusterTime Hand::time_before(Position position) const {
  const size_t before = ends_before(position) ? items_.size() : count_before(position);
  return before == 0 ? progress_.last_time : items_[before - 1].entry.header.bundle_time;
}

Position Hand::last_by(ClusterTime time) const {
  const size_t count = count_by(time);
  if (count == 0) return progress_.next();
  const EntryHeader& last = items_[count - 1].entry.header;
  return {last.run, last.bundle_end() - 1};
}

ClusterTime Hand::reach() const {
  ClusterTime reach = progress_.last_time;
  for (const InHand& item : items_ | std::views::reverse | std::views::take(kMaxBundleFrames))
    reach = std::max(reach, item.entry.header.instant);
  return reach;
}

std::vector<EntryHeader> Hand::frames() const {
  std::vector<EntryHeader> frames;
  for (const InHand& item : items_) {
    if (item.entry.header.kind != EntryKind::end) frames.push_back(item.entry.header);
  }
  return frames;
}

}  // namespace framealign
