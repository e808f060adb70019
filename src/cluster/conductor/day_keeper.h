#pragma once

#include <optional>
#include <vector>

#include "base/wire/view.h"

namespace framealign::conductor {

// Keeps the published time of day near the median of the nodes' references, or else their wall clocks. It only appends,
// so a frame's timecode never changes.
class DayKeeper {
 public:
  struct OtherClocks {
    size_t nodes = 0;              // whose clocks count, even if they cannot tell
    std::vector<Duration> errors;  // of the others that can, against the plan as it is now
    bool are_references = false;   // so the time of day keeps closer to them
    bool own_counts = true;
  };

  // For a time that has just begun, above `last_used`, which is empty if none is known. From where it takes over, the
  // time of day goes on from `wall`.
  static void begin_line(View& view, uint32_t era, ClusterTime now, WallTime wall,
                         std::optional<ClusterTime> last_used);
  // This machine's time of day, unless it does not count, or most are far from it. The others' errors are against that.
  static WallTime agreed_wall(WallTime own, const OtherClocks& others);
  // For an era that others went on using, unknown to the conductor, after the view's last line began.
  static void disown_fresh_start(View& view);
  // Of a wall clock, against the time of day as it is planned.
  static std::optional<Duration> error_of(const View& view, ClusterTime now, WallTime wall);

  // Call several times a second.
  void revise(View& view, ClusterTime now, WallTime wall, const OtherClocks& others);

 private:
  struct Reading {
    ClusterTime time{};
    Duration lead{};  // of the median wall clock over cluster time
  };

  void follow(View& view, ClusterTime now, Duration error, Duration tolerance);

  std::optional<ClusterTime> line_;   // the start of the one that it revises
  std::optional<Reading> reference_;  // for measuring the wall clock's rate
  Duration last_lead_{};
};

}  // namespace framealign::conductor
