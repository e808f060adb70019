#include "beat/schedule.h"

#include <algorithm>

#include "core/limits.h"

namespace framealign::beat {
namespace {

constexpr Duration kFirstNotice = 300ms;
constexpr Duration kShortNotice = 2s;  // outlasts an election, in case the view dies with its conductor
constexpr Duration kScanStep = 2s;
constexpr Duration kRoutineError = 150us;
constexpr Duration kRoutineInterval = 20s;
constexpr Duration kLeastTolerance = 400us;
constexpr Duration kMostTolerance = 1500us;
constexpr Duration kLeaderTolerance = 200us;
constexpr Duration kKeptBehind = 10min;
constexpr size_t kMaxSegments = 48;

// How much later than the fitted exposures a segment's ticks are, around `time`.
Duration error_of(const BeatSegment& segment, const Fit& fit, ClusterTime time) {
  const BeatSegment truth = fit.line.segment(fit.family);
  const int level = std::max(fit.slowest, 0);
  const ClusterTime exposure = time_at(truth, nearest_step(truth, time, level));
  return time_at(segment, nearest_step(segment, exposure, level)) - exposure;
}

Duration error_of(const Beat& beat, const Fit& fit, ClusterTime time) {
  return error_of(stretch_at(&beat, beat.family, time).segment, fit, time);
}

// The error that the fit can vouch for, after its own doubt.
Duration certain_error(const Beat& beat, const Fit& fit, ClusterTime time, double deviations) {
  const Duration doubt = from_seconds(deviations * fit.line.drift_error * to_seconds(time - fit.line.origin));
  return std::chrono::abs(error_of(beat, fit, time)) - doubt;
}

// How far off a tick may be, and still be chosen by every camera of the party.
Duration tolerance_of(const Fit& fit) {
  const Duration by_window = kHalfWindow - kSharingReach - 2 * fit.widest_bound;
  const Duration by_neighbours = spacing_at(fit.family, std::max(fit.fastest, 0)) * 3 / 10;
  return std::clamp(std::min(by_window, by_neighbours), kLeastTolerance, kMostTolerance);
}

// Replaces whatever was planned from about `from` on with `line`.
void write(Beat& beat, const Fit& fit, const Line& line, ClusterTime from) {
  const BeatSegment old = stretch_at(&beat, beat.family, from).segment;
  BeatSegment next = line.segment(fit.family);
  next.settled = fit.settled;
  // The change falls between ticks, those of 240 fps too, so that no exposure sees a tick of each segment.
  next.start = time_at(old, nearest_step(old, from, 0) + 3 * steps_at(3));
  // Of the equivalent origins, the one that keeps slower cameras' ticks where they were.
  constexpr int kKeptLevel = -4;
  const ClusterTime old_tick = time_at(old, nearest_step(old, from, kKeptLevel));
  next.origin = time_at(next, nearest_step(next, old_tick, fit.slowest));

  std::erase_if(beat.segments,
                [&](const BeatSegment& planned) { return planned.start > next.start - kShortNotice / 8; });
  if (beat.segments.empty()) beat.since = std::min(next.start, beat.since);
  beat.segments.push_back(next);
}

// Copies the leader's plan from `from` on.
void follow(Beat& beat, const Fit& fit, const Leader& leader, ClusterTime from) {
  while (from != ClusterTime::max()) {
    const Stretch stretch = stretch_at(&leader.beat, leader.beat.family, from);
    const BeatSegment truth = fit.line.segment(fit.family);
    const ClusterTime exposure = time_at(truth, nearest_step(truth, from, fit.slowest));
    write(beat, fit,
          {.origin = exposure + error_of(stretch.segment, leader.fit, exposure),
           .drift = drift_of(stretch.segment, leader.beat.family)},
          from);
    from = stretch.until;
  }
}

// The first time from which a beat must change, if it must.
std::optional<ClusterTime> when_intolerable(const Beat& beat, const Fit& fit, ClusterTime now) {
  const Duration tolerance = tolerance_of(fit);
  for (ClusterTime time = now + kShortNotice; time < now + kFullNotice; time += kScanStep) {
    if (certain_error(beat, fit, time + kScanStep, 2) > tolerance) return time;
  }
  const ClusterTime horizon = now + kFullNotice;
  const bool rested = horizon - beat.segments.back().start >= kRoutineInterval;
  if (rested && certain_error(beat, fit, horizon + kRoutineInterval, 1) > kRoutineError) return horizon;
  return std::nullopt;
}

std::optional<ClusterTime> when_apart(const Beat& beat, const Fit& fit, const Leader& leader, ClusterTime now) {
  const auto apart_at = [&](ClusterTime time) {
    return std::chrono::abs(error_of(beat, fit, time) - error_of(leader.beat, leader.fit, time)) > kLeaderTolerance;
  };
  if (apart_at(now + kShortNotice + kScanStep / 4)) return now + kShortNotice;
  for (const BeatSegment& planned : leader.beat.segments) {
    const auto matches = [&](const BeatSegment& own) { return std::chrono::abs(own.start - planned.start) < 50ms; };
    if (planned.start > now + kShortNotice / 2 && std::ranges::none_of(beat.segments, matches)) return planned.start;
  }
  return std::nullopt;
}

// Drops segments that no waiting frame can need.
void trim(Beat& beat, ClusterTime now) {
  auto& segments = beat.segments;
  while (segments.size() > 1 && (segments[1].start < now - kKeptBehind || segments.size() > kMaxSegments)) {
    segments.erase(segments.begin());
  }
}

}  // namespace

void revise_beat(Beat& beat, const Fit& fit, const Leader* leader, ClusterTime now) {
  std::optional<ClusterTime> from;
  if (beat.segments.empty() || (fit.settled && !beat.segments.back().settled)) {
    from = now + kFirstNotice;
  } else if (fit.settled) {
    from = leader != nullptr ? when_apart(beat, fit, *leader, now) : when_intolerable(beat, fit, now);
  }
  if (!from) return;
  if (beat.segments.empty()) beat.since = ClusterTime::max();
  leader != nullptr ? follow(beat, fit, *leader, *from) : write(beat, fit, fit.line, *from);
  trim(beat, now);
}

}  // namespace framealign::beat
