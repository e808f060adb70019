#pragma once

#include <optional>

#include "media/out/mp4/movie.h"
#include "time/clock/era_map.h"

namespace framealign::media {

// The time of day in a file. It keeps that of one moment, the file's last keyframe, through any step of the clocks.
class FileCalendar {
 public:
  FileCalendar(Calendar calendar, ClusterTime anchor) : calendar_(calendar), anchor_(anchor) {}

  const Calendar& of_cluster() const { return calendar_; }
  uint32_t era() const { return era_; }
  uint32_t enter_era(uint32_t era) { return std::exchange(era_, era); }  // returns the one that it leaves

  bool is_anchored() const { return anchor_era_.has_value(); }
  void begin_file_at(ClusterTime time) { anchor_at(time, calendar_.time_of_day(time, era_)); }
  void move_anchor_to(ClusterTime time);
  void recall_anchor(uint32_t era, const MovieLayout& layout, int64_t pts);  // of the file's last picture

  WallTime time_of_day_at(ClusterTime time) const;
  bool is_true_at(ClusterTime time) const;  // otherwise it needs a new file

 private:
  void anchor_at(ClusterTime time, WallTime day);
  bool is_remembered(ClusterTime time, uint32_t era) const;
  Duration redating() const;
  Duration steps_until(ClusterTime time) const;

  Calendar calendar_;
  ClusterTime anchor_;
  WallTime anchor_day_{};
  std::optional<uint32_t> anchor_era_;
  uint32_t era_ = 0;  // of the frame that is being written
};

}  // namespace framealign::media
