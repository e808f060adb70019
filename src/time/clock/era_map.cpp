#include "time/clock/era_map.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "time/clock/cluster_clock.h"
#include "time/clock/era_change.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr Duration kSameTime = 20ms;        // two clocks measure one jump this well, or an era that does not jump
constexpr Duration kSameTimeOfDay = 250ms;  // a conductor slews by less

auto skips_between(const View& view, uint32_t one, uint32_t other) {
  return std::ranges::subrange(std::ranges::upper_bound(view.skips, std::min(one, other), {}, &Skip::era),
                               std::ranges::upper_bound(view.skips, std::max(one, other), {}, &Skip::era));
}

// For an era that no clock has related to the start's. A start that was rewound across jumps is in neither's time.
ClusterTime start_by_day(const RunEra& era, const Occasion& start, ClusterTime usual) {
  const bool can_be_dated = start.day != WallTime{} && era.first.wall != WallTime{};
  return can_be_dated && usual < start.time - kSameTime ? std::min(start.time, era.first.time_at(start.day))
                                                        : start.time;
}

// Whether an era that has no line in the view is no branch of one either. The view may then date its first frame
// rightly by chance, and later ones by lines that have jumped since.
bool is_foreign(const View& view, uint32_t era, ClusterTime first_instant) {
  if (view.day_lines.empty() || !is_first_era(view.day_lines.front().era)) return false;
  return is_first_era(era) || is_begun_afresh(era) || first_instant < view.day_lines.front().start;
}

// Otherwise its time of day for that era is a guess, which may be near the truth by chance.
bool has_measured(const View& view, uint32_t era, ClusterTime time) {
  const auto leads_to_it = [&](const DayLine& line) { return line.era <= era && line.start <= time; };
  const auto forgot_it = [&](const DayLine& line) { return line.is_fresh_start && line.start > time; };
  const auto end = std::ranges::upper_bound(view.skips, era, {}, &Skip::era);
  return std::ranges::any_of(view.day_lines, leads_to_it) ||
         (end != view.skips.end() && end->measured && std::ranges::none_of(view.day_lines, forgot_it));
}

}  // namespace

Occasion occasion_before(const View& view, const ClockReading& now, Duration span) {
  const WallTime day = time_of_day(view, now.estimate, now.era).value_or(WallTime{});
  return {now.era, std::max(now.estimate - span, ClusterTime{}), std::max(day - span, WallTime{})};
}

Occasion occasion_at(const View& view, ClusterTime time) {
  const std::vector<DayLine>& lines = view.day_lines;
  const auto next = std::ranges::upper_bound(lines, time, {}, &DayLine::start);
  const uint32_t era = next == lines.end() ? view.era : (next == lines.begin() ? next : std::prev(next))->era;
  return {era, time, std::max(time_of_day(view, time).value_or(WallTime{}), WallTime{})};
}

void EraMap::follow(const Catalog& catalog, const View& view, const std::vector<Jump>& own_jumps) {
  const bool has_news =
      std::exchange(catalog_revision_, catalog.revision()) != catalog.revision() || own_jumps_ != own_jumps;
  own_jumps_ = own_jumps;
  if (has_news) place_eras(catalog);
  const std::pair version(view.epoch, view.version);
  if (std::exchange(view_version_, version) != version || has_news) find_forgotten(view);
}

void EraMap::join(const Jump& jump) {
  const Place from = places_.try_emplace(jump.from_era, Place{jump.from_era}).first->second;
  const Place to = places_.try_emplace(jump.to_era, Place{jump.to_era}).first->second;
  if (from.root == to.root) return;
  const Duration shift = from.lead + jump.length - to.lead;
  for (Place& place : places_ | std::views::values) {
    if (place.root == to.root) place = {from.root, std::clamp(place.lead + shift, -Jump::kLongest, Jump::kLongest)};
  }
}

// A cluster that has forgotten everything uses an era's number again, so the latest jumps count first.
void EraMap::place_eras(const Catalog& catalog) {
  places_.clear();
  anchors_.clear();
  eras_of_sources_.clear();
  for (const Jump& jump : own_jumps_ | std::views::reverse) join(jump);
  for (const KnownSource& source : catalog.sources() | std::views::values) {
    for (const Jump& jump : source.manifest.jumps | std::views::reverse) {
      join(jump);
      eras_of_sources_.insert({jump.from_era, jump.to_era});
    }
    for (const ManifestRun& run : source.manifest.runs) {
      for (const RunEra& era : run.eras) {
        if (era.first.wall == WallTime{}) continue;
        DayAnchor& anchor = anchors_.try_emplace(era.era, era.first).first->second;
        if (era.first.instant < anchor.instant) anchor = era.first;
      }
    }
  }
}

void EraMap::find_forgotten(const View& view) {
  forgotten_.clear();
  for (const auto& [era, anchor] : anchors_) {
    const std::optional<WallTime> by_view = time_of_day(view, anchor.instant, era);
    if (era == 0 || !by_view || std::ranges::count(view.day_lines, era, &DayLine::era) > 0) continue;
    const Duration same = has_measured(view, era, anchor.instant) ? kSameTimeOfDay : kHalfWindow;
    if (std::chrono::abs(*by_view - anchor.wall) > same || is_foreign(view, era, anchor.instant))
      forgotten_.emplace(era, anchor);
  }
}

std::optional<Duration> EraMap::lead(uint32_t from, uint32_t to) const {
  const auto one = places_.find(from);
  const auto other = places_.find(to);
  if (one == places_.end() || other == places_.end() || one->second.root != other->second.root) return std::nullopt;
  return other->second.lead - one->second.lead;
}

std::optional<ClusterTime> EraMap::in_era(const Occasion& occasion, uint32_t era) const {
  if (era == occasion.era) return era == 0 ? std::nullopt : std::optional(occasion.time);
  if (const std::optional<Duration> ahead = lead(occasion.era, era)) return occasion.time + *ahead;
  const auto anchor = forgotten_.find(era);
  if (anchor == forgotten_.end() || occasion.day == WallTime{}) return std::nullopt;
  return anchor->second.time_at(occasion.day);
}

Occasion EraMap::for_others(const Occasion& occasion, uint32_t present) const {
  const std::optional<ClusterTime> time = in_era(occasion, present);
  if (eras_of_sources_.contains(occasion.era) || !time || !plausible_time(*time)) return occasion;
  return {present, *time, occasion.day};
}

std::optional<ClusterTime> EraMap::earlier_start(std::span<const RunEra> eras, const Occasion& start,
                                                 ClusterTime usual) const {
  if (start == Occasion{}) return std::nullopt;
  ClusterTime earliest = usual;
  for (const RunEra& era : eras) {
    const ClusterTime own = in_era(start, era.era).value_or(start_by_day(era, start, usual));
    if (era.latest == ClusterTime{} || own <= era.latest) earliest = std::min(earliest, own - era.doubt);
  }
  earliest = std::max(earliest, ClusterTime(1ns));
  return earliest < usual - kSameTime ? std::optional(earliest) : std::nullopt;
}

std::optional<ClusterTime> EraMap::earliest_start(std::span<const RunEra> eras, const Occasion& start,
                                                  ClusterTime usual) const {
  std::optional<ClusterTime> earliest = earlier_start(eras, start, usual);
  for (const RunEra& era : eras) {
    const ClusterTime own = in_era(start, era.era).value_or(start_by_day(era, start, usual));
    for (const Guesses& guesses : era.guesses) {
      const ClusterTime from = std::max({guesses.from, own - guesses.doubt, ClusterTime(1ns)});
      const bool may_reach_it =
          guesses.until != ClusterTime{} ? own <= guesses.until : era.latest == ClusterTime{} || from <= era.latest;
      if (may_reach_it && from < std::min(own, earliest.value_or(usual))) earliest = from;
    }
  }
  return earliest;
}

std::optional<ClusterTime> EraMap::later_end(std::span<const RunEra> eras, const Occasion& end,
                                             ClusterTime usual) const {
  ClusterTime latest = usual;
  for (const RunEra& era : eras) {
    const ClusterTime own = in_era(end, era.era).value_or(usual);
    if (era.first.instant <= own) latest = std::max(latest, own);
  }
  return latest - kSameTime > usual ? std::optional(latest) : std::nullopt;
}

std::optional<DayAnchor> Calendar::anchor_if_forgotten(uint32_t era) const {
  if (eras_ == nullptr || !eras_->forgotten().contains(era)) return std::nullopt;
  return eras_->forgotten().at(era);
}

WallTime Calendar::time_of_day(ClusterTime time, uint32_t era) const {
  if (const std::optional<DayAnchor> anchor = anchor_if_forgotten(era)) return anchor->wall + (time - anchor->instant);
  return framealign::time_of_day(*view_, time, era).value_or(WallTime{});
}

bool Calendar::is_remembered(ClusterTime time, uint32_t era) const {
  const auto covers = [&](const DayLine& line) { return line.era == era || (line.era < era && line.start <= time); };
  return !anchor_if_forgotten(era) && std::ranges::any_of(view_->day_lines, covers);
}

uint32_t Calendar::era_at(ClusterTime time) const {
  const std::vector<DayLine>& lines = view_->day_lines;
  if (lines.empty()) return 0;
  const auto next = std::ranges::upper_bound(lines, time, {}, &DayLine::start);
  const bool is_of_the_next = next == lines.begin() || (next != lines.end() && time >= next->reaches_back_to);
  return (is_of_the_next ? next : std::prev(next))->era;
}

std::optional<Duration> Calendar::measured_lead(uint32_t from, uint32_t to) const {
  if (from == 0 || to == 0) return std::nullopt;
  if (const auto lead = eras_ != nullptr ? eras_->lead(from, to) : std::nullopt) return lead;
  const auto skips = skips_between(*view_, from, to);
  // Of several skips, one may have measured another too.
  if (skips.size() != 1 || !skips.front().measured || anchor_if_forgotten(from) || anchor_if_forgotten(to))
    return std::nullopt;
  return from < to ? skips.front().length : -skips.front().length;
}

// It keeps the time of day, unless that was stepped between the two eras.
ClusterTime Calendar::time_in(uint32_t era, ClusterTime time, uint32_t its_era) const {
  const WallTime day = time_of_day(time, its_era);
  if (its_era == 0) its_era = era_at(time);
  if (era == its_era || era == 0 || its_era == 0) return time;
  if (const std::optional<Duration> lead = measured_lead(its_era, era)) {
    const Duration error = day - time_of_day(time + *lead, era);
    return time + *lead + (std::chrono::abs(error) <= kSameTimeOfDay ? error : 0ns);
  }
  const Duration by_day = day - time_of_day(time, era);
  Duration most{};
  for (const Skip& skip : skips_between(*view_, its_era, era)) most += std::max(skip.length, most_of(skip));
  if (most <= 0ns || anchor_if_forgotten(era) || anchor_if_forgotten(its_era)) return time + by_day;
  return time + (its_era < era ? std::clamp(by_day, 0ns, most) : std::clamp(by_day, -most, 0ns));
}

}  // namespace framealign
