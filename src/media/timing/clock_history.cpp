#include "media/timing/clock_history.h"

#include <algorithm>
#include <cmath>

namespace framealign::media {
namespace {

constexpr Duration kSpacing = 50ms;
constexpr Duration kSmallestStep = 500us;
constexpr int kUsualSlew = 1000;       // one part in this many
constexpr double kFastestSlew = 0.11;  // the kernel allows a tenth
constexpr Duration kSlewShowsWithin = 5ms;
constexpr Duration kLeastBend = 50us;
// ffmpeg gives the frames after a step back the stamp of the last frame before it.
constexpr Duration kShadowBeforeStep = 100ms;

}  // namespace

// The start of a fast slew passes for a step.
bool ClockHistory::follows_last(const Sample& next) const {
  if (stretches_.empty()) return false;
  const Sample& last = stretches_.back().back();
  const Duration elapsed = next.time - last.time;
  const Duration slewed = from_seconds(to_seconds(elapsed) * slew_);
  const Duration gain = next.gain_since(last);
  return std::chrono::abs(gain - std::clamp(gain, std::min(slewed, 0ns), std::max(slewed, 0ns))) <
         kSmallestStep + elapsed / kUsualSlew;
}

void ClockHistory::measure_slew(const Sample& next) {
  const Duration elapsed = next.time - slew_measured_at_.time;
  if (elapsed < kSlewShowsWithin) return;
  const double slew = to_seconds(next.gain_since(slew_measured_at_)) / to_seconds(elapsed);
  slew_ = std::abs(slew) < kFastestSlew ? slew : 0;
  slew_measured_at_ = next;
}

MachineTime ClockHistory::time_between(const Sample& before, const Sample& after, Duration reading) {
  if (after.reading <= before.reading) return after.time + (reading - after.reading);
  const double share = to_seconds(reading - before.reading) / to_seconds(after.reading - before.reading);
  return before.time + from_seconds(to_seconds(after.time - before.time) * share);
}

void ClockHistory::add(MachineTime time, Duration reading) {
  const Sample next{time, reading};
  if (!follows_last(next)) stretches_.emplace_back();
  measure_slew(next);
  Stretch& stretch = stretches_.back();
  if (stretch.size() >= 2) {
    const Sample& before = stretch[stretch.size() - 2];
    const Duration bend = time_between(before, next, stretch.back().reading) - stretch.back().time;
    if (time - before.time < kSpacing && std::chrono::abs(bend) < kLeastBend) stretch.pop_back();
  }
  stretch.push_back(next);

  while (stretches_.front().front().time < time - kLength) {
    stretches_.front().pop_front();
    if (stretches_.front().empty()) stretches_.pop_front();
  }
}

std::optional<MachineTime> ClockHistory::when(Duration reading, MachineTime expected) const {
  std::optional<MachineTime> best;
  bool near_step = true;
  for (size_t i = 0; i < stretches_.size(); ++i) {
    const Stretch& stretch = stretches_[i];
    const auto after = std::ranges::lower_bound(stretch, reading, {}, &Sample::reading);
    const Sample& before = after == stretch.begin() ? *after : *std::prev(after);
    const MachineTime time = time_between(before, after == stretch.end() ? before : *after, reading);
    const bool stepped_before = i > 0;
    const bool stepped_after = i + 1 < stretches_.size();
    if (stepped_before && time < stretches_[i - 1].back().time) continue;
    if (stepped_after && time > stretches_[i + 1].front().time) continue;
    if (best && std::chrono::abs(*best - expected) <= std::chrono::abs(time - expected)) continue;
    best = time;
    near_step = (stepped_before && time < stretch.front().time) ||
                (stepped_after && time > stretch.back().time - kShadowBeforeStep);
  }
  return near_step ? std::nullopt : best;
}

}  // namespace framealign::media
