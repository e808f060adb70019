#pragma once

#include <algorithm>
#include <utility>

#include "base/core/time.h"

namespace framealign::io {

// Decides when a loop pauses before it looks at its sockets, and for how long. A wake-up costs more than handling a
// frame does.
class Gathering {
 public:
  // `patient` is the period while frames have plenty of time to spare.
  Gathering(Duration usual, Duration patient) : usual_(usual), patient_(std::max(usual, patient)) {}

  // From one look to the next.
  Duration period(MachineTime now) const {
    const bool is_patient = now < last_deadline_at_ + kMemory && now > last_tight_at_ + kMemory;
    return is_patient ? patient_ : usual_;
  }
  bool take_pause() { return std::exchange(has_traffic_, false) && usual_ > 0ns; }

  void note_traffic() { has_traffic_ = true; }
  void note_deadline(MachineTime due, MachineTime now) {
    last_deadline_at_ = now;
    if (due - now < kPlentyToSpare) last_tight_at_ = now;
  }

 private:
  static constexpr Duration kPlentyToSpare = 500ms;
  static constexpr Duration kMemory = 2s;  // longer than most GOPs, whose keyframes are the latest

  Duration usual_;
  Duration patient_;
  bool has_traffic_ = false;
  MachineTime last_deadline_at_ = MachineTime::min();
  MachineTime last_tight_at_ = MachineTime::min();
};

}  // namespace framealign::io
