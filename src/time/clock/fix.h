#pragma once

#include <cmath>
#include <deque>
#include <limits>

#include "time/clock/offset_range.h"
#include "time/clock/timebase.h"

namespace framealign::timing {

// With the handover allowance and an anchor's error, a wider bound would fit no window on the finest grid of instants.
inline constexpr double kWidestBound = 2.4 * kMs;

// A clock that round trips alone hold this close is *loosely* certified. Its frames still fit a window, and a genlocked
// one nearly always fits its tick, since each side of the range is just one direction's delay.
inline constexpr double kWidestLooseBound = 3.4 * kMs;

// While nothing can be measured, the rate is assumed to stay this close to the last minute's.
inline constexpr double kRateWander = 5 * kPpm;

// An error that grows with the distance from the moment at which it was stated.
struct Cone {
  double error = std::numeric_limits<double>::infinity();
  double growth = 0;
};

// The estimator's whole answer at one moment, from which nearby moments follow.
struct Fix {
  struct Value {
    double offset = 0;
    double bound = 0;
    double steady_bound = 0;  // if the rate has held steady; at most `bound`
    bool certified = false;
    bool loose = false;
    Span limits;                        // how far from `offset` round trips alone leave the truth
    std::optional<Span> steady_limits;  // and coasting does, if the rate has held steady

    bool tight() const { return certified && !loose; }
  };

  double time = 0;
  double offset = 0;
  double rate = 0;
  double off_centre = 0;  // `offset` minus the middle of the measured range
  double off_course = 0;  // `offset` minus the coasting line
  Cone measured;          // from round trips alone
  Cone witnessed;         // with the witnesses too
  Cone coasting;          // if the rate holds steady
  Span if_slewed;         // how far from `offset` the truth is at most, if a clock has been slewed
  double silent_until = -std::numeric_limits<double>::infinity();  // coasting needs no other support before this
  bool withdrawn = false;
  bool may_be_loose = false;

  Value at(double moment) const;
  double witnessed_bound_at(double moment) const;
  double steady_rate_bound() const;
};

// Fixes of the last kLongestHindsight, so that a frame is timed with what was learned after its capture.
class FixHistory {
 public:
  explicit FixHistory(const Fix& first) : current_(first) {}

  void update(const Fix& fix);
  // The clock stepped at some moment since `time`, so no fix may vouch across that stretch.
  void withdraw_since(double time, double now);

  const Fix& current() const { return current_; }
  Fix::Value at(double moment) const;

 private:
  Fix current_;
  std::deque<Fix> past_;
};

}  // namespace framealign::timing
