#pragma once

#include "playout/barrier/supply/feeds.h"

namespace framealign {

// Has both holders send every frame, where turning to the other one after a failure would take too long: at a short
// delay, or on a far and lossy path. It is the first thing to go if the links or the nodes are too small.
class Doubling {
 public:
  void review(Host& host, Feeds& feeds, Duration delay, Duration long_queue, bool is_tight, MachineTime now);
  bool on() const { return share_ > 0; }
  bool lately(MachineTime now) const;  // so the links' queues may be its doing

 private:
  double share_ = 0;  // of the cameras
  double paths_loss_ = 0;
  MachineTime last_on_ = MachineTime::min();
  MachineTime lossy_until_ = MachineTime::min();
  MachineTime may_begin_at_ = MachineTime::min();
};

}  // namespace framealign
