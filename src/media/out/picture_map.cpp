#include "media/out/picture_map.h"

#include <algorithm>

#include "media/out/timecode.h"

namespace framealign::media {
namespace {

// The rows of older holes stay as they are.
void keep_latest(RangeSet& set) {
  constexpr size_t kMostRanges = 64;
  if (set.ranges().size() > kMostRanges) set.remove_before(set.ranges()[set.ranges().size() - kMostRanges].start());
}

}  // namespace

int64_t PictureMap::Change::frames() const {
  int64_t frames = 0;
  for (const Range& range : come) frames += static_cast<int64_t>(range.size());
  for (const Range& range : gone) frames -= static_cast<int64_t>(range.size());
  return frames;
}

void PictureMap::Saved::excuse_until(WallTime time) {
  if (filled.empty() || !plausible_rate(rate_of(filled.back()))) return;
  filled.back().end = std::max(filled.back().end, static_cast<uint64_t>(frame_number_at(time, rate_of(filled.back()))));
}

Range PictureMap::frames_at(FrameRate rate, int64_t first, int64_t end) {
  return {uint64_t{rate.frames} << 32 | rate.seconds, static_cast<uint64_t>(std::max<int64_t>(first, 0)),
          static_cast<uint64_t>(std::max<int64_t>(end, 0))};
}

FrameRate PictureMap::rate_of(const Range& frames) {
  return {static_cast<uint32_t>(frames.run >> 32), static_cast<uint32_t>(frames.run)};
}

PictureMap::PictureMap(const Saved& saved) {
  for (const Range& range : saved.filled) filled_.add(range);
  for (const Range& range : saved.holes) holes_.add(range);
}

PictureMap::Change PictureMap::fill(Range frames) {
  filled_.add(frames);
  keep_latest(filled_);
  const std::optional<Range> hole = holes_.first_from(frames.start());
  if (!hole || frames.limit() <= hole->start()) return {};
  RangeSet holes = holes_;
  holes.remove(frames);
  return replace_holes(std::move(holes));
}

PictureMap::Change PictureMap::add_hole(Range frames) {
  RangeSet holes = holes_;
  holes.add(frames);
  holes.remove(filled_);
  return replace_holes(std::move(holes));
}

PictureMap::Change PictureMap::replace_holes(RangeSet holes) {
  const auto whole = [](const Range& range) { return std::pair(range.start(), range.end); };
  Change change;
  std::ranges::set_difference(holes_.ranges(), holes.ranges(), std::back_inserter(change.gone), {}, whole, whole);
  std::ranges::set_difference(holes.ranges(), holes_.ranges(), std::back_inserter(change.come), {}, whole, whole);
  holes_ = std::move(holes);
  keep_latest(holes_);
  return change;
}

}  // namespace framealign::media
