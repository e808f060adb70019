#pragma once

#include <optional>

#include "base/wire/view.h"

namespace framealign::conductor {

// Keeps the published time of day near the conductor's wall clock. It only appends, so a frame's timecode never
// changes.
class DayKeeper {
 public:
  // For a new era: from `now` on the time of day is this machine's.
  static void restart(View& view, ClusterTime now, WallTime wall);
  // Call several times a second.
  void revise(View& view, ClusterTime now, WallTime wall);

 private:
  struct Reading {
    ClusterTime time{};
    Duration lead{};  // of the wall clock over cluster time
  };

  std::optional<Reading> reference_;  // for measuring the wall clock's rate
  Duration last_lead_{};
  Duration own_error_{};  // a wall clock that was far off when this node took over moves no timecode
};

}  // namespace framealign::conductor
