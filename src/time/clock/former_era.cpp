#include "time/clock/former_era.h"

#include <algorithm>

namespace framealign::timing {
namespace {

// A line that ignores the answers that do come must not coast for as long as one that gets none.
constexpr Duration kLongestStandIn = 8s;

}  // namespace

ClockReading reading_of(const Estimate& estimate, uint32_t era, Duration allowance) {
  invariant(estimate.bound >= 0ns && (!estimate.certified || estimate.bound <= from_seconds(kWidestLooseBound)));
  // The room that is kept for a change of rate counts toward an allowance that is larger than usual.
  const Duration bound = std::max(estimate.bound + kHandoverAllowance, estimate.steady_bound + allowance);
  const auto spare = [&](Duration limit) {
    return std::max(bound - limit - std::max(allowance, kHandoverAllowance), 0ns);
  };
  return {.estimate = estimate.time,
          .bound = bound,
          .era = era,
          .certified = estimate.certified,
          .spare_before = spare(estimate.most_before),
          .spare_after = spare(estimate.most_after),
          .extra_allowance = bound - estimate.bound - kHandoverAllowance,
          .steady_spare_before = spare(estimate.steady_before),
          .steady_spare_after = spare(estimate.steady_after)};
}

ClockReading FormerLine::sharpen(const ClockReading& later, Duration later_allowance, MachineTime time) const {
  if (time > in_touch_until + kLongestStandIn) return later;
  const bool in_touch = time > in_touch_from && time <= in_touch_until;
  Duration added = in_touch ? allowance : std::max(allowance, out_of_touch_allowance);
  if (branch) {
    added = later_allowance + branch->jump + from_seconds(branch->rate_jump * std::abs(to_seconds(time - branch->at)));
  }
  ClockReading own = reading_of(estimator.at(time), later.era, added);
  // The allowance only estimates the jump, and the new conductor's answers can show that it was more.
  if (!own.certified || later.estimate < own.earliest() || later.estimate > own.latest()) return later;
  if (!later.certified) return own;
  // It may not overrule answers that would show a slew.
  const ClockReading unslewed = own;
  const Duration slew = from_seconds(kSlew * std::max(to_seconds(time - (in_touch_until - kOutOfTouchAfter)), 0.0));
  for (Duration* span : {&own.bound, &own.steady_spare_before, &own.steady_spare_after}) *span += slew;
  // Any two certified intervals meet, so all of them share a point, and it lies in both of these.
  ClockReading both = in_touch && unslewed.narrowed().bound < later.narrowed().bound ? own : later;
  both.spare_before += std::max(own.earliest(), later.earliest()) - both.earliest();
  both.spare_after += both.latest() - std::min(own.latest(), later.latest());
  both.steady_spare_before = std::max(both.steady_spare_before, unslewed.earliest() - (both.estimate - both.bound));
  both.steady_spare_after = std::max(both.steady_spare_after, both.estimate + both.bound - unslewed.latest());
  return both;
}

ClockReading FormerEra::at(MachineTime time) const {
  const Duration added = time > out_of_touch_until ? allowance : std::max(allowance, out_of_touch_allowance);
  const ClockReading reading = reading_of(estimator.at(time), change.former_era, added);
  return earlier ? earlier->amend(reading, time) : reading;
}

ClockReading FormerEra::amend(ClockReading later, MachineTime time) const {
  invariant(change.former_era < later.era);
  later.change = change;
  if (change.jumps || time > ends + kNearBranch) return later;
  const ClockReading former = at(time);
  if (time < ends - kNearBranch) return former;
  const ClusterTime earliest = std::min(former.earliest(), later.earliest());
  const ClusterTime latest = std::max(former.latest(), later.latest());
  const Duration bound = (latest - earliest + 1ns) / 2;
  ClockReading both{earliest + bound, bound, later.era, former.certified && later.certified, change};
  both.steady_spare_before = std::min(former.if_steady().earliest(), later.if_steady().earliest()) - earliest;
  both.steady_spare_after = latest - std::max(former.if_steady().latest(), later.if_steady().latest());
  return both;
}

}  // namespace framealign::timing
