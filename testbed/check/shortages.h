#pragma once

#include <optional>
#include <vector>

#include "testbed/check/narrow_link.h"

namespace framealign::checking {

// When an output's link may be too small for its cameras. That excuses the least important ones, and the others only
// until the output has had time to find out.
class Shortages {
 public:
  struct Demand {
    Traffic all;
    double ranked_mbps = 0;  // of one camera and those that are more important
    bool shares_link = false;
    bool after_stall = false;  // links share the burst unevenly, so some frames miss that could have fitted
  };

  void add(Span span, double mbps) { shortages_.push_back({span, mbps}); }
  // How long that camera's frames of `span` may need to cross, or nothing if the link need not carry them.
  // `node_faults`: a failover takes room that a full link does not have.
  std::optional<Duration> hold_up(Span span, const Demand& demand, const Spans& node_faults) const;
  bool too_small(Span span, double mbps) const;

 private:
  struct Shortage {
    Span span;
    double mbps = 0;
  };

  std::vector<Shortage> shortages_;
};

}  // namespace framealign::checking
