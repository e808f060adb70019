#pragma once

#include <cstddef>

#include "base/core/time.h"

namespace framealign {

// Keeps backlogs from swamping the nodes, as when every machine has one. Live frames never wait for this budget, but
// they use it up, so the backlog gets only what is left.
class BacklogBudget {
 public:
  explicit BacklogBudget(MachineTime now) : last_refill_(now) {}

  void spend(size_t bytes) { budget_ -= static_cast<double>(bytes); }
  void note_input(size_t bytes) { recent_input_ += static_cast<double>(bytes); }
  // `input_rate`: the cameras' bytes a second, by their declared rates. `lag`: how long the stores take to confirm what
  // we send.
  void refill(MachineTime now, double input_rate, Duration lag);
  bool allows_backlog() const { return budget_ > 0; }

 private:
  double budget_ = 0;
  double recent_input_ = 0;  // bytes, fading
  Duration usual_lag_ = 50ms;
  MachineTime last_refill_;
};

}  // namespace framealign
