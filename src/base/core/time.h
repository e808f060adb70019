#pragma once

#include <chrono>
#include <cstdint>

namespace framealign {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

// Each clock has its own type, so mixing two of them does not compile.
template <class Tag>
struct ClockOf {
  using duration = Duration;
};
template <class Tag>
using TimeOn = std::chrono::time_point<ClockOf<Tag>, Duration>;

using MachineTime = TimeOn<struct MachineTag>;  // this machine's CLOCK_MONOTONIC_RAW
using WallTime = TimeOn<struct WallTag>;        // this machine's time of day, since 1970; it may step
using ClusterTime = TimeOn<struct ClusterTag>;  // the conductor's timebase; always positive
using TrueTime = TimeOn<struct TrueTag>;        // a scenario's reference, which no agent or node can read

template <class Clock>
constexpr int64_t to_ns(std::chrono::time_point<Clock, Duration> time) {
  return time.time_since_epoch().count();
}
constexpr double to_seconds(Duration span) { return static_cast<double>(span.count()) * 1e-9; }
constexpr double to_ms(Duration span) { return static_cast<double>(span.count()) * 1e-6; }
constexpr Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }
constexpr Duration from_ms(double ms) { return Duration(static_cast<int64_t>(ms * 1e6)); }

// The first multiple of `period` after `time`.
template <class Clock>
constexpr auto next_multiple(std::chrono::time_point<Clock, Duration> time, Duration period) {
  const Duration past = time.time_since_epoch() % period;
  return time - past + (past < Duration::zero() ? Duration::zero() : period);
}

struct FrameRate {
  uint32_t frames = 60;
  uint32_t seconds = 1;

  constexpr bool valid() const { return frames > 0 && seconds > 0; }
  constexpr Duration period() const { return Duration(int64_t{1'000'000'000} * seconds / frames); }
  bool operator==(const FrameRate&) const = default;
};

}  // namespace framealign
