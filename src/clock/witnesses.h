#pragma once

#include <deque>
#include <optional>

#include "clock/path.h"

// While queues hide the offset from round trips, a *witness* carries it: something measurable that has differed from
// the offset by a constant since a moment when the offset was known.
namespace framealign::timing {

struct Testimony {
  double time = 0;
  Span offset;
};

// One direction whose delay has no jitter, and is taken not to creep while the other floor gives no sign that it does.
class QuietWitness {
 public:
  explicit QuietWitness(Direction direction) : direction_(direction) {}
  std::optional<Testimony> observe(const Second& second, const std::optional<Floors>& floors, const Span& rate);
  // How far its delay may have crept. Its testimony includes this.
  double doubt() const { return doubt_; }

 private:
  bool continues(Point reading, const Span& rate) const;
  void cross_check(const Floors& floors, double rate);

  Direction direction_;
  int seconds_ = 0;
  Point last_;
  Span lead_;  // the offset minus the reading

  std::deque<Floors> recent_floors_;
  double reference_sum_ = 0;
  double reference_rate_ = 0;
  double doubt_ = 0;
};

// The point midway between two floors whose sum holds still. They are taken not to move in opposite directions at once.
class FloorWitness {
 public:
  std::optional<Testimony> observe(const std::optional<Floors>& floors);
  // Two wandering floors can cancel by chance, but not for long.
  bool proven() const;

 private:
  std::optional<Floors> base_;
  double newest_ = 0;
  double least_sum_ = 0;
  double most_sum_ = 0;
};

}  // namespace framealign::timing
