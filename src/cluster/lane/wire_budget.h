#pragma once

#include "base/core/recent_rate.h"

namespace framealign::lane {

class WireShare;

// What the lanes of one process have on their way. Each alone would take the whole wire for its own.
struct WireBudget {
  bool is_one_path = false;       // they all cross the same narrow place, as an agent's do
  bool feeds_one_output = false;  // so each sender is told what the others bring
  uint32_t arrived_bytes = 0;
  Duration taken{};          // by their packets on the wire
  MachineTime drained_at{};  // when that place will have passed on all that they have sent
  double reckoned_rate = 0;  // of that place. It is no less than the next, so others' queue cannot wear it down.
  double best_train_rate = 0;
  MachineTime best_seen_at{};
  uint64_t delivered_bytes = 0;  // this and the next: by all of them, on that path
  RecentRate delivery;
  const WireShare* first_in_line = nullptr;  // of the lanes that others hold up on that path
  Duration its_wait{};
  MachineTime it_asked_at{};
};

}  // namespace framealign::lane
