#pragma once

#include <optional>

#include "base/wire/view.h"

namespace framealign::conductor {

// Keeps the published time of day near the conductor's wall clock. It only appends, so a frame's timecode never
// changes.
class DayKeeper {
 public:
  // For a time that has just begun, above `last_used`, which is empty if none is known. From where it takes over, the
  // time of day is this machine's.
  static void begin_line(View& view, uint32_t era, ClusterTime now, WallTime wall,
                         std::optional<ClusterTime> last_used);
  // For an era that others went on using, unknown to the conductor, after the view's last line began.
  static void disown_fresh_start(View& view);
  // Whether a wall clock agrees with the published time of day.
  static bool is_kept_by(const View& view, ClusterTime now, WallTime wall);

  // Call several times a second. A step of the wall clock waits for as long as the other nodes `keep` the old time.
  void revise(View& view, ClusterTime now, WallTime wall, bool others_keep_it);

 private:
  struct Reading {
    ClusterTime time{};
    Duration lead{};  // of the wall clock over cluster time
  };

  void follow_wall_clock(View& view, ClusterTime now, WallTime wall, bool others_keep_it);

  std::optional<ClusterTime> line_;   // the start of the one that it revises
  std::optional<Reading> reference_;  // for measuring the wall clock's rate
  Duration last_lead_{};
  Duration own_error_{};  // a wall clock that was far off when this node took over, or was set alone, moves no timecode
  bool was_set_ = false;
};

}  // namespace framealign::conductor
