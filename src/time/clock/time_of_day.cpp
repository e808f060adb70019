#include "time/clock/time_of_day.h"

#include <algorithm>

namespace framealign {
namespace {

double gain_of(const DaySegment& segment) { return std::clamp(segment.gain_ppb * 1e-9, -0.5, 0.5); }

}  // namespace

std::optional<WallTime> time_of_day(const View& view, ClusterTime time) {
  if (view.day.empty()) return std::nullopt;
  const auto segment =
      std::prev(std::ranges::upper_bound(view.day.begin() + 1, view.day.end(), time, {}, &DaySegment::start));
  const Duration elapsed = time - segment->start;
  return segment->wall + elapsed + from_seconds(to_seconds(elapsed) * gain_of(*segment));
}

std::optional<ClusterTime> cluster_time_of(const View& view, WallTime time_of_day) {
  if (view.day.empty()) return std::nullopt;
  // Where a clock was set back, the later of the two moments. Where it was set forward, the moment of the step.
  ClusterTime until = ClusterTime::max();
  auto segment = std::prev(view.day.end());
  for (; segment != view.day.begin() && segment->wall > time_of_day; --segment) until = segment->start;
  const Duration elapsed = time_of_day - segment->wall;
  const double gain = gain_of(*segment);
  return std::min(until, segment->start + elapsed - from_seconds(to_seconds(elapsed) * gain / (1 + gain)));
}

}  // namespace framealign
