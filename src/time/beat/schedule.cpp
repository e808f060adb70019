#include "time/beat/schedule.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/core/limits.h"
#include "time/beat/instants.h"
#include "time/clock/timebase.h"

namespace framealign::beat {
namespace {

constexpr Duration kFirstNotice = 300ms;
constexpr Duration kShortNotice = 2s;  // outlasts an election, in case the view dies with its conductor
constexpr Duration kOldestWaitingFrame = 2 * kFirstBeatWithin;  // an encoder may have held it for as long again
constexpr Duration kScanStep = 2s;
constexpr Duration kGlideTime = 1s;
constexpr Duration kSameMoment = 100ms;
constexpr Duration kRoutineError = 150us;
constexpr Duration kRoutineInterval = 20s;
constexpr Duration kLeastTolerance = 600us;
constexpr Duration kMostTolerance = 2ms;
constexpr Duration kPaddingInBounds = 500us;         // no clock errs by its whole bound, which includes an allowance
constexpr Duration kDriftBetweenConductors = 500us;  // 30 ppm, until the next but one has corrected the beat
constexpr Duration kFitLag = 300us;
constexpr Duration kLeaderTolerance = 250us;
// With more, a tick of 50 fps would reach those of 60 fps that are other exposures.
constexpr Duration kDoubtLeftBehind = 1ms;
constexpr Duration kTightestRoom = 100us;  // none at all would mark a beat that may be chance
constexpr double kSureDeviations = 3;
constexpr Duration kKeptBehind = kLongestBridge + 1min;  // for the frames of a cut, which are stamped again
constexpr int kQuarterLevel = 2;
constexpr size_t kMaxSegments = 64;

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

Duration doubt_at(const Fit& fit, ClusterTime time) {
  return from_seconds(kSureDeviations * fit.line.drift_error * to_seconds(time - fit.line.origin));
}

// How far off a tick may be, and still be chosen by every camera of the party. A third of that is kept in reserve, to
// hold a correction back while some camera's agent cannot be told.
Duration tolerance_of(const Fit& fit) {
  const Duration furthest_reach = 2 * fit.widest_bound - kPaddingInBounds;
  Duration by_window = kHalfWindow - kLeastRoom - kFitLag - furthest_reach;
  // A correction would surely part us from an agent that cannot be told, so the room that was measured counts then.
  if (fit.someone_missing) by_window = std::max(by_window, fit.spare_in_house - kFitLag);
  const Duration by_neighbours = spacing_at(fit.family, std::max(fit.fastest_in_house, 0)) * 2 / 5 - kFitLag;
  const Duration most = std::clamp(std::min(by_window, by_neighbours), kLeastTolerance, kMostTolerance);
  return fit.someone_missing ? most : most * 2 / 3;
}

// The last moment before `is_wrong` first holds, between the shortest notice and the full one.
template <class Predicate>
std::optional<ClusterTime> last_good_moment(ClusterTime now, Predicate is_wrong) {
  for (ClusterTime time = now + kShortNotice; time < now + kFullNotice; time += kScanStep) {
    if (is_wrong(time + kScanStep)) return time;
  }
  return std::nullopt;
}

bool is_due_for_routine(const Beat& beat, ClusterTime now) {
  return now + kFullNotice - beat.segments.back().start >= kRoutineInterval;
}

// A change falls between ticks, those of 240 fps too, so that no exposure sees both sides of it. It stays in the
// period that holds `near`, or an exposure could lie between the changes of two families that are meant to go together.
ClusterTime between_ticks(const Beat& beat, ClusterTime near) {
  const BeatSegment segment = stretch_at(&beat, beat.family, near).segment;
  return time_at(segment, round_down(step_at(segment, near), 0) + 3 * steps_at(3));
}

// Replaces whatever was planned from about `from` on with `line`.
void write(Beat& beat, const Fit& fit, const Line& line, ClusterTime from) {
  const BeatSegment old = stretch_at(&beat, beat.family, from).segment;
  BeatSegment next = line.segment(fit.family);
  next.settled = fit.settled;
  next.start = between_ticks(beat, from);
  // Of the equivalent origins, the one that keeps slower cameras' ticks where they were.
  constexpr int kKeptLevel = -4;
  const ClusterTime old_tick = time_at(old, nearest_step(old, from, kKeptLevel));
  next.origin = time_at(next, nearest_step(next, old_tick, fit.slowest));

  std::erase_if(beat.segments, [&](const BeatSegment& planned) { return planned.start > next.start - kSameMoment; });
  beat.segments.push_back(next);
}

// A line that is `error` later than the fitted exposures at `time`.
Line line_at(const Fit& fit, ClusterTime time, Duration error, double drift) {
  const BeatSegment truth = fit.line.segment(fit.family);
  return {.origin = time_at(truth, nearest_step(truth, time, fit.slowest)) + error, .drift = drift};
}

// Takes a beat from where it is to `error` later than the fit, and returns when it arrives. A step would crowd five
// groups into one period, and part two families whose segments change a few milliseconds apart.
ClusterTime glide(Beat& beat, const Fit& fit, ClusterTime from, Duration error, double drift) {
  const BeatSegment old = stretch_at(&beat, beat.family, from).segment;
  // Whole quarters of a period are jumped, or ticks of a faster camera, which leaves the usual instants where they
  // were. Gliding that far would take the party past the points where its cameras choose different quarters.
  const Duration tick = spacing_at(fit.family, std::max(fit.fastest, kQuarterLevel));
  const Duration present = from_seconds(std::remainder(to_seconds(error_of(old, fit, from)), to_seconds(tick)));
  if (!old.settled || std::chrono::abs(error - present) <= kRoutineError) return from;
  write(beat, fit, line_at(fit, from, present, drift + to_seconds(error - present) / to_seconds(kGlideTime)), from);
  return from + kGlideTime;
}

void lead(Beat& beat, const Fit& fit, ClusterTime from) {
  write(beat, fit, fit.line, glide(beat, fit, from, 0ns, fit.line.drift));
}

// Copies the leader's plan from `from` on.
void follow(Beat& beat, const Fit& fit, const Leader& leader, ClusterTime from) {
  const auto leaders_error = [&](ClusterTime time) { return error_of(leader.beat, leader.fit, time); };
  if (std::chrono::abs(error_of(beat, fit, from) - leaders_error(from)) > kLeaderTolerance) {
    from = glide(beat, fit, from, leaders_error(from + kGlideTime), fit.line.drift);
  }
  while (from != ClusterTime::max()) {
    const Stretch stretch = stretch_at(&leader.beat, leader.beat.family, from);
    write(beat, fit, line_at(fit, from, leaders_error(from), drift_of(stretch.segment, leader.beat.family)), from);
    from = stretch.until;
  }
}

void replan(Beat& beat, const Fit& fit, const Leader* leader, ClusterTime from) {
  leader != nullptr ? follow(beat, fit, *leader, from) : lead(beat, fit, from);
}

// When a beat must change, if it must.
std::optional<ClusterTime> when_off(const Beat& beat, const Fit& fit, ClusterTime now) {
  const auto error_at = [&](ClusterTime time) { return std::chrono::abs(error_of(beat, fit, time)); };
  const Duration tolerance = tolerance_of(fit);
  if (last_good_moment(now, [&](ClusterTime time) { return error_at(time) - doubt_at(fit, time) > tolerance; })) {
    // A little early, or each better fit would bring the correction forward again.
    return last_good_moment(now, [&](ClusterTime time) { return error_at(time) > tolerance * 4 / 5; });
  }
  const ClusterTime beyond = now + kFullNotice + kRoutineInterval;
  if (is_due_for_routine(beat, now) && error_at(beyond) - doubt_at(fit, beyond) > kRoutineError) {
    return now + kFullNotice;
  }
  return std::nullopt;
}

std::optional<ClusterTime> when_apart(const Beat& beat, const Fit& fit, const Leader& leader, ClusterTime now) {
  const auto gap_at = [&](ClusterTime time) {
    return std::chrono::abs(error_of(beat, fit, time) - error_of(leader.beat, leader.fit, time));
  };
  std::optional<ClusterTime> from;
  for (const BeatSegment& planned : leader.beat.segments) {
    const auto matches = [&](const BeatSegment& own) {
      return std::chrono::abs(own.start - planned.start) < kSameMoment;
    };
    if (planned.start < now + kShortNotice / 2 || std::ranges::any_of(beat.segments, matches)) continue;
    from = planned.start;
    break;
  }
  const auto apart = last_good_moment(now, [&](ClusterTime time) {
    return (!from || time < *from) && gap_at(time) > kLeaderTolerance + fit.phase_doubt + leader.fit.phase_doubt &&
           gap_at(time - kScanStep / 4) > kLeaderTolerance;
  });
  if (apart || from) return apart ? apart : from;
  const ClusterTime horizon = now + kFullNotice;
  if (is_due_for_routine(beat, now) && gap_at(horizon) > kRoutineError + fit.phase_doubt) return horizon;
  return std::nullopt;
}

// A first segment rests on too few samples to know the rate, and may have to last while slow agents lock.
bool has_strayed(const Beat& beat, const Fit& fit, const Leader* leader, ClusterTime now) {
  const Duration age = now - beat.segments.back().start;
  if (leader == nullptr) {
    const Duration error = std::chrono::abs(error_of(beat, fit, now));
    // Chance pairs take turns as the best guess, and each hop can double or skip a recording's timecode.
    const bool may_hop =
        fit.members > 2 || fit.credible || fit.majority || fit.on_house || fit.basis == Genlock::genlocked;
    return age > kShortNotice && error > kLeastTolerance && (may_hop || error < kMostTolerance);
  }
  const ClusterTime soon = now + 2 * kFirstNotice;
  return std::chrono::abs(error_of(beat, fit, soon) - error_of(leader->beat, leader->fit, soon)) > kLeaderTolerance;
}

int standing_of(Genlock basis) {
  if (basis == Genlock::free_running) return 0;
  return basis == Genlock::undeclared ? 1 : 2;
}

// Less than kLeastRoom says that a move of that much could cost a distant member its tick.
Duration room_to_move(Duration wanted, Duration sure_members_room) {
  return std::clamp(wanted, std::clamp(sure_members_room, kTightestRoom, kLeastRoom), kMostRoom);
}

Sharing sharing_for(const Fit& fit, const Sharing& last, bool last_is_settled) {
  // Fast cameras that have left may return.
  const int level = std::clamp<int>(fit.fastest_to_share, last_is_settled ? last.level : 0, kFinestSharedLevel);
  Sharing wanted{.family = fit.family,
                 .level = static_cast<uint8_t>(level),
                 .doubt = fit.path_doubt,
                 .earliest = -room_to_move(-fit.earliest, -fit.sure_earliest),
                 .latest = room_to_move(fit.latest, fit.sure_latest),
                 .basis = fit.basis,
                 .utmost_earliest = std::clamp(fit.utmost_earliest, -kMostRoom, 0ns),
                 .utmost_latest = std::clamp(fit.utmost_latest, 0ns, kMostRoom),
                 .is_sure = fit.credible || fit.on_house || (fit.someone_missing && last_is_settled && last.is_sure),
                 .findings = fit.settled ? fit.findings : last.findings,
                 .most_allowance = last.most_allowance,
                 .even_room = std::min(fit.even_room, kMostRoom),
                 .is_anchored = fit.anchored_level.has_value(),
                 .anchored_level = fit.anchored_level.value_or(0)};
  if (!fit.settled && last.doubt == kDoubtLeftBehind)
    wanted.doubt = std::max(wanted.doubt, last.doubt);  // it may still be left behind
  // The evidence may be with a camera that is cut off, or with the last conductor.
  const bool keeps_standing = fit.someone_missing && last_is_settled && last.earliest < last.latest;
  if (!fit.credible && !fit.on_house && !fit.can_move() && !keeps_standing) wanted.earliest = wanted.latest = 0ns;
  const bool was_known = last_is_settled || last.basis == Genlock::genlocked;
  if (fit.someone_missing && was_known && standing_of(last.basis) > standing_of(wanted.basis)) {
    wanted.is_sure |= last.basis == Genlock::genlocked;
    std::tie(wanted.basis, wanted.utmost_earliest, wanted.utmost_latest) =
        std::tie(last.basis, last.utmost_earliest, last.utmost_latest);
  }
  return wanted;
}

Sharing as_dormant(Sharing sharing) {
  sharing.basis = Genlock::free_running;
  sharing.is_sure = true;
  return sharing;
}

// In place of whatever was planned from then on.
void replace_sharing(View& view, Sharing wanted, ClusterTime from) {
  wanted.start = from;
  std::erase_if(view.sharing,
                [&](const Sharing& entry) { return entry.family == wanted.family && entry.start >= from; });
  view.sharing.push_back(wanted);
}

// A beat is corrected only by its base rate's ticks, so slow cameras may expose between two of their own.
int level_with_its_exposures(const View& view, const Fit& fit, int slowest, ClusterTime now) {
  const BeatSegment truth = fit.line.segment(fit.family);
  const BeatSegment beat = stretch_at(find_beat(view, fit.family), fit.family, now).segment;
  int level = std::max(slowest, std::min(fit.slowest, 0));
  const Step exposure = nearest_step(beat, time_at(truth, nearest_step(truth, now, level)), 0);
  while (level < 0 && round_down(exposure, level) != exposure) ++level;
  return level;
}

// Any beat counts, since those of one house copy each other's errors.
bool ticks_move(const View& view, ClusterTime since, ClusterTime now) {
  return std::ranges::any_of(view.beats, [&](const Beat& beat) {
    return std::ranges::any_of(beat.segments, [&](const BeatSegment& segment) {
      return segment.start > since + kSameMoment && segment.start < now + 2 * kShortNotice;
    });
  });
}

// Drops segments that no waiting frame can need.
void trim(Beat& beat, ClusterTime now) {
  auto& segments = beat.segments;
  while (segments.size() > 1 && (segments[1].start < now - kKeptBehind || segments.size() > kMaxSegments)) {
    segments.erase(segments.begin());
  }
}

}  // namespace

std::optional<ClusterTime> revise_beat(Beat& beat, const Fit& fit, const Leader* leader, ClusterTime now) {
  std::optional<ClusterTime> from;
  if (!is_settled(beat)) {
    if (beat.segments.empty() || fit.settled || has_strayed(beat, fit, leader, now)) from = now + kFirstNotice;
  } else if (fit.settled) {
    from = leader != nullptr ? when_apart(beat, fit, *leader, now) : when_off(beat, fit, now);
  }
  if (!from) return std::nullopt;
  replan(beat, fit, leader, *from);
  trim(beat, now);
  return from;
}

// By the end of a full notice, a machine that is only cut off has stopped placing frames. A beat that never settled has
// no rate to run on with.
void revise_dormancy(View& view, const Beat& beat, bool is_heard, ClusterTime now) {
  if (is_dormant(sharing_at(view, beat.family, now))) return;
  const Sharing last = sharing_at(view, beat.family, ClusterTime::max());
  if (is_heard) {
    std::erase_if(view.sharing, [&](const Sharing& entry) {
      return entry.family == beat.family && entry.start > now && is_dormant(entry);
    });
  } else if (!is_dormant(last) && (last.basis == Genlock::genlocked || (last.is_sure && !last.findings.in_doubt))) {
    replace_sharing(view, as_dormant(last), between_ticks(beat, now + (is_settled(beat) ? kFullNotice : kShortNotice)));
  }
}

// Cameras that return from a cut have not waited, so ticks that still serve stay where they are.
void wake_beat(Beat& beat, const Fit& fit, const Leader* leader, ClusterTime now) {
  const Duration error = error_of(beat, fit, now);
  const bool is_apart =
      leader != nullptr && std::chrono::abs(error - error_of(leader->beat, leader->fit, now)) > kSharingReach;
  if (!is_apart && std::chrono::abs(error) <= tolerance_of(fit)) return;
  beat.segments.back().settled = false;  // so it need not glide
  replan(beat, fit, leader, now - kOldestWaitingFrame);
}

void begin_sharing(View& view, const Beat& beat, const Fit& fit, bool others_are_awake, ClusterTime now) {
  const Sharing last = sharing_at(view, beat.family, now);
  const Sharing awake = sharing_for(fit, last, false);
  const bool must_give_notice = others_are_awake && awake.basis != Genlock::free_running;
  replace_sharing(view, must_give_notice ? as_dormant(awake) : awake, std::max(now - kOldestWaitingFrame, last.start));
  if (must_give_notice) replace_sharing(view, awake, between_ticks(beat, now + kFirstNotice));
}

void revise_order(std::vector<Beat>& beats, std::vector<Beat> wanted, ClusterTime now) {
  const auto is_about_to_move = [&](const Beat& beat) {
    return !beat.former_places.empty() && beat.former_places.back().until > now;
  };
  if (!std::ranges::equal(beats, wanted, {}, &Beat::family, &Beat::family) &&
      std::ranges::none_of(beats, is_about_to_move)) {
    // Frames that quick encoders have handed over rest on the old order, and so must those that slow ones still hold.
    const bool is_published = !beats.front().segments.empty();
    for (Beat& beat : wanted) {
      const auto place = static_cast<uint8_t>(std::ranges::find(beats, beat.family, &Beat::family) - beats.begin());
      if (is_published) beat.former_places.push_back({between_ticks(beats.front(), now + kFirstNotice), place});
    }
    beats = std::move(wanted);
  }
  for (Beat& beat : beats) {
    std::vector<FormerPlace>& places = beat.former_places;
    while (!places.empty() && (places.front().until < now - kKeptBehind || places.size() > kMaxSegments))
      places.erase(places.begin());
  }
}

void doubt_beat_left_behind(View& view, uint64_t family, ClusterTime others_move_at) {
  const ClusterTime from = others_move_at - kSameMoment;
  Sharing wanted = sharing_at(view, family, from);
  if (wanted.doubt >= kDoubtLeftBehind || (wanted.basis != Genlock::genlocked && !wanted.is_sure)) return;
  wanted.doubt = kDoubtLeftBehind;
  replace_sharing(view, wanted, from);
}

void revise_most_allowance(View& view, const Fit& fit) {
  if (!fit.settled) return;
  const Duration most = fit.spare - kLeastTolerance - kDriftBetweenConductors;  // a tick can be that far off
  for (Sharing& entry : view.sharing) {
    const bool is_news = entry.most_allowance < most - kLeaderTolerance || entry.most_allowance > most + kRoutineError;
    if (entry.family == fit.family && is_news) entry.most_allowance = most;
  }
}

void revise_sharing(View& view, const Fit& fit, bool beat_is_settled, ClusterTime now) {
  std::vector<Sharing>& entries = view.sharing;
  const bool is_new = std::ranges::count(entries, fit.family, &Sharing::family) == 0;
  const Sharing last = sharing_at(view, fit.family, ClusterTime::max());
  Sharing wanted = sharing_for(fit, last, beat_is_settled && !is_new);
  if (wanted.is_anchored) wanted.anchored_level = level_with_its_exposures(view, fit, wanted.anchored_level, now);
  for (Sharing& entry : entries) {
    if (entry.family != fit.family) continue;
    std::tie(entry.findings, entry.is_anchored, entry.anchored_level) =
        std::tie(wanted.findings, wanted.is_anchored, wanted.anchored_level);
  }
  const Duration change = std::max(
      {std::chrono::abs(wanted.doubt - last.doubt), std::chrono::abs(wanted.earliest - last.earliest),
       std::chrono::abs(wanted.latest - last.latest), std::chrono::abs(wanted.utmost_earliest - last.utmost_earliest),
       std::chrono::abs(wanted.utmost_latest - last.utmost_latest), wanted.even_room - last.even_room});
  const bool is_more_crowded = wanted.even_room < last.even_room - kTightestRoom;
  const bool differs =
      change > kLeaderTolerance || is_more_crowded || wanted.basis != last.basis || wanted.is_sure != last.is_sure;
  const Sharing soon = sharing_at(view, fit.family, now + kShortNotice);
  const bool is_surer =
      standing_of(wanted.basis) > standing_of(soon.basis) || (wanted.is_sure && !soon.is_sure && !fit.someone_missing);
  const Duration least_doubt = std::min(last.doubt, soon.doubt);
  // Ticks that a missing camera has placed are no more in doubt until they move.
  const bool doubt_is_urgent =
      wanted.doubt > least_doubt + kLeaderTolerance &&
      (!fit.someone_missing || is_new || ticks_move(view, sharing_at(view, fit.family, now).start, now));
  if (!beat_is_settled && (is_new || fit.settled || wanted.level != last.level || differs)) {
    wanted.start = now + kFirstNotice;
  } else if (fit.settled && (is_new || is_surer || wanted.level > last.level || doubt_is_urgent)) {
    wanted.start = now + kShortNotice;
  } else if (fit.settled && standing_of(wanted.basis) > standing_of(last.basis)) {
    wanted.start = last.start;  // a planned loss of standing is called off
  } else if (fit.settled && differs && last.start < now) {
    wanted.start = now + kFullNotice;
  } else {
    return;
  }
  const ClusterTime oldest_needed = sharing_at(view, fit.family, now - kKeptBehind).start;
  std::erase_if(entries, [&](const Sharing& entry) {
    if (entry.family != fit.family) return find_beat(view, entry.family) == nullptr;
    return entry.start >= wanted.start || entry.start < oldest_needed;
  });
  entries.push_back(wanted);
}

}  // namespace framealign::beat
