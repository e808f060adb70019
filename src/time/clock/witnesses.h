#pragma once

#include <deque>
#include <optional>

#include "time/clock/path.h"

// While queues hide the offset from round trips, a *witness* carries it: a reading that has differed from the offset by
// a constant, its *lead*, since a moment when the offset was known.
namespace framealign::timing {

struct Testimony {
  double time = 0;
  Span offset;
  Span rate;
};

// How far a reading has strayed from the course that the clock was on, unless the floors vouch that the clock turned.
class Straying {
 public:
  Straying(Point reading, const Known& known)
      : start_(reading), rate_(known.best_rate), rate_bound_(known.best_rate_bound) {}

  // Starts again from this reading, on the same course.
  void restart(Point reading) { *this = Straying(reading, {.best_rate = rate_, .best_rate_bound = rate_bound_}); }

  void note_reading(Point reading);
  void note_floors(const Floors& floors);
  double rate() const { return rate_; }
  double doubt() const;

 private:
  Point start_;
  double rate_;
  double rate_bound_;
  double beyond_wander_ = 0;
  double before_floors_ = 0;
  std::optional<Span> sums_;
};

// One direction whose delay has no jitter. It is taken not to creep only while the other floor gives no sign that it
// does, and either holds still or the clock keeps its old course.
class QuietWitness {
 public:
  explicit QuietWitness(Direction direction) : direction_(direction) {}
  std::optional<Testimony> observe(const Second& second, const std::optional<Floors>& floors, const Span& measured);
  // How far its delay may have crept. Its testimony leaves this out, so that the estimate is not pulled aside.
  double doubt() const;
  // On a busy network short runs come and go, with small steps in their delay that pass for the clock's.
  bool seasoned() const;

 private:
  struct Check {
    Floors floors;
    double doubt = 0;
  };

  bool continues(Point reading, const Span& rate) const;
  void begin_run(Point reading, const Second& second);
  static Span lead_given(const Span& offset, Point reading, const Second& second);
  void settle_doubt(const Span& measured_lead, const Known& known);
  void cross_check(const Floors& floors);

  Direction direction_;
  int64_t seconds_ = 0;
  double began_ = 0;
  Point last_;
  Span lead_;
  OffsetRange course_{0};  // of the reading, for its rate

  std::deque<Check> checks_;
  double reference_sum_ = 0;
  std::optional<Straying> straying_;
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
