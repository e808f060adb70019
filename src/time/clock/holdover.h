#pragma once

#include <deque>
#include <optional>

#include "time/clock/fix.h"

namespace framealign::timing {

// The line through the offset's recent fixes, to coast along until the next.
class Holdover {
 public:
  // Moves the line into a range that fresh evidence has just narrowed from both sides.
  void anchor(const OffsetRange& range);
  void allow_for_handover(double jump, double rate_jump);
  // The line stays as the best guess, but vouches for nothing until it is anchored again.
  void distrust();

  bool started() const { return started_; }
  double anchored_at() const { return anchor_.time; }
  double rate() const { return rate_; }
  double offset_at(double time) const { return anchor_.value + rate_ * (time - anchor_.time); }
  Cone error_at(double time) const { return {error_.error + error_.growth * (time - anchor_.time), error_.growth}; }
  // The part of `offset` that coasting allows, or all of it if they disagree.
  Span within_reach(const Span& offset, double time) const;

 private:
  struct Earlier {
    Point anchor;
    double half_width = 0;
  };

  struct Rate {
    double value = 0;
    double error = 0;
  };

  Rate measure_rate(const OffsetRange& range);

  bool started_ = false;
  Point anchor_;
  double rate_ = 0;
  Cone error_;
  std::deque<Earlier> earlier_;
  double settled_at_ = 0;          // until then, a tighter anchor replaces the first of `earlier_`
  std::optional<Rate> inherited_;  // from before a handover, until a better one has been measured
};

}  // namespace framealign::timing
