#include "clock/holdover.h"

namespace framealign::timing {
namespace {

constexpr double kRateBaseline = 60;
constexpr double kAnchorSpacing = 1;
constexpr double kMuchWider = 1.5;
constexpr double kRateWander = 5 * kPpm;
// A range's middle is steadier than its width suggests, since a path's asymmetry is the same at both ends of a
// baseline.
constexpr double kMiddleNoise = 300 * kUs;

}  // namespace

void Holdover::anchor(const OffsetRange& range) {
  const Point anchor{range.now(), range.offset().middle()};
  const double half_width = range.offset().half_width();
  const double coasted = error_at(anchor.time).error + std::abs(anchor.value - offset_at(anchor.time));
  error_ = {.error = std::min(half_width, coasted), .growth = range.rate().half_width()};
  started_ = true;
  anchor_ = anchor;
  rate_ = range.rate().middle();

  while (!earlier_.empty() && earlier_.front().half_width > kMuchWider * half_width) earlier_.pop_front();
  if (earlier_.empty() || anchor.time >= earlier_.back().anchor.time + kAnchorSpacing) {
    earlier_.push_back({anchor, half_width});
  }
  while (earlier_.size() > 1 && earlier_[1].anchor.time < anchor.time - kRateBaseline) earlier_.pop_front();
  const Point start = earlier_.front().anchor;
  if (const double baseline = anchor.time - start.time; baseline >= kAnchorSpacing) {
    rate_ = range.rate().clamp((anchor.value - start.value) / baseline);
    error_.growth = std::min(error_.growth, std::min(half_width, kMiddleNoise) / baseline);
  }
  error_.growth += kRateWander;
}

void Holdover::distrust() {
  error_ = {};
  earlier_.clear();
}

}  // namespace framealign::timing
