#include "cluster/conductor/day_keeper.h"

#include <algorithm>
#include <utility>

#include "time/clock/time_of_day.h"

namespace framealign::conductor {
namespace {

constexpr Duration kTolerance = 5ms;
constexpr Duration kStep = 250ms;  // a difference this large is a clock that was set, and is not slewed
constexpr Duration kNotice = 2s;
constexpr Duration kSlewTime = 60s;
constexpr Duration kLeastBaseline = 20s;
constexpr double kMaxWallRate = 1000e-6;
constexpr size_t kMaxSegments = 64;

void append(View& view, ClusterTime start, WallTime wall, double rate) {
  auto& segments = view.day;
  std::erase_if(segments, [&](const DaySegment& planned) { return planned.start >= start; });
  segments.push_back({start, wall, static_cast<int32_t>(rate * 1e9)});
  if (segments.size() > kMaxSegments) segments.erase(segments.begin());
}

}  // namespace

void DayKeeper::restart(View& view, ClusterTime now, WallTime wall) { append(view, now, wall, 0); }

void DayKeeper::revise(View& view, ClusterTime now, WallTime wall) {
  if (view.day.empty()) restart(view, now, wall);
  const Reading reading{now, wall.time_since_epoch() - now.time_since_epoch()};
  const Duration difference = wall - *time_of_day(view, now);
  const Duration moved = reading.lead - std::exchange(last_lead_, reading.lead);
  if (!reference_) {
    reference_ = reading;
    if (std::chrono::abs(difference) > kStep) own_error_ = difference;
    return;
  }
  if (std::chrono::abs(moved) > kTolerance) reference_ = reading;
  const ClusterTime start = now + kNotice;
  if (std::chrono::abs(moved) > kStep) {
    own_error_ = {};
    return append(view, start, wall + kNotice, 0);
  }

  const Duration error = std::clamp(difference - own_error_, -kStep, kStep);
  const Duration baseline = now - reference_->time;
  if (std::chrono::abs(error) <= kTolerance || view.day.back().start > now || baseline < kLeastBaseline) return;
  const double wall_rate =
      std::clamp(to_seconds(reading.lead - reference_->lead) / to_seconds(baseline), -kMaxWallRate, kMaxWallRate);
  append(view, start, *time_of_day(view, start), wall_rate + to_seconds(error) / to_seconds(kSlewTime));
  append(view, start + kSlewTime, *time_of_day(view, start + kSlewTime), wall_rate);
  reference_ = reading;
}

}  // namespace framealign::conductor
