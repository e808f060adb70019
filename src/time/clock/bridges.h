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

  // The start of a silence that has just ended, and had handovers. A node may know that they moved the time by less
  // than they announced.
  std::optional<Pier> in_question(double now) const;
  // From that start until `asked`, the time kept to a straight band of this width.
  void note_bend(double asked, double bend);

  std::optional<Fix::Value> at(double moment) const;

 private:
  struct Bridge {
    Pier from;
    Pier to;
    double jumps = 0;  // of the handovers in between
    double rate_jumps = 0;
    std::optional<double> bend;

    double bound_at(double moment) const;
  };

  std::optional<Pier> last_;
  double jumps_ = 0;  // since `last_`
  double rate_jumps_ = 0;
  std::deque<Bridge> bridges_;
};

}  // namespace framealign::timing
