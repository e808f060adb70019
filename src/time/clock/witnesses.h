#pragma once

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
