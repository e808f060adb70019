#include "time/clock/path.h"

#include <limits>

namespace framealign::timing {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr size_t kLeastLegs = 3;
constexpr size_t kFewLegs = 10;

constexpr double kWindowSeconds = 18.5;
constexpr size_t kLeastSecondsEachSide = 4;
constexpr double kSharpScatter = 0.04;  // of the spread: twice what a hundred legs over a sharp floor usually show

constexpr size_t kSecondsAfterStep = 3;
constexpr size_t kSecondsBeforeStep = 8;
constexpr double kLeastStep = 2 * kMs;

double without_drift(Direction direction, Point leg, double rate, double now) {
  return leg.value + sign_of(direction) * rate * (now - leg.time);
}

// Among a few values a third can be close together by chance, so it takes half of those.
double lowest_third(std::vector<double>& values) {
  if (values.size() < kLeastLegs) return kInfinity;
  const size_t rank = std::max({kLeastLegs, std::min(values.size(), kFewLegs) / 2, values.size() / 3});
  const auto ranked = values.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::nth_element(values.begin(), ranked, values.end());
  return *ranked;
}

Second summarise(const std::vector<Sample>& samples, const Known& known) {
  Second second{.known = known};
  std::vector<double> values(samples.size());
  for (const Direction direction : kDirections) {
    std::ranges::transform(samples, values.begin(), [&](const Sample& sample) {
      return without_drift(direction, sample.leg[direction], known.best_rate, known.time);
    });
    const auto lowest = std::ranges::min_element(values);
    const double lowest_value = *lowest;
    second.lowest[direction] = samples[static_cast<size_t>(lowest - values.begin())].leg[direction];
    second.spread[direction] = lowest_third(values) - lowest_value;
  }
  std::ranges::transform(samples, values.begin(), &Sample::round_trip);
  second.least_round_trip = std::ranges::min(values);
  second.round_trip = lowest_third(values);
  second.node_bound = std::ranges::max(samples, {}, &Sample::node_bound).node_bound;
  return second;
}

// The height of the legs' lower convex hull at `time`. It needs no rate, and so survives a change of rate.
double hull_at(const std::deque<Second>& seconds, Direction direction, double time) {
  double lowest = kInfinity;
  for (const Second& early : seconds) {
    const Point left = early.lowest[direction];
    if (left.time > time) continue;
    for (const Second& late : seconds) {
      const Point right = late.lowest[direction];
      if (right.time <= time) continue;
      lowest = std::min(lowest, std::lerp(left.value, right.value, (time - left.time) / (right.time - left.time)));
    }
  }
  return lowest;
}

// How much more the seconds' lowest legs scatter than a sharp floor explains. Neither a rate nor one step shows in
// this.
double blur_of(const std::deque<Second>& seconds, Direction direction) {
  const Known& known = seconds.back().known;
  const auto lowest = [&](size_t index) {
    return without_drift(direction, seconds[index].lowest[direction], known.best_rate, known.time);
  };
  std::vector<double> scatter;
  for (size_t index = 1; index + 1 < seconds.size(); ++index) {
    const double off_line = std::abs(lowest(index) - (lowest(index - 1) + lowest(index + 1)) / 2);
    scatter.push_back(std::max(0.0, off_line - seconds[index].spread[direction] * kSharpScatter));
  }
  const auto median = scatter.begin() + std::ssize(scatter) / 2;
  std::ranges::nth_element(scatter, median);
  return *median;
}

}  // namespace

const Second* Path::end_second(const Known& known) {
  const bool answered = !samples_.empty();
  if (answered) seconds_.push_back(summarise(samples_, known));
  samples_.clear();
  while (!seconds_.empty() && seconds_.front().known.time < known.time - kWindowSeconds) seconds_.pop_front();
  return answered ? &seconds_.back() : nullptr;
}

void Path::allow_for_jump(double jump) {
  for (Second& second : seconds_) second.node_bound += jump;
}

std::optional<Floors> Path::floors() const {
  if (seconds_.size() < 2 * kLeastSecondsEachSide) return {};
  const Second& middle = seconds_[(seconds_.size() - 1) / 2];
  Floors floors{.time = middle.known.time, .earliest = seconds_.front().known.time, .offset = middle.known.offset};
  for (const Direction direction : kDirections)
    floors.level[direction] = hull_at(seconds_, direction, middle.known.time);
  floors.node_bound = std::ranges::max(seconds_, {}, &Second::node_bound).node_bound;
  if (!std::isfinite(floors.sum())) return {};
  floors.blur = std::max(blur_of(seconds_, up), blur_of(seconds_, down));
  return floors;
}

bool Path::shows_clock_step(double rate) const {
  // The second between the two stretches may hold the step itself.
  const size_t count = seconds_.size();
  if (count < kSecondsBeforeStep + 1 + kSecondsAfterStep) return false;
  const size_t between = count - kSecondsAfterStep - 1;
  const Second& newest = seconds_.back();
  const auto lowest_of = [&](Direction direction, size_t first, size_t end) {
    double lowest = kInfinity;
    for (size_t index = first; index < end; ++index) {
      lowest = std::min(lowest, without_drift(direction, seconds_[index].lowest[direction], rate, newest.known.time));
    }
    return lowest;
  };
  const auto rise_of = [&](Direction direction) {
    return lowest_of(direction, between + 1, count) - lowest_of(direction, between - kSecondsBeforeStep, between);
  };
  const double up_rise = rise_of(up);
  const double down_rise = rise_of(down);
  const Second& before = seconds_[between - 1];
  const bool queue_changed_sides = before.quiet(up) != newest.quiet(up) && before.quiet(down) != newest.quiet(down);
  // A node that corrects its own time, or a move to another node, looks just the same.
  const auto widest_node_bound = [&](size_t first, size_t end) {
    double widest = 0;
    for (size_t index = first; index < end; ++index) widest = std::max(widest, seconds_[index].node_bound);
    return widest;
  };
  const double least_step = std::max(
      kLeastStep, widest_node_bound(between - kSecondsBeforeStep, between) + widest_node_bound(between + 1, count));
  return std::min(up_rise, down_rise) < -least_step && std::max(up_rise, down_rise) > least_step &&
         std::abs(up_rise + down_rise) < kLeastStep && !queue_changed_sides;
}

}  // namespace framealign::timing
