#pragma once

#include <optional>
#include <vector>

#include "testbed/check/narrow_link.h"

namespace framealign::checking {

inline constexpr Duration kTimeToShed = 3s;

// When a machine's or an output's link may be too small for its cameras. That excuses the least important ones, and the
// others only until there has been time to find out.
class Shortages {
 public:
  struct Demand {
    Traffic all;
    double ranked_mbps = 0;  // of one camera and those that are more important
    bool share_unknown = false;
    Duration burst{};  // of frames that a stalled encoder has just let go
  };

  void add(Span span, double mbps) { shortages_.push_back({span, mbps}); }
  // How long that camera's frames of `span` may need to cross, or nothing if the link need not carry them.
  std::optional<Duration> hold_up(Span span, const Demand& demand) const;
  bool too_small(Span span, double mbps) const;

 private:
  struct Shortage {
    Span span;
    double mbps = 0;
  };

  std::vector<Shortage> shortages_;
};

}  // namespace framealign::checking
