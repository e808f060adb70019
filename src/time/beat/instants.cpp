#include "time/beat/instants.h"

#include <algorithm>
#include <array>

#include "base/core/limits.h"
#include "time/beat/sharing.h"

namespace framealign {
namespace {

using beat::Step;
using beat::Stretch;
using beat::time_at;

constexpr Duration kFinestSpacing = 2100us;
// A frame that fits none of those points, through a wide bound or a tick that has moved, is still better in a group.
constexpr Duration kLastResortSpacing = 300us;

// The candidate instants of one frame rate, under one view.
class Candidates {
 public:
  Candidates(const View& view, FrameRate rate)
      : view_(view), tempo_(beat::tempo_of(rate)), beat_(beat::find_beat(view, tempo_.family)) {}

  std::optional<ChosenInstant> choose(ClusterTime earliest, ClusterTime latest, ClusterTime after) const {
    const Range range{std::max(latest - kHalfWindow, after + 1ns), earliest + kHalfWindow,
                      earliest + (latest - earliest) / 2};
    if (range.first > range.last) return std::nullopt;
    // The window is narrower than the base period, so levels below 0 would add nothing. A faster camera starts at its
    // own ticks: a coarser one might fit, but it belongs to the next exposure.
    const int first_level = std::max(tempo_.level, 0);
    for (int level = first_level;; ++level) {
      const Duration spacing = beat::spacing_at(tempo_.family, level);
      const bool finest = spacing <= kFinestSpacing && level >= tempo_.level + 2;
      // A very fast camera that was once pushed a tick late would otherwise stay late for good.
      const Duration reach = finest ? kHalfWindow : spacing * 3 / 4;
      const auto point = nearest(range, level);
      if (point && point->distance <= reach) return with_tick(*point);
      if (finest && (spacing <= kLastResortSpacing || level == beat::kFinestLevel)) return std::nullopt;
    }
  }

  ClusterTime next_tick(ClusterTime after) const {
    // Sharing can move a tick from before `after` to behind it.
    ClusterTime from = after - beat::kMostRoom;
    while (true) {
      const Stretch stretch = stretch_at(from);
      for (Step step = beat::round_down(beat::step_at(stretch.segment, from), tempo_.level);;
           step += beat::steps_at(tempo_.level)) {
        const ClusterTime own = time_at(stretch.segment, step);
        if (own >= stretch.until) break;
        if (own < from) continue;
        if (const ClusterTime tick = instant_at(stretch, step); tick > after) return tick;
      }
      from = stretch.until;
    }
  }

  bool settled(ClusterTime time) const { return stretch_at(time).segment.settled; }

 private:
  struct Range {
    ClusterTime first;
    ClusterTime last;
    ClusterTime middle;  // of the capture interval
  };
  struct Point {
    ClusterTime instant;
    Duration distance;  // from the middle, before sharing moved it
    Stretch stretch;
    Step step = 0;
  };

  Stretch stretch_at(ClusterTime time) const { return beat::stretch_at(beat_, tempo_.family, time); }

  ClusterTime instant_at(const Stretch& stretch, Step step) const {
    return stretch.fitted ? beat::shared_time(view_, *beat_, stretch.segment, step) : time_at(stretch.segment, step);
  }

  // Of this level's points in the range, the one nearest the middle.
  std::optional<Point> nearest(const Range& range, int level) const {
    std::optional<Point> best;
    const ClusterTime target = std::clamp(range.middle, range.first, range.last);
    for (ClusterTime from = range.first; from <= range.last;) {
      const Stretch stretch = stretch_at(from);
      const Step below = beat::round_down(beat::step_at(stretch.segment, target), level);
      const Step above = below + beat::steps_at(level);
      std::array points{std::pair(below, time_at(stretch.segment, below)),
                        std::pair(above, time_at(stretch.segment, above))};
      // The nearer first, since it mostly fits, and finding an instant is the dear part.
      if (points[1].second - range.middle < range.middle - points[0].second) std::swap(points[0], points[1]);
      for (const auto& [step, own] : points) {
        const Duration distance = std::chrono::abs(own - range.middle);
        if (!stretch.governs(own) || (best && distance >= best->distance)) continue;
        const ClusterTime instant = instant_at(stretch, step);
        if (instant >= range.first && instant <= range.last) best = Point{instant, distance, stretch, step};
      }
      from = stretch.until;
    }
    return best;
  }

  ChosenInstant with_tick(const Point& point) const {
    const Step step = beat::round_down(point.step, tempo_.level);
    if (step == point.step) return {point.instant, point.instant};
    const ClusterTime own = time_at(point.stretch.segment, step);
    const ClusterTime tick = std::min(
        point.instant, point.stretch.governs(own) ? instant_at(point.stretch, step) : last_tick_before(point.stretch));
    if (point.instant - tick < beat::spacing_at(tempo_.family, tempo_.level)) return {point.instant, tick};
    // A jump of the beat, or a tick that moved to join another beat's, can leave more than a period between ticks.
    const auto& segment = point.stretch.segment;
    const Step unmoved = beat::round_down(beat::step_at(segment, point.instant), tempo_.level);
    return {point.instant, std::min(point.instant, time_at(segment, unmoved))};
  }

  ClusterTime last_tick_before(const Stretch& stretch) const {
    const ClusterTime boundary = stretch.from - 1ns;
    const Stretch before = stretch_at(boundary);
    return instant_at(before, beat::round_down(beat::step_at(before.segment, boundary), tempo_.level));
  }

  const View& view_;
  beat::Tempo tempo_;
  const Beat* beat_;
};

}  // namespace

std::optional<ChosenInstant> choose_instant(const View& view, FrameRate rate, ClusterTime earliest, ClusterTime latest,
                                            ClusterTime after) {
  return Candidates(view, rate).choose(earliest, latest, after);
}

ClusterTime next_tick(const View& view, FrameRate rate, ClusterTime after) {
  return Candidates(view, rate).next_tick(after);
}

bool has_beat(const View& view, FrameRate rate) {
  return beat::find_beat(view, beat::tempo_of(rate).family) != nullptr;
}

bool beat_settled(const View& view, FrameRate rate, ClusterTime time) { return Candidates(view, rate).settled(time); }

}  // namespace framealign
