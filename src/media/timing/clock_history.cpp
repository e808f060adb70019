#include "media/timing/clock_history.h"

#include <algorithm>

namespace framealign::media {
namespace {

constexpr Duration kSpacing = 50ms;
constexpr Duration kSmallestStep = 500us;
constexpr int kMaxSlew = 1000;  // one part in this many
// ffmpeg gives the frames after a step back the stamp of the last frame before it.
constexpr Duration kShadowBeforeStep = 100ms;

}  // namespace

void ClockHistory::add(MachineTime time, Duration reading) {
  const auto follows = [&](const Sample& last) {
    const Duration elapsed = time - last.time;
    return std::chrono::abs(reading - last.reading - elapsed) < kSmallestStep + elapsed / kMaxSlew;
  };
  if (stretches_.empty() || !follows(stretches_.back().back())) stretches_.emplace_back();
  Stretch& stretch = stretches_.back();
  if (stretch.size() >= 2 && time - stretch[stretch.size() - 2].time < kSpacing) stretch.pop_back();
  stretch.push_back({time, reading});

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
    const Sample& sample = after == stretch.end() ? stretch.back() : *after;
    const MachineTime time = sample.time + (reading - sample.reading);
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
