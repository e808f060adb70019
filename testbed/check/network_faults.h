#pragma once

#include <span>

#include "testbed/check/run_info.h"
#include "testbed/check/spans.h"

namespace framealign::checking {

// The loss of one of two networks excuses nothing. These are the times at which it was one of two faults.
struct NetworkFaults {
  explicit NetworkFaults(std::span<const EventInfo> events);

  Spans both;                  // neither network was whole, or one had only just come back
  Spans beside_a_nodes_fault;  // a network and a node failed within a second, and each may have taken a copy
};

}  // namespace framealign::checking
