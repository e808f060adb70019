#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/core/time.h"
#include "time/clock/path.h"

namespace framealign::timing {

inline constexpr double kIdleSlack = 100 * kUs;

// What a declared asymmetry says that each direction takes at least.
double least_delay_of(double idle_round_trip, std::optional<Duration> declared_asymmetry);

// What a round trip takes when it meets no queue. With a declared asymmetry, that gives each direction's least delay.
//
// Jitter only adds to a delay, so the least round trips close in on it, and their spacing shows how far they may still
// be from it. A queue that never empties cannot be seen that way, so a path must first look like one that has none.
class IdleRoundTrip {
 public:
  IdleRoundTrip() = default;
  explicit IdleRoundTrip(std::optional<Duration> declared) : declared_(declared) {}
  IdleRoundTrip unlearned() const { return IdleRoundTrip(declared_); }

  // Of any node. The nearest one's is the safest guess for all.
  void add(double round_trip);
  // Returns whether the second showed a queue that puts off the answer.
  bool end_second(const Second& second);

  // Errs short. Unless it was declared, empty until the path has looked idle for a few seconds.
  std::optional<double> value() const;
  // A declaration that round trips have disproved, such as another site's, counts for nothing.
  bool is_declared() const;

 private:
  std::optional<Duration> declared_;
  std::vector<double> least_;        // in order
  std::deque<double> idle_seconds_;  // the least round trip of each of the latest seconds that looked idle
  std::optional<double> doubt_;      // how far under the least round trip it may be
};

}  // namespace framealign::timing
