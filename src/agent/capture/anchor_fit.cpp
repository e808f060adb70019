#include "agent/capture/anchor_fit.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace framealign {
namespace {

constexpr Duration kBaseline = 8s;       // the drift is measured over this long
constexpr Duration kMinSpacing = 200ms;  // a closer anchor that agrees adds nothing
constexpr size_t kMaxPoints = 4096;

Duration scaled(Duration span, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(span.count()) * factor));
}

}  // namespace

Moment AnchorFit::Point::project(TimelineTime to) const {
  const Duration span = to - stamp;
  return {moment.time + span + scaled(span, drift), moment.error + scaled(std::chrono::abs(span), drift_error)};
}

void AnchorFit::add(TimelineTime stamp, Moment moment) {
  Point point{.stamp = stamp, .moment = moment};
  if (!points_.empty()) {
    Point& last = points_.back();
    const Moment expected = last.project(stamp);
    const Duration miss = std::chrono::abs(moment.time - expected.time);
    if (miss > expected.error + moment.error + rounding_) {
      point.jump = miss;
      point.confirmed = false;
      while (!points_.empty() && points_.back().stamp >= stamp) points_.pop_back();
    } else {
      if (stamp - last.stamp < kMinSpacing) return;
      last.confirmed = true;
      fit_drift(point);
    }
  }
  if (points_.size() == kMaxPoints) points_.pop_front();
  points_.push_back(point);
}

void AnchorFit::fit_drift(Point& point) const {
  const Point* base = nullptr;
  for (const Point& earlier : std::views::reverse(points_)) {
    base = &earlier;
    if (earlier.jump > 0ns || point.stamp - earlier.stamp >= kBaseline) break;
  }
  const double span = to_seconds(point.stamp - base->stamp);
  const double drift_error = to_seconds(point.moment.error + base->moment.error + rounding_) / span + kMaxWander;
  if (drift_error >= kMaxDrift) return;
  point.drift = to_seconds(point.moment.time - base->moment.time) / span - 1;
  point.drift_error = drift_error;
}

std::optional<Moment> AnchorFit::at(TimelineTime stamp) const {
  if (points_.empty()) return std::nullopt;
  const auto after = std::ranges::upper_bound(points_, stamp, {}, &Point::stamp);
  const Point& before = after == points_.begin() ? *after : *std::prev(after);
  Moment moment = before.project(stamp);
  if (!before.confirmed) moment.error += before.jump;
  if (after != points_.end() && after->jump > 0ns) {
    moment.error += after->jump;
  } else if (after != points_.end()) {
    moment = std::ranges::min(moment, after->project(stamp), {}, &Moment::error);
  }
  return Moment{moment.time, moment.error + rounding_};
}

void AnchorFit::forget_before(TimelineTime stamp) {
  while (points_.size() > 1 && points_[1].stamp + kBaseline < stamp) points_.pop_front();
}

}  // namespace framealign
