#pragma once

#include "base/core/time.h"

namespace framealign {

// What an agent reads just after a pause may have been sent at any time during it.
class PauseWatch {
 public:
  explicit PauseWatch(MachineTime now) : ran_at_(now) {}

  // Call several times a second.
  void note_running(MachineTime now) {
    if (now - ran_at_ > kShortestPause) {
      paused_at_ = earliest_sending(now);
      caught_up_by_ = now + kCatchesUpWithin;
    }
    ran_at_ = now;
  }

  MachineTime earliest_sending(MachineTime now) const { return now < caught_up_by_ ? paused_at_ : ran_at_; }

 private:
  static constexpr Duration kShortestPause = 1s;
  static constexpr Duration kCatchesUpWithin = 10s;

  MachineTime ran_at_;
  MachineTime paused_at_;
  MachineTime caught_up_by_ = MachineTime::min();
};

}  // namespace framealign
