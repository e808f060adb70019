#include "agent/capture/waking_clock.h"

namespace framealign {
namespace {

constexpr Duration kLookInterval = 50ms;
constexpr Duration kSleepError = 2s;  // the kernel may measure a sleep by a clock that counts whole seconds
constexpr int kMostDrift = 1000;      // one part in this many
constexpr size_t kMostSleeps = 64;

ClockReading guess_from(const ClockReading& reading, Duration later_by, Duration error) {
  return {reading.estimate + later_by, reading.bound + error + std::chrono::abs(later_by) / kMostDrift, reading.era};
}

}  // namespace

WakingClock::WakingClock(Host& host, const ClusterClock& clock)
    : host_(host), clock_(clock), ticker_(host, kLookInterval, [this] { look(); }) {}

std::optional<WakingClock::Sleep> WakingClock::unnoted_sleep() const {
  const Duration length = host_.time_suspended() - suspended_;
  return length > kShortestSleep ? std::optional(Sleep{looked_at_, host_.now(), length}) : std::nullopt;
}

void WakingClock::look() {
  const MachineTime now = host_.now();
  const std::optional<ClockReading> reading = clock_.at(now);
  if (const std::optional<Sleep> sleep = unnoted_sleep()) {
    suspended_ += sleep->length;
    sleeps_.push_back(*sleep);
    if (sleeps_.size() > kMostSleeps) {
      sleeps_[1] = {sleeps_[0].after, sleeps_[1].before, sleeps_[0].length + sleeps_[1].length};
      sleeps_.pop_front();
    }
  } else if (reading) {
    last_fix_ = {now, *reading};
  }
  looked_at_ = now;
}

std::optional<ClockReading> WakingClock::at(MachineTime time) const {
  const std::optional<ClockReading> direct = clock_.at(time);
  if (!direct && !last_fix_) return std::nullopt;
  const Fix fix = direct ? Fix{MachineTime::max(), *direct} : last_fix_.value_or(Fix{});
  ClockReading reading = direct ? fix.reading : guess_from(fix.reading, time - fix.time, {});
  // A moment that may be on either side of a sleep is put after it.
  const auto allow_for = [&](const Sleep& sleep) {
    const bool is_after = time > sleep.after;
    if (is_after != (fix.time > sleep.after))
      reading = guess_from(reading, is_after ? sleep.length : -sleep.length, kSleepError);
    if (is_after && time <= sleep.before) reading = guess_from(reading, {}, sleep.length + kSleepError);
  };
  for (const Sleep& sleep : sleeps_) allow_for(sleep);
  if (const std::optional<Sleep> sleep = reading.certified ? std::nullopt : unnoted_sleep()) allow_for(*sleep);
  return reading;
}

}  // namespace framealign
