#include "time/clock/holdover.h"

namespace framealign::timing {
namespace {

constexpr double kRateBaseline = 60;
constexpr double kAnchorSpacing = 1;
constexpr double kMuchWider = 1.5;
constexpr double kSettlingSeconds = 0.3;
constexpr double kNoticeablyTighter = 30 * kUs;
// A range's middle is steadier than its width suggests, since a path's asymmetry is the same at both ends of a
// baseline.
constexpr double kMiddleNoise = 300 * kUs;

}  // namespace

void Holdover::anchor(const OffsetRange& range) {
  // A queue in one direction draws the range's middle aside, but not the middle of the part that coasting allows.
  const Span allowed = within_reach(range.offset(), range.now());
  const Point anchor{range.now(), allowed.middle()};
  const double coasted = std::max(error_at(anchor.time).error, allowed.half_width());
  started_ = true;
  anchor_ = anchor;

  const Rate measured = measure_rate(range);
  if (inherited_ && measured.error < inherited_->error) inherited_.reset();
  const Rate best = inherited_.value_or(measured);
  rate_ = range.rate().clamp(best.value);
  error_ = {.error = std::min(range.offset().reach_from(anchor.value), coasted), .growth = best.error + kRateWander};
}

Span Holdover::within_reach(const Span& offset, double time) const {
  const Span both = offset.overlap(Span{}.shifted(offset_at(time)).widened(error_at(time).error));
  return both.half_width() > 0 ? both : offset;
}

// The slope from an earlier anchor of like quality to the newest.
Holdover::Rate Holdover::measure_rate(const OffsetRange& range) {
  const double half_width = range.offset().half_width();
  while (!earlier_.empty() && earlier_.front().half_width > kMuchWider * half_width) earlier_.pop_front();
  if (earlier_.empty()) settled_at_ = anchor_.time + kSettlingSeconds;
  if (earlier_.empty() || anchor_.time >= earlier_.back().anchor.time + kAnchorSpacing) {
    earlier_.push_back({anchor_, half_width});
  } else if (anchor_.time < settled_at_ && half_width < earlier_.front().half_width - kNoticeablyTighter) {
    // A baseline's first answer may have met a queue, as in a node that is catching up, and would tilt the whole slope.
    earlier_.front() = {anchor_, half_width};
  }
  while (earlier_.size() > 1 && earlier_[1].anchor.time < anchor_.time - kRateBaseline) earlier_.pop_front();

  const Point start = earlier_.front().anchor;
  const double baseline = anchor_.time - start.time;
  const Rate by_limits{range.rate().middle(), range.rate().half_width()};
  if (baseline < kAnchorSpacing) return by_limits;
  if (baseline >= kRateBaseline) inherited_.reset();
  const Rate slope{(anchor_.value - start.value) / baseline, std::min(half_width, kMiddleNoise) / baseline};
  return slope.error < by_limits.error ? slope : by_limits;
}

// A slope across the jump would mistake it for a rate.
void Holdover::allow_for_handover(double jump, double rate_jump) {
  error_.error += jump;
  earlier_.clear();
  if (std::isfinite(error_.error)) inherited_ = {rate_, std::max(error_.growth - kRateWander, rate_jump)};
}

void Holdover::distrust() {
  error_ = {};
  earlier_.clear();
  inherited_.reset();
}

}  // namespace framealign::timing
