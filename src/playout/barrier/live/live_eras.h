#pragma once

#include <optional>

#include "playout/barrier/live/schedule_parts.h"

namespace framealign {

// Takes a live output from one era to the next, by one rule: it stays in its era until the next one's first instant is
// due, and it has released what it holds from before that or owes as a reference.
class LiveEras {
 public:
  explicit LiveEras(const ScheduleParts& parts) : parts_(parts) {}

  // The time to seal by. It also sets which eras the rules admit.
  Now follow(const Now& by_clock);
  std::optional<ClockReading> time_behind(MachineTime now) const;
  // When the next era's first instant falls due, if that is still to come.
  MachineTime next_era_due() const;

 private:
  Now head_for(const Now& present);
  std::optional<Now> try_to_cross(const Now& present);  // the old time, if it stays on that
  bool stays_behind(const ClockReading& present, Duration skip) const;

  ScheduleParts parts_;
  std::optional<Now> last_;
  std::optional<Now> coming_;  // the last reading of the era that it is about to enter
};

}  // namespace framealign
