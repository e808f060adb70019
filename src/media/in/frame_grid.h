#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "media/in/input.h"

namespace framealign::media {

// Tells stamps that read a clock from ones that count frames or are rounded to them: sooner or later, a clock's leave
// the grid of whole periods for good.
class FrameGrid {
 public:
  explicit FrameGrid(FrameRate rate) : period_(static_cast<double>(rate.seconds) / rate.frames) {}

  void add(TimelineTime pts, TimelineTime dts) {
    // When rounding puts several frames on one point, ffmpeg moves them apart by a tick each. That is no evidence.
    const bool spaced = last_ && apart(pts, last_->first) && apart(dts, last_->second);
    last_ = {pts, dts};
    if (left()) return;
    if (spaced && !origin_) origin_ = pts;
    const bool off_grid = spaced && std::abs(std::remainder(to_seconds(pts - *origin_), period_)) > kOffGridSeconds;
    off_in_a_row_ = off_grid ? off_in_a_row_ + 1 : 0;
  }
  bool left() const { return off_in_a_row_ == kProof; }

 private:
  static constexpr double kOffGridSeconds = 1.5 / kVideoTicksPerSecond;
  static constexpr int kProof = 4;

  bool apart(TimelineTime one, TimelineTime other) const { return std::abs(to_seconds(one - other)) > period_ / 4; }

  double period_;
  std::optional<std::pair<TimelineTime, TimelineTime>> last_;
  std::optional<TimelineTime> origin_;
  int off_in_a_row_ = 0;
};

}  // namespace framealign::media
