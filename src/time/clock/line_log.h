#pragma once

#include <deque>
#include <optional>

#include "time/clock/timebase.h"

namespace framealign::timing {

// A node's unbroken record of cluster time over its own clock. Each handover announces the most that it may have moved
// the time, and those add up. The record shows how far they did.
class LineLog {
 public:
  static constexpr Duration kLongestGap = 1s;

  void note(MachineTime now, const std::optional<Timebase>& line);  // call often
  // The width of a straight band that has held the time from `since` until now. Empty if the record is shorter.
  std::optional<Duration> bend_since(ClusterTime since, MachineTime now, const Timebase& line) const;

 private:
  struct Mark {
    MachineTime machine{};
    ClusterTime cluster{};
    Duration bound{};
  };

  bool goes_on_with(MachineTime now, const Timebase& line) const;

  uint32_t era_ = 0;
  std::deque<Mark> marks_;
};

}  // namespace framealign::timing
