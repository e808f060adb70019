#pragma once

#include "base/core/time.h"

namespace framealign {

// How far an agent puts off saving for nodes that are short of CPU. Their live frames go first, but the frames must
// reach recorders in the end. So it waits once in each shortage, for a bounded time, and then makes up for that slowly.
class Forbearance {
 public:
  struct Sample {
    bool is_asked = false;    // by some store
    bool can_afford = false;  // its spool works, and would still outlast a cut
    bool is_behind = false;   // there is a backlog to send
  };

  void update(const Sample& sample, MachineTime now);  // each tick
  bool puts_off() const { return state_ == State::putting_off; }
  // Whether a frame that was put off must go now, however short the nodes are.
  bool is_overdue(MachineTime arrived) const { return state_ == State::making_up && arrived <= overdue_until_; }

 private:
  enum class State : uint8_t { saving, putting_off, making_up };

  State state_ = State::saving;
  MachineTime began_;
  MachineTime last_asked_;
  MachineTime updated_at_;
  MachineTime overdue_until_;
};

}  // namespace framealign
