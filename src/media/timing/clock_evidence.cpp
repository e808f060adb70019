#include "media/timing/clock_evidence.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/core/limits.h"
#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

constexpr int kFramesNearBurst = 4;
constexpr int kProof = 6;
constexpr double kCrystalError = 400e-6;
constexpr Duration kAgeWindow = 3s;

}  // namespace

void ClockEvidence::add(TimelineTime pts, Duration period) {
  const std::optional<TimelineTime> last = std::exchange(last_, pts);
  if (!last) stretch_ = {};
  if (found_ || !last) return;
  const int64_t periods = nearest_periods(pts - *last, period);
  if (periods < 1 || periods >= std::ssize(stretch_.last_interval) ||
      std::chrono::abs(pts - *last - periods * period) > period / 3) {
    stretch_ = {};
    return;
  }
  if (++stretch_.frames <= kFramesNearBurst) return;
  const int64_t ticks = std::llround(to_seconds(pts - *last) * kVideoTicksPerSecond);
  stretch_.ticks += ticks;
  stretch_.periods += periods;
  stretch_.rounding = std::gcd(stretch_.rounding, ticks);
  const int64_t before = std::exchange(stretch_.last_interval[periods], ticks);
  if (before != 0 && std::abs(ticks - before) > stretch_.rounding) ++stretch_.jitters;
  stretch_.drifted_in_a_row = has_drifted() ? stretch_.drifted_in_a_row + 1 : 0;
  found_ = stretch_.jitters == kProof || stretch_.drifted_in_a_row == kProof;
}

bool ClockEvidence::has_drifted() const {
  const auto ticks = static_cast<double>(stretch_.ticks);
  const double rate = static_cast<double>(stretch_.periods) * kVideoTicksPerSecond / ticks;
  const double whole = std::round(rate);
  const auto ticks_off = [&](double typed) { return std::abs(ticks * rate / typed - ticks); };
  const double off_standard = std::min(ticks_off(whole), ticks_off(whole / 1.001));
  const double off_typed = std::min(off_standard, ticks_off(std::round(rate * 100) / 100));
  return off_standard < ticks * kCrystalError && off_typed > 1.5 * static_cast<double>(stretch_.rounding);
}

void AgeWatch::add(MachineTime capture, MachineTime arrival) {
  const Duration age = arrival - capture;
  least_ = std::min(least_, age);
  while (!least_lately_.empty() && least_lately_.back().age >= age) least_lately_.pop_back();
  least_lately_.push_back({arrival, age});
  while (least_lately_.front().arrival < arrival - kAgeWindow) least_lately_.pop_front();
}

bool AgeWatch::falling_behind() const {
  return !least_lately_.empty() && least_lately_.front().age - least_ > kHalfWindow;
}

}  // namespace framealign::media
