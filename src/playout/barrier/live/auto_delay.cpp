#include "playout/barrier/live/auto_delay.h"

#include <algorithm>
#include <vector>

namespace framealign {
namespace {

constexpr size_t kSecondsKept = 12;
constexpr size_t kKeyframesKept = 6;
constexpr Duration kMargin = 140ms;  // enough to ride through a node's failure
constexpr int kSlewDivisor = 60;     // under 2%: less than 0.3 ms for each frame at 60 fps

Duration lower_quartile(const std::deque<Duration>& ages) {
  std::vector<Duration> sorted(ages.begin(), ages.end());
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 4];
}

}  // namespace

void SteadyAge::observe(const EntryHeader& header) {
  if (!header.is_placed()) return;
  const Duration age = std::chrono::microseconds(header.age_us);
  this_second_ = std::max(this_second_.value_or(age), age);
  if (header.key) keyframes_.push_back(age);
  if (keyframes_.size() > kKeyframesKept) keyframes_.pop_front();
}

void SteadyAge::next_second(bool on_air) {
  if (const auto worst = std::exchange(this_second_, std::nullopt)) {
    past_seconds_.push_back(*worst);
  } else if (!on_air && !past_seconds_.empty()) {
    past_seconds_.pop_front();
  }
  if (past_seconds_.empty()) keyframes_.clear();
  if (past_seconds_.size() > kSecondsKept) past_seconds_.pop_front();
}

std::optional<Duration> SteadyAge::value() const {
  if (past_seconds_.empty()) return this_second_;
  const Duration usual = lower_quartile(past_seconds_);
  // One keyframe alone may have been in a stall.
  return keyframes_.size() > 1 ? std::max(usual, lower_quartile(keyframes_)) : usual;
}

std::optional<Duration> delay_for(Duration steady_age, Duration limit) {
  return steady_age < limit ? std::optional(std::min(steady_age + kMargin, limit)) : std::nullopt;
}

Duration slew_delay(Duration delay, Duration target, Duration elapsed) {
  return std::clamp(target, delay - elapsed / kSlewDivisor, delay + elapsed / kSlewDivisor);
}

}  // namespace framealign
