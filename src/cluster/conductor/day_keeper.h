#pragma once

#include <optional>
#include <vector>

#include "base/wire/view.h"

namespace framealign::conductor {

// Keeps the published time of day near the conductor's wall clock. It only appends, so a frame's timecode never
// changes.
class DayKeeper {
 public:
  struct OtherClocks {
    size_t nodes = 0;              // this one and those that cannot tell too
    std::vector<Duration> errors;  // of the others that can
  };

  // For a time that has just begun, above `last_used`, which is empty if none is known. From where it takes over, the
  // time of day is this machine's.
  static void begin_line(View& view, uint32_t era, ClusterTime now, WallTime wall,
                         std::optional<ClusterTime> last_used);
  // For an era that others went on using, unknown to the conductor, after the view's last line began.
  static void disown_fresh_start(View& view);
  // Of a wall clock, against the time of day as it is planned.
  static std::optional<Duration> error_of(const View& view, ClusterTime now, WallTime wall);

  // Call several times a second. The time of day steps to this wall clock only with most of the nodes behind that.
  void revise(View& view, ClusterTime now, WallTime wall, const OtherClocks& others);

 private:
  struct Reading {
    ClusterTime time{};
    Duration lead{};  // of the wall clock over cluster time
  };

  void follow_wall_clock(View& view, ClusterTime now, WallTime wall, const OtherClocks& others);
  bool must_step(const OtherClocks& others) const;

  std::optional<ClusterTime> line_;   // the start of the one that it revises
  std::optional<Reading> reference_;  // for measuring the wall clock's rate
  Duration last_lead_{};
  Duration own_error_{};  // a wall clock that was far off when this node took over, or was set alone, moves no timecode
  bool was_set_ = false;
};

}  // namespace framealign::conductor
