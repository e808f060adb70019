#include "testbed/scenario/clock_model.h"

#include <cmath>

namespace framealign {
namespace {

constexpr double kPpm = 1e-6;

double nanoseconds(Duration span) { return static_cast<double>(span.count()); }

// The integral, in periods, of a wave of amplitude 1 made of two parabolas. It is within 6% of a sine, costs a few
// multiplications, and is the same with every maths library.
double wave_integral(double periods) {
  const double place = std::abs((2 * (periods - static_cast<double>(static_cast<int64_t>(periods)))) - 1);
  return place * place * (1 - (place * (2.0 / 3)));
}

}  // namespace

MachineTime ClockModel::machine_time(TrueTime time) const {
  const double elapsed = nanoseconds(time - origin_);
  const double period = nanoseconds(plan_.wander_period);
  double error = plan_.drift_ppm * elapsed;
  error += plan_.wander_ppm * period * wave_integral(std::abs((elapsed / period) + plan_.wander_phase));
  for (const DriftChange& change : changes_) {
    const double since = nanoseconds(time - change.from);
    const double over = nanoseconds(change.over);
    if (since > 0) error += change.ppm * (since < over ? since * since / (2 * over) : since - (over / 2));
  }
  return MachineTime(plan_.offset + (time - origin_) + Duration(static_cast<int64_t>(error * kPpm)));
}

TrueTime ClockModel::true_time(MachineTime time) const {
  const double slope = 1 / (1 + (plan_.drift_ppm * kPpm));
  TrueTime guess = origin_;
  Duration miss = time.time_since_epoch() - plan_.offset;
  do {
    guess += Duration(static_cast<int64_t>(nanoseconds(miss) * slope));
    miss = time - machine_time(guess);
  } while (std::chrono::abs(miss) > 2ns);
  guess += miss;
  while (machine_time(guess) < time) guess += 1ns;
  while (machine_time(guess - 1ns) >= time) guess -= 1ns;
  return guess;
}

WallTime ClockModel::wall_time(TrueTime time) const {
  WallTime wall(machine_time(time).time_since_epoch() - plan_.offset + plan_.wall_offset);
  for (const WallStep& step : steps_) {
    if (time >= step.at) wall += step.by;
  }
  return wall;
}

void ClockModel::change_drift(TrueTime from, Duration over, double ppm) { changes_.push_back({from, over, ppm}); }

void ClockModel::step_wall(TrueTime at, Duration by) { steps_.push_back({at, by}); }

}  // namespace framealign
