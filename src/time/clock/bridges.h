#pragma once

#include <deque>
#include <optional>

#include "time/clock/fix.h"

namespace framealign::timing {

// Times the middle of a long silence by the line between the fixes on both sides of it. Like coasting, that rests on
// the rate staying within kRateWander. Unlike coasting, it has the later fix to test that by.
class Bridges {
 public:
  struct Pier {
    double time = 0;
    double offset = 0;
    double rate = 0;
    Cone error;  // of coasting from here
  };

  void add(const Pier& pier);  // whenever fresh evidence has fixed the offset
  void allow_for_handover(double jump, double rate_jump);
  void forget_last_pier();  // the clock has stepped since

  std::optional<Fix::Value> at(double moment) const;

 private:
  struct Bridge {
    Pier from;
    Pier to;
    double jumps = 0;  // of the handovers in between
    double rate_jumps = 0;

    bool holds() const;
  };

  std::optional<Pier> last_;
  double jumps_ = 0;  // since `last_`
  double rate_jumps_ = 0;
  std::deque<Bridge> bridges_;
};

}  // namespace framealign::timing
