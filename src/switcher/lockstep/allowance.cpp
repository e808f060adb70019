#include "switcher/lockstep/allowance.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace framealign::switcher {
namespace {
constexpr size_t kIgnoredSeconds = 2;
// Each move may drop or repeat a group, so it stays where it is while the spare time is within these.
constexpr Duration kLeastSpare = 1ms;
constexpr Duration kMostSpare = 10ms;
constexpr Duration kSpareAfterMoving = 4ms;
constexpr int kTimeForEachMove = 300;  // so sound changes by a third of a percent
}  // namespace

void DecodingAllowance::note(Duration needed) { most_needed_[0] = std::max(most_needed_[0], needed); }

void DecodingAllowance::aim() {
  auto ranked = most_needed_;
  std::ranges::sort(ranked, std::greater());
  const Duration needed = ranked[kIgnoredSeconds];
  const Duration spare = target_ - needed;
  if (spare < kLeastSpare || spare > kMostSpare) target_ = std::min(needed + kSpareAfterMoving, kLongestDecoding);
}

void DecodingAllowance::advance(SwitcherTime now) {
  const SwitcherTime before = std::exchange(now_, now).value_or(now);
  if (now >= next_multiple(before, 1s)) {
    aim();
    std::ranges::rotate(most_needed_, most_needed_.end() - 1);
    most_needed_[0] = {};
  }
  const Duration step = std::max(now - before, 0ns) / kTimeForEachMove;
  value_ = std::clamp(target_, value_ - step, value_ + step);
}

}  // namespace framealign::switcher
