#include "cluster/conductor/day_keeper.h"

#include <algorithm>
#include <utility>

#include "time/clock/day_map.h"
#include "time/clock/era_change.h"
#include "time/clock/time_of_day.h"

namespace framealign::conductor {
namespace {

constexpr Duration kTolerance = 5ms;
constexpr Duration kReferenceTolerance = 1ms;
constexpr Duration kStep = 250ms;  // a difference this large is a clock that was set, and is not slewed
constexpr Duration kNotice = 2s;
constexpr Duration kSlewTime = 60s;
constexpr Duration kLeastBaseline = 20s;
constexpr double kMaxWallRate = 1000e-6;
constexpr Duration kFirstReach = 5s;  // for frames that waited in their encoders, or for the clock, as the time began

void mark_revised(View& view, ClusterTime now) {
  ClusterTime& revised = view.day_lines.back().revised;
  revised = std::max(now, revised + 1ns);
}

void append(View& view, ClusterTime start, WallTime wall, double rate) {
  std::erase_if(view.day, [&](const DaySegment& planned) { return planned.start >= start; });
  view.day.push_back({start, wall, static_cast<int32_t>(rate * 1e9)});
}

void add_line(View& view, const DayLine& line, ClusterTime now, WallTime wall) {
  set_day_map(view, merged(day_map_of(view), {{{line.start, wall + (line.start - now)}}, {line}}));
}

// A clock that the conductor had not heard may show that the old time went on for longer.
void leave_room_for_the_old_time(View& view) {
  if (view.skips.empty()) return;
  const Skip& skip = view.skips.back();
  DayLine& line = view.day_lines.back();
  if (!skip.measured || skip.era != line.era) return;
  const ClusterTime old_time_ends = takes_over_at(skip) - skip.length + kStep;
  line.reaches_back_to = std::max(line.reaches_back_to, std::min(old_time_ends, line.start));
}

// The largest error that most nodes' clocks show, or exceed. One that cannot tell counts as showing none.
Duration agreed_error(Duration own, DayKeeper::OtherClocks others) {
  std::vector<Duration>& errors = others.errors;
  if (others.own_counts) errors.push_back(own);
  errors.resize(std::max(errors.size(), others.nodes));
  std::ranges::sort(errors);
  return std::clamp(0ns, errors[(errors.size() - 1) / 2], errors[errors.size() / 2]);
}

}  // namespace

void DayKeeper::begin_line(View& view, uint32_t era, ClusterTime now, WallTime wall,
                           std::optional<ClusterTime> last_used) {
  // A frame between the two times belongs to the nearer one.
  const DayLine line = last_used ? DayLine{now + kJumpNotice, now - (now - *last_used) / 2, now, era}
                                 : DayLine{now, now - kFirstReach, now, era, true};
  add_line(view, line, now, wall);
}

WallTime DayKeeper::agreed_wall(WallTime own, const OtherClocks& others) {
  const Duration error = agreed_error(0ns, others);
  return !others.own_counts || std::chrono::abs(error) > kStep ? own + error : own;
}

void DayKeeper::disown_fresh_start(View& view) {
  if (view.day_lines.empty() || !std::exchange(view.day_lines.back().is_fresh_start, false)) return;
  mark_revised(view, {});
}

std::optional<Duration> DayKeeper::error_of(const View& view, ClusterTime now, WallTime wall) {
  const auto planned = time_of_day(view, now + kNotice);
  return planned ? std::optional(wall + kNotice - *planned) : std::nullopt;
}

void DayKeeper::revise(View& view, ClusterTime now, WallTime wall, const OtherClocks& others) {
  const std::vector<DayLine>& lines = view.day_lines;
  // A line that has turned up from some forgotten era must not time the present.
  if (lines.empty() || lines.back().start != line_.value_or(lines.back().start)) {
    const ClusterTime start = lines.empty() ? now : std::max(now, lines.back().start + 1ns);
    add_line(view, {start, start, now, view.era}, now, wall);
    *this = {};
  }
  const DayMap before = day_map_of(view);
  leave_room_for_the_old_time(view);
  follow(view, now, agreed_error(error_of(view, now, wall).value_or(0ns), others),
         others.are_references ? kReferenceTolerance : kTolerance);
  // A new conductor's word outranks whatever the last one wrote to its own disk alone.
  if (!std::exchange(line_, lines.back().start) || day_map_of(view) != before) mark_revised(view, now);
}

void DayKeeper::follow(View& view, ClusterTime now, Duration error, Duration tolerance) {
  const ClusterTime start = std::max(now + kNotice, view.day_lines.back().start + 1ns);
  const WallTime agreed = *time_of_day(view, start) + error;
  const Reading reading{now, agreed.time_since_epoch() - start.time_since_epoch()};
  const Duration moved = reading.lead - std::exchange(last_lead_, reading.lead);
  if (!reference_ || std::chrono::abs(moved) > kTolerance) reference_ = reading;
  if (std::chrono::abs(error) > kStep) return append(view, start, agreed, 0);

  const Duration baseline = now - reference_->time;
  if (std::chrono::abs(error) <= tolerance || view.day.back().start > now || baseline < kLeastBaseline) return;
  const double wall_rate =
      std::clamp(to_seconds(reading.lead - reference_->lead) / to_seconds(baseline), -kMaxWallRate, kMaxWallRate);
  append(view, start, *time_of_day(view, start), wall_rate + to_seconds(error) / to_seconds(kSlewTime));
  append(view, start + kSlewTime, *time_of_day(view, start + kSlewTime), wall_rate);
  reference_ = reading;
}

}  // namespace framealign::conductor
