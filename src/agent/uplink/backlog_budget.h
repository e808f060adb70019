#pragma once

#include <cstddef>

#include "base/core/time.h"

namespace framealign {

// The budget for backlog. Live frames never wait for it, but they use it up, so the backlog gets only what is left.
class BacklogBudget {
 public:
  explicit BacklogBudget(MachineTime now) : last_refill_(now), second_started_(now) {}

  void note_input(size_t bytes) { input_this_second_ += static_cast<double>(bytes); }
  void spend(size_t bytes);
  // `lag`: how long the stores take to confirm what we send.
  void refill(MachineTime now, Duration lag);
  double input_rate() const { return input_rate_; }
  bool allows_backlog() const { return budget_ > 0; }

 private:
  double show_rate() const;

  double budget_ = 0;
  double input_this_second_ = 0;
  double input_rate_ = 0;  // bytes a second; it falls only slowly, so a backlog still drains after the show
  Duration usual_lag_ = 50ms;
  MachineTime last_refill_;
  MachineTime second_started_;
};

}  // namespace framealign
