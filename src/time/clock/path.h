#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "time/clock/offset_range.h"

namespace framealign::timing {

// One round trip: for each direction, when it was at this machine, and its receive stamp minus its send stamp.
struct Sample {
  std::array<Point, 2> leg;
  double node_bound = 0;  // the answering node's own

  double round_trip() const { return leg[up].value + leg[down].value; }
};

// What the estimator knew as a second ended.
struct Known {
  double time = 0;
  Span offset;
  double best_rate = 0;
};

// What one second of probes to one node showed.
struct Second {
  std::array<Point, 2> lowest;     // each direction's least delayed leg
  std::array<double, 2> spread{};  // a third of the direction's legs were delayed by at most this much more
  double round_trip = 0;           // a third of the round trips took at most this
  double least_round_trip = 0;
  double node_bound = 0;
  Known known;

  bool quiet(Direction direction) const { return spread[direction] < 200 * kUs; }
};

// The level that each direction's legs never go under, which is its least delay plus its signed offset.
struct Floors {
  double time = 0;
  double earliest = 0;  // of the seconds that they are drawn from
  std::array<double, 2> level{};
  double blur = 0;  // how far above its true floor a level may be, since few legs come near that
  double node_bound = 0;
  Span offset;  // as far as it was known at `time`

  // No clock can change this; only the path can.
  double sum() const { return level[up] + level[down]; }
};

// The recent past of the path to the node that is being probed.
class Path {
 public:
  void add(const Sample& sample) { samples_.push_back(sample); }
  // Returns the second that ends now, or null if it had no answer.
  const Second* end_second(const Known& known);
  void allow_for_jump(double jump);

  // The floors as they were some seconds ago, once there are enough seconds on both sides of that moment.
  std::optional<Floors> floors() const;
  // Whether one floor has just risen by as much as the other fell, which is how a clock's step looks through queues.
  bool shows_clock_step(double rate) const;

 private:
  std::vector<Sample> samples_;
  std::deque<Second> seconds_;
};

// A clock's step can be this old by the time that `shows_clock_step` sees it.
inline constexpr double kStepDetectionSeconds = 6;

}  // namespace framealign::timing
