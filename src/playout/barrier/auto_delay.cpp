#include "playout/barrier/auto_delay.h"

#include <algorithm>
#include <vector>

namespace framealign {
namespace {

constexpr size_t kSecondsKept = 12;
constexpr Duration kMargin = 140ms;  // enough to ride through a node's failure
constexpr int kSlewDivisor = 60;     // under 2%: less than 0.3 ms for each frame at 60 fps

}  // namespace

void SteadyAge::observe(const EntryHeader& header) {
  if (header.kind != EntryKind::aligned) return;
  const Duration age = std::chrono::microseconds(header.age_us);
  this_second_ = std::max(this_second_.value_or(age), age);
}

void SteadyAge::next_second() {
  if (const auto worst = std::exchange(this_second_, std::nullopt)) past_seconds_.push_back(*worst);
  if (past_seconds_.size() > kSecondsKept) past_seconds_.pop_front();
}

std::optional<Duration> SteadyAge::value() const {
  if (past_seconds_.empty()) return this_second_;
  std::vector<Duration> sorted(past_seconds_.begin(), past_seconds_.end());
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 4];
}

std::optional<Duration> delay_for(Duration steady_age, Duration limit) {
  return steady_age < limit ? std::optional(std::min(steady_age + kMargin, limit)) : std::nullopt;
}

Duration slew_delay(Duration delay, Duration target, Duration elapsed) {
  return std::clamp(target, delay - elapsed / kSlewDivisor, delay + elapsed / kSlewDivisor);
}

}  // namespace framealign
