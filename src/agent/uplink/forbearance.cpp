#include "agent/uplink/forbearance.h"

#include <utility>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kLongestPutOff = 20s;
constexpr int kSlownessOfMakingUp = 3;  // so a node that is still short takes in a third more meanwhile
constexpr Duration kShortageEndsAfter = 3s;
static_assert(kLongestPutOff * kSlownessOfMakingUp < kLeastHistory, "the last frame is that late");
static_assert(kShortageEndsAfter > kMaxLiveAge, "by then, all that was put off has joined the backlog");

}  // namespace

void Forbearance::update(const Sample& sample, MachineTime now) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  if (sample.is_asked) last_asked_ = now;
  switch (state_) {
    case State::saving:
      if (sample.is_asked && sample.can_afford) state_ = State::putting_off;
      began_ = now;
      overdue_until_ = now;
      return;
    case State::putting_off:
      if (now - began_ > kLongestPutOff || (sample.is_asked && !sample.can_afford)) state_ = State::making_up;
      break;
    case State::making_up:
      overdue_until_ += elapsed / kSlownessOfMakingUp;
      break;
  }
  if (!sample.is_behind && now - last_asked_ > kShortageEndsAfter) state_ = State::saving;
}

}  // namespace framealign
