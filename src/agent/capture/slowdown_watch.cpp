#include "agent/capture/slowdown_watch.h"

#include <algorithm>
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

}  // namespace

void SlowdownWatch::note_hand_over(TimelineTime pts, MachineTime arrival) {
  if (span_.frames++ == 0) span_.began = arrival;
  Lag lag{arrival.time_since_epoch() - pts.time_since_epoch(), arrival};
  if (lag.length < span_.least.length) std::swap(lag, span_.least);
  if (lag.length < span_.next_least.length) span_.next_least = lag;
  if (span_.frames < kLeastFrames || arrival - span_.began < kShortestSpan) return;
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
  if (std::chrono::abs(step) <= kWobble + doubt) return;
  doubt_ += doubt;
  const bool is_as_quick_as_ever = slower_by_ + step < std::max(kLeastSlowdown, std::min(doubt_, slower_by_ / 2));
  slower_by_ += step;
  if (is_as_quick_as_ever) slower_by_ = doubt_ = {};
}

// The median, which steps do not move.
double SlowdownWatch::drift() const {
  if (slopes_.size() < kSlopesThatShowTheDrift) return 0;
  std::vector<double> slopes(slopes_.begin(), slopes_.end());
  const auto middle = slopes.begin() + (std::ssize(slopes) - 1) / 2;
  std::ranges::nth_element(slopes, middle);
  return std::clamp(*middle, -2 * AnchorFit::kMaxDrift, 1.0 / kMostDrift);
}

}  // namespace framealign
