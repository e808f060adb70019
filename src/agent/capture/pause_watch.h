#pragma once

#include "base/core/time.h"

namespace framealign {

// What an agent reads just after a pause may have been sent at any time during it.
class PauseWatch {
 public:
  explicit PauseWatch(MachineTime now, Duration catches_up_within = 10s)
      : catches_up_within_(catches_up_within), ran_at_(now) {}

  // Call several times a second.
  void note_running(MachineTime now) {
    if (now - ran_at_ > kShortestPause) {
      paused_at_ = earliest_sending(now);
      woke_at_ = now;
      caught_up_by_ = now + catches_up_within_;
    }
    ran_at_ = now;
  }

  // It has not caught up while frames from the pause keep coming.
  void note_frame(MachineTime captured, MachineTime now) {
    if (now < caught_up_by_ && captured < woke_at_) caught_up_by_ = now + catches_up_within_;
  }

  MachineTime earliest_sending(MachineTime now) const { return now < caught_up_by_ ? paused_at_ : ran_at_; }
  bool was_paused_between(MachineTime from, MachineTime until) const {
    return until - ran_at_ > kShortestPause || (from < woke_at_ && until - paused_at_ > kShortestPause);
  }

 private:
  static constexpr Duration kShortestPause = 1s;

  Duration catches_up_within_;
  MachineTime ran_at_;
  MachineTime paused_at_;
  MachineTime woke_at_;
  MachineTime caught_up_by_ = MachineTime::min();
};

}  // namespace framealign
