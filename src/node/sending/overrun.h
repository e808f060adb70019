#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace framealign {

// Whether a link keeps getting more live frames than it can carry, as when its reader has no camera left to shed.
// Its queue then stands at the deadline, and much of what it sends would arrive just too late.
class Overrun {
 public:
  void note_frame_too_late(MachineTime now) {
    if (now > last_ + kLongestBreak) since_ = now;
    last_ = now;
  }

  // The time that a frame must have to spare. An outage also leaves frames too late, but only once, and gets none.
  // It shrinks with the frame's wait, or at a short delay every passing queue would keep the overrun alive.
  Duration lead(Duration waited, MachineTime now) const {
    return now <= last_ + kLongestBreak && last_ - since_ > kLasting ? std::min(kLead, waited / 2) : 0ns;
  }

 private:
  static constexpr Duration kLongestBreak = 1s;
  static constexpr Duration kLasting = 500ms;
  static constexpr Duration kLead = 400ms;  // outlasts the repair of a lost packet; more gains nothing

  MachineTime since_;
  MachineTime last_ = MachineTime::min();
};

}  // namespace framealign
