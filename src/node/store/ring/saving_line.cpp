#include "node/store/ring/saving_line.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kShortQueue = 200ms;  // lasts while agents hear of the line and answer
constexpr double kSpeed = 1.8;           // of real time; agents send a backlog at up to 2
constexpr Duration kNobodyWaits = 1s;    // since other stores have taken the frames

}  // namespace

bool SavingLine::admit(ClusterTime time, bool fits) {
  if (!fits && !until_) until_ = std::max(newest_offered_, ClusterTime(1ns));
  newest_offered_ = std::max(newest_offered_, time);
  if (!fits || time > until_.value_or(time)) return false;
  idle_for_ = {};
  return true;
}

void SavingLine::advance(Duration elapsed, Duration wait) {
  move_on(elapsed, wait, kSpeed);
  if (idle_for_ > kNobodyWaits) until_.reset();
}

void SavingLine::advance_for_a_hold(Duration elapsed, Duration wait) {
  move_on(elapsed, wait, kSpeed + (to_seconds(idle_for_) * to_seconds(idle_for_)));
}

void SavingLine::move_on(Duration elapsed, Duration wait, double speed) {
  if (!until_) return;
  idle_for_ = wait > 0ns ? 0ns : idle_for_ + elapsed;
  if (wait < kShortQueue) *until_ += std::chrono::duration_cast<Duration>(std::min(elapsed, kShortQueue) * speed);
  if (*until_ > newest_offered_ + kShortQueue) until_.reset();
}

}  // namespace framealign
