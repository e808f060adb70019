#include "media/timing/clock_evidence.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/core/limits.h"
#include "media/common/sound_syntax.h"
#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

constexpr int kFramesNearBurst = 4;
constexpr int kProof = 6;
constexpr Duration kAgeWindow = 3s;
constexpr size_t kMostReservoirFrames = 32;
constexpr Duration kLongestHolding = 1s;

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
  return off_standard < ticks * kMostCrystalError && off_typed > 1.5 * static_cast<double>(stretch_.rounding);
}

// The earliest frame that holds some of this one's data left the encoder after this one was made.
Holding ReservoirWatch::add(const Packet& frame) {
  const Reservoir reservoir = reservoir_of(frame.format, frame.payload.view());
  earlier_.push_front({reservoir.room, frame.timing.pts, frame.arrival.time});
  earlier_.resize(std::min(earlier_.size(), kMostReservoirFrames));
  auto first = earlier_.begin();
  for (size_t room = 0; room < reservoir.reaches_back && std::next(first) != earlier_.end();) room += (++first)->room;
  const Duration span = frame.timing.pts - first->pts;
  if (span < 0ns || span > kLongestHolding) return {.most = most_};
  most_ = std::max(most_, span);
  return {std::min(frame.arrival.time - first->arrival, span), most_};
}

void AgeWatch::add(MachineTime capture, MachineTime arrival, Holding held) {
  least_ = std::min(least_, arrival - capture - held.least);
  const Duration age = arrival - capture - held.most;
  while (!least_lately_.empty() && least_lately_.back().age >= age) least_lately_.pop_back();
  least_lately_.push_back({arrival, age});
  while (least_lately_.front().arrival < arrival - kAgeWindow) least_lately_.pop_front();
}

bool AgeWatch::falling_behind() const {
  return !least_lately_.empty() && least_lately_.front().age - least_ > kHalfWindow;
}

}  // namespace framealign::media
