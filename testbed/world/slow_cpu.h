#pragma once

#include "base/core/host.h"
#include "testbed/world/scheduler.h"

namespace framealign::sim {

class Process;

// Makes a process pay in time for its computer's traffic and its writes. It runs for a moment and then stands still for
// what that cost, so work gathers into long turns, as it does on a real loop.
class SlowCpu final : Event {
 public:
  explicit SlowCpu(Process& process);

  double seconds_per_byte() const { return 8e-6 / mbps; }
  Duration last_turn() const { return last_turn_; }

  double mbps = 0;  // that it can take in, save and send, together

 private:
  void fire() override;
  uint64_t traffic() const;

  Process& process_;
  uint64_t paid_for_ = traffic();
  Duration last_turn_{};
  bool is_paying_ = false;
};

}  // namespace framealign::sim
