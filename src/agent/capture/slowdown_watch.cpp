#include "agent/capture/slowdown_watch.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

namespace framealign {
namespace {

constexpr Duration kShortestSpan = 1500ms;
constexpr int64_t kLeastFrames = 16;
constexpr size_t kSlopesKept = 15;
constexpr size_t kSlopesThatShowTheDrift = 3;
constexpr Duration kWobble = 750us;  // of the least lag from one span to the next
constexpr Duration kLeastSlowdown = 1500us;
constexpr Duration kDriftHoldsFor = 30s;

}  // namespace

void SlowdownWatch::note_hand_over(TimelineTime pts, MachineTime arrival) {
  if (span_.frames++ == 0) span_.began = arrival;
  Lag lag{arrival.time_since_epoch() - pts.time_since_epoch(), arrival};
  if (lag.length < span_.least.length) std::swap(lag, span_.least);
  if (lag.length < span_.next_least.length) span_.next_least = lag;
  if (span_.frames < kLeastFrames || arrival - span_.began < kShortestSpan) return;
  scatters_.push_back(span_.next_least.length - span_.least.length);
  if (scatters_.size() > kSlopesKept) scatters_.pop_front();
  const Lag latest = std::exchange(span_, {}).next_least;
  if (const std::optional<Lag> earlier = std::exchange(last_, latest)) compare(*earlier, latest);
}

void SlowdownWatch::note_jump() {
  span_ = {};
  last_.reset();
}

void SlowdownWatch::compare(const Lag& earlier, const Lag& later) {
  const double apart = to_seconds(later.at - earlier.at);
  const Duration growth = later.length - earlier.length;
  const bool knows_drift = slopes_.size() >= kSlopesThatShowTheDrift;
  const Duration step = growth - from_seconds(apart * drift());
  const Duration doubt = from_seconds(apart * (knows_drift ? AnchorFit::kMaxWander : 1.0 / kMostDrift));
  if (apart > to_seconds(kShortestSpan) / 2) slopes_.push_back(to_seconds(growth) / apart);
  if (slopes_.size() > kSlopesKept) slopes_.pop_front();
  if (step > kLeastSlowdown + doubt + 2 * scatter()) {
    if (slower_by_ == 0ns) std::tie(last_quick_, quick_drift_) = std::pair(earlier, drift());
    slower_by_ += step;
  } else if (step < -(kWobble + doubt + 2 * scatter())) {
    const Duration rest = slower_by_ + step;
    slower_by_ = rest < std::max(kLeastSlowdown, std::min(doubt + 2 * scatter(), slower_by_ / 2)) ? 0ns : rest;
  } else if (slower_by_ > 0ns && has_eased_off(later)) {
    slower_by_ = {};
  }
}

// In steps too small to count. Only for so long does the drift tell where the lag would have been.
bool SlowdownWatch::has_eased_off(const Lag& latest) const {
  const Duration since = latest.at - last_quick_.at;
  const Duration excess = latest.length - last_quick_.length - from_seconds(to_seconds(since) * quick_drift_);
  return since < kDriftHoldsFor && excess < kLeastSlowdown + scatter();
}

Duration SlowdownWatch::scatter() const { return std::ranges::max(scatters_); }

// The median, which steps do not move, unless the frames' jitter explains it.
double SlowdownWatch::drift() const {
  if (slopes_.size() < kSlopesThatShowTheDrift) return 0;
  std::vector<double> slopes(slopes_.begin(), slopes_.end());
  const auto middle = slopes.begin() + (std::ssize(slopes) - 1) / 2;
  std::ranges::nth_element(slopes, middle);
  if (std::abs(*middle) < to_seconds(scatter()) / to_seconds(2 * kShortestSpan)) return 0;
  return std::clamp(*middle, -2 * AnchorFit::kMaxDrift, 1.0 / kMostDrift);
}

}  // namespace framealign
