#include "media/timing/silence_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

constexpr Duration kSmall = 1500us;
constexpr Duration kLeastCreep = 500us;
constexpr Duration kLineSettlesWithin = 2500ms;
constexpr Duration kRough = 2ms;
constexpr Duration kDriftShowsWithin = 30s;  // over less, an encoder's own delay wanders by as much
constexpr double kUsualCrystals = 150e-6;

}  // namespace

void SilenceWatch::Stretch::add(const Stretch& more) {
  length += more.length;
  slip += more.slip;
}

void SilenceWatch::note_silence() {
  forgive_if_small();
  is_bridging_ = true;
  resumed_at_.reset();
}

SilenceWatch::Stretch SilenceWatch::since_last(const Point& point) const {
  const Point last = last_.value_or(point);
  return {point.stamp - last.stamp, (point.arrival - last.arrival) - (point.stamp - last.stamp)};
}

void SilenceWatch::follow(const Point& from, const Point& to, Duration error, double most_drift) {
  if (!is_bridging_ && unheard_.length == 0ns) roughness_ = error > kRough ? error / 2 : 0ns;
  const Stretch stretch = since_last(to);
  last_ = to;
  creep_.add(stretch);
  const Duration excess = creep_.slip - from_seconds(to_seconds(creep_.length) * most_drift);
  if (excess <= 0ns) creep_ = {};
  crept_ = excess > kLeastCreep + 2 * error ? creep_.slip : 0ns;
  if (creep_.length < kLineSettlesWithin) crept_ = std::min(crept_, kRough);
  const bool is_quicker_again = unheard_.length > 0ns && stretch.slip < -kSmall;
  (is_bridging_ || is_quicker_again ? unheard_ : heard_).add(stretch);
  // The first lines rest on few frames, so the latest that still has those frames overrules them.
  if (!began_) began_ = to.stamp;
  const Duration length = to.stamp - from.stamp;
  if (!is_bridging_ && from.stamp <= *began_) heard_ = {length, to.arrival - from.arrival - length};
  if (!resumed_at_) resumed_at_ = to.stamp;
  if (from.stamp <= *resumed_at_) return;
  is_bridging_ = false;
  forgive_if_small();
}

void SilenceWatch::forgive_if_small() {
  if (most_unheard_step() < kSmall) heard_.add(std::exchange(unheard_, {}));
}

// Until it has shown, the lesser of what was measured and what is usual, unless no crystal could be that far off.
double SilenceWatch::drift() const {
  const double measured = heard_.length > 0ns ? to_seconds(heard_.slip) / to_seconds(heard_.length) : 0;
  if (heard_.length > kDriftShowsWithin) return measured;
  for (const double usual : {0.0, kNtsc, -kNtsc}) {
    if (std::abs(measured - usual) < kUsualCrystals) return std::min(measured, usual);
  }
  return 0;
}

Duration SilenceWatch::beyond_drift(const Stretch& stretch) const {
  return stretch.slip - from_seconds(to_seconds(stretch.length) * drift());
}

Duration SilenceWatch::most_unheard_step() const {
  const double stretched = to_seconds(unheard_.length) / to_seconds(std::max(heard_.length, kDriftShowsWithin));
  return beyond_drift(unheard_) + from_seconds(to_seconds(roughness_) * stretched);
}

Duration SilenceWatch::unexplained(const Point& frame) const {
  return std::max(most_unheard_step() + (is_bridging_ ? beyond_drift(since_last(frame)) : 0ns), crept_);
}

}  // namespace framealign::media
