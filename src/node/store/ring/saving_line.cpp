#include "node/store/ring/saving_line.h"

#include <algorithm>
#include <tuple>

namespace framealign {
namespace {

constexpr Duration kShortQueue = 200ms;    // lasts while agents hear of the line and answer
constexpr double kSpeed = 1.8;             // of real time; agents send a backlog at up to 2
constexpr Duration kNobodyWaits = 1s;      // since other stores have taken the frames
constexpr Duration kProofOfRecovery = 4s;  // of the show, in which a disk much slower than kSpeed would have queued

}  // namespace

bool SavingLine::admit(ClusterTime time, uint64_t bytes, bool fits) {
  if (!fits) std::tie(unhindered_over_, unhindered_bytes_) = std::pair(0ns, 0);
  if (!fits && !until_) until_ = std::max(newest_offered_, ClusterTime(1ns));
  newest_offered_ = std::max(newest_offered_, time);
  if (!fits || time > until_.value_or(time)) return false;
  idle_for_ = {};
  unhindered_bytes_ += bytes;
  return true;
}

std::optional<uint64_t> SavingLine::backlog_of_a_recovered_disk() const {
  if (!until_ || unhindered_over_ < kProofOfRecovery) return std::nullopt;
  const double share = to_seconds(std::max(newest_offered_ - *until_, 0ns)) / to_seconds(unhindered_over_);
  return static_cast<uint64_t>(share * static_cast<double>(unhindered_bytes_));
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
  if (wait < kShortQueue) {
    const auto step = std::chrono::duration_cast<Duration>(std::min(elapsed, kShortQueue) * speed);
    *until_ += step;
    unhindered_over_ += step;
  } else {
    std::tie(unhindered_over_, unhindered_bytes_) = std::pair(0ns, 0);
  }
  if (*until_ > newest_offered_ + kShortQueue) until_.reset();
}

}  // namespace framealign
