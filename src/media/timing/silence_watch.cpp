#include "media/timing/silence_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framealign::media {
namespace {

constexpr Duration kSmall = 1500us;
constexpr Duration kDriftShowsWithin = 30s;  // over less, an encoder's own delay wanders by as much
constexpr double kUsualCrystals = 150e-6;
constexpr double kNtsc = 1000e-6;  // stamps may count 60 frames a second while 59.94 come, or the reverse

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

void SilenceWatch::follow(const Point& quickest, MachineTime fitted_from) {
  const Stretch stretch = since_last(quickest);
  last_ = quickest;
  const bool is_quicker_again = unheard_.length > 0ns && stretch.slip < -kSmall;
  (is_bridging_ || is_quicker_again ? unheard_ : heard_).add(stretch);
  if (!resumed_at_) resumed_at_ = quickest.stamp;
  if (fitted_from <= *resumed_at_) return;
  is_bridging_ = false;
  forgive_if_small();
}

void SilenceWatch::forgive_if_small() {
  if (beyond_drift(unheard_) < kSmall) heard_.add(std::exchange(unheard_, {}));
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

Duration SilenceWatch::unexplained(const Point& frame) const {
  return std::max(beyond_drift(unheard_) + (is_bridging_ ? beyond_drift(since_last(frame)) : 0ns), 0ns);
}

}  // namespace framealign::media
