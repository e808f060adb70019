#include "playout/barrier/live/live_eras.h"

#include <algorithm>
#include <utility>

#include "playout/output/timing.h"

namespace framealign {
namespace {

bool on_one_line(const ClockReading& earlier, const ClockReading& later) {
  // A clock that is too unsure to measure a jump does not announce one.
  const bool jumps = later.change.jumps || is_begun_afresh(later.era);
  return earlier.era == later.era || (!jumps && earlier.era == later.change.former_era);
}

// A far output's clock is unsure by half its round trip. Where its groups could then be past the age limit when due, it
// takes the time to be later, and so hands them over a little early.
ClockReading leaning_early(ClockReading now, Duration delay) {
  const Duration time_to_wake = (kMaxLiveAge - delay) / 3;
  const Duration excess = too_old_at(now) + time_to_wake - (now.estimate - delay);
  const Duration lead = std::clamp(excess, 0ns, std::min(now.bound, kPromisedMargin));
  now.estimate += lead;
  now.bound -= lead;
  return now;
}

ClockReading carried_on(const Now& last, MachineTime now) {
  ClockReading reading = last.cluster;
  reading.estimate += now - last.machine;
  return reading;
}

}  // namespace

std::optional<ClockReading> LiveEras::time_behind(MachineTime now) const {
  return parts_.rules.coming_era != 0 ? std::optional(carried_on(*last_, now)) : std::nullopt;
}

MachineTime LiveEras::next_era_due() const {
  if (!coming_ || !coming_->cluster.change.jumps) return MachineTime::max();
  const Duration wait = coming_->cluster.change.from + parts_.delay - coming_->cluster.estimate;
  return wait > 0ns ? coming_->machine + wait : MachineTime::max();
}

bool LiveEras::stays_behind(const ClockReading& present, Duration skip) const {
  // An era that nobody told of the old time may begin below it. By its clock, the old frames would leave too late.
  const bool announced = present.change.jumps;
  const ClusterTime from = present.change.from;
  if (announced && present.estimate - parts_.delay < from) return true;
  // An output that hears of a jump late goes past it on the old time, and may owe references there.
  const auto is_of_next_era = [&](ClusterTime instant) {
    return announced && instant + kInstantGrain >= from && instant == instant_in_era(instant, present.era);
  };
  return std::ranges::any_of(parts_.feeds.active(), [&](Feed* feed) {
    const auto release = feed->track.outlook().release;
    if (!release || is_of_next_era(*release)) return false;
    if (*release + skip > present.estimate + kMaxLiveAge) return false;  // it is not of the era that we are in
    return feed->track.state().progress.inside_bundle() || (announced && *release + skip < from + 2 * kHalfWindow);
  });
}

Now LiveEras::follow(const Now& by_clock) {
  const Now present{by_clock.machine, leaning_early(by_clock.cluster, parts_.delay)};
  // The time may jump again before we have made the first jump, whose era can hold references that we owe.
  if (coming_ && !on_one_line(coming_->cluster, present.cluster)) {
    const Now now = head_for({present.machine, carried_on(*coming_, present.machine)});
    if (coming_) return now;
  }
  return head_for(present);
}

// A machine that has not heard of the jump goes on in the old era. Its frames from after the jump must not leave ahead
// of the new era's first ones, and if some already have, those must not follow.
std::optional<Now> LiveEras::try_to_cross(const Now& present) {
  const ClockReading& next = present.cluster;
  const ClockReading behind = carried_on(*last_, present.machine);
  const Duration skip = next.estimate - behind.estimate;
  const Duration least_skip = skip - next.bound - behind.bound - 2 * kHalfWindow;
  TrueOrder& order = parts_.rules.order;
  if (next.change.jumps && order.end_eras_before(next.era, next.change.from - least_skip)) {
    for (Feed* feed : parts_.feeds.active()) feed->track.judge_again();
  }
  if (stays_behind(next, skip)) return Now{present.machine, behind, std::max(skip, 0ns)};
  order.end_eras_before(0, {});
  // The era that we leave may have begun below our last instant, which was truly due by now all the same.
  const ClusterTime released = std::min(parts_.rules.sealed, behind.estimate - parts_.delay + kUsualMargin);
  order.begin_era_at(next.era, released + least_skip);
  return std::nullopt;
}

Now LiveEras::head_for(const Now& present) {
  Now now = present;
  uint32_t coming_era = 0;
  if (last_ && !on_one_line(last_->cluster, present.cluster)) {
    if (const std::optional<Now> behind = try_to_cross(present)) {
      now = *behind;
      coming_era = present.cluster.era;
    }
  }
  last_ = now;
  coming_ = coming_era != 0 ? std::optional(present) : std::nullopt;

  ReleaseRules& rules = parts_.rules;
  rules.change = now.cluster.change;
  bool is_announced = std::exchange(rules.coming_era, coming_era) != coming_era;
  if (const EraChange& change = present.cluster.change; change.jumps) {
    is_announced |= std::exchange(rules.jumped_era, present.cluster.era) != present.cluster.era;
    is_announced |= std::exchange(rules.jumped_at, change.from) != change.from;
  }
  const bool is_entered = std::exchange(rules.era, now.cluster.era) != now.cluster.era;
  if (!is_announced && !is_entered) return now;
  for (Feed* feed : parts_.feeds.active()) {
    is_entered ? feed->track.enter_era(now.cluster.estimate - parts_.delay) : feed->track.judge_again();
  }
  return now;
}

}  // namespace framealign
