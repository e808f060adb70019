#pragma once

#include <deque>
#include <optional>

#include "clock/path.h"

// While queues hide the offset from round trips, a *witness* carries it: a reading that has differed from the offset by
// a constant, its *lead*, since a moment when the offset was known.
namespace framealign::timing {

struct Testimony {
  double time = 0;
  Span offset;
  Span rate;
};

// One direction whose delay has no jitter, and is taken not to creep while the other floor gives no sign that it does.
class QuietWitness {
 public:
  explicit QuietWitness(Direction direction) : direction_(direction) {}
  std::optional<Testimony> observe(const Second& second, const std::optional<Floors>& floors,
                                   const OffsetRange& measured);
  // How far its delay may have crept. Its testimony leaves this out, so that the estimate is not pulled aside.
  double doubt() const { return inherited_doubt_ + doubt_; }

 private:
  struct Check {
    Floors floors;
    double doubt = 0;
  };

  bool continues(Point reading, const Span& rate) const;
  void cross_check(const Floors& floors, double rate);

  Direction direction_;
  int64_t seconds_ = 0;
  double began_ = 0;
  Point last_;
  Span lead_;
  OffsetRange course_{0};  // of the reading, for its rate

  std::deque<Check> checks_;
  double reference_sum_ = 0;
  double reference_rate_ = 0;
  double doubt_ = 0;
  double inherited_doubt_ = 0;  // from earlier runs, whose error this run began with
};

// The point midway between two floors whose sum holds still. They are taken not to move in opposite directions at once.
class FloorWitness {
 public:
  enum class Change : uint8_t { none, stepped, wandered };

  // It begins with the first floors that are drawn wholly from after `not_before`.
  explicit FloorWitness(double not_before = 0) : not_before_(not_before) {}
  // After a change this witness cannot go on.
  Change change_in(const Floors& floors) const;
  std::optional<Testimony> observe(const Floors& floors, double now);
  // Two wandering floors can cancel by chance, but not for long.
  bool proven() const;

 private:
  double not_before_;
  std::optional<Floors> base_;
  OffsetRange midway_{0};
  double last_sum_ = 0;
  double least_sum_ = 0;
  double most_sum_ = 0;
};

}  // namespace framealign::timing
