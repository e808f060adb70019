#include "testbed/check/grouping.h"

#include <ranges>

namespace framealign::checking {
namespace {

constexpr Duration kGenlockSpread = 50us;
constexpr size_t kExposuresKept = 16;
constexpr size_t kGroupsPerPeriod = 4;
// Four windows of 8.3 ms cannot cover a long period, so a slow camera's counts as several of at most this.
constexpr Duration kLongestPeriod = 21ms;
constexpr Duration kTickSlack = 1ms;  // a tick may move to join another family's
constexpr Duration kTickRounding = 10us;
constexpr Duration kMostAllowances = 700us;  // in a bound, for a handover and for its anchors
constexpr Duration kMostForALine = 1ms;      // the asymmetry that shows declare between two buildings
// Nobody knows an encoder's drift before its take's second anchor, so the bound grows by about a millisecond until
// then.
constexpr Duration kBeforeSecondAnchor = 1s;
constexpr int kMostDriftOneIn = 1000;

Duration period_of(FrameRate rate) { return rate.period() / (((rate.period() - 1ns) / kLongestPeriod) + 1); }

}  // namespace

void GroupingJudge::on_frame(const OutputBatch& group, const Ledger& ledger, const Fact& fact, Duration stated_bound) {
  const CameraInfo& camera = ledger.info();
  const Span span{fact.captured, std::max(fact.handed, group.received)};
  const bool locked = !ledger.clock_in_doubt(span) && !findings_.faults.cluster().unsettled.overlaps(span);
  if (camera.phase == Phase::genlock) check_together(group, ledger, fact, locked);
  const Duration into_run = ledger.period() * fact.name.seq;
  const Duration unknown_drift = into_run <= kBeforeSecondAnchor ? into_run / kMostDriftOneIn : 0ns;
  if (locked && camera.well_locked && !is_too_loose_for_four_windows(camera, span, stated_bound, unknown_drift))
    check_few_groups(group, camera.rate);
}

// Four windows hold every interval of a period only if they overlap by an interval's width. The product's word for that
// width counts only where the scenario explains it, as the line between two buildings does.
bool GroupingJudge::is_too_loose_for_four_windows(const CameraInfo& camera, Span span, Duration stated_bound,
                                                  Duration unknown_drift) const {
  const Duration widest =
      kHalfWindow - kTickRounding - period_of(camera.rate) / static_cast<int64_t>(2 * kGroupsPerPeriod);
  const bool line_explains_it = findings_.run.has_buildings && stated_bound <= widest + kMostForALine;
  return stated_bound > widest &&
         (line_explains_it || camera.round_trip / 2 + kMostAllowances + unknown_drift > widest ||
          findings_.faults.cluster().narrow_node.overlaps(span));
}

void GroupingJudge::check_together(const OutputBatch& group, const Ledger& ledger, const Fact& fact, bool locked) {
  const Duration tolerance = kGenlockSpread + findings_.reference_error;
  auto newest_first = std::views::reverse(exposures_);
  const auto found = std::ranges::find_if(newest_first, [&](const Exposure& known) {
    return std::chrono::abs(known.captured - fact.captured) <= tolerance;
  });
  const bool is_new = found == newest_first.end();
  if (is_new) {
    if (exposures_.size() == kExposuresKept) exposures_.pop_front();
    exposures_.push_back({.captured = fact.captured, .group = group.group});
    tally(findings_.figures().together, true);
  }
  Exposure& exposure = is_new ? exposures_.back() : *found;
  if (exposure.group != group.group && !std::exchange(exposure.split, true)) --findings_.figures().together.part;
  if (!locked) return;
  if (exposure.locked && exposure.locked->first != group.group) {
    findings_.report(Breach::split, fact.captured,
                     "output {}: one exposure has camera {} in group {} and camera {} in {}", output_,
                     exposure.locked->second, exposure.locked->first, ledger.camera(), group.group);
  }
  exposure.locked = {group.group, ledger.camera()};
}

void GroupingJudge::check_few_groups(const OutputBatch& group, FrameRate rate) {
  auto recent = std::ranges::find(by_rate_, rate, &RecentGroups::rate);
  if (recent == by_rate_.end()) recent = by_rate_.insert(recent, {.rate = rate});
  std::deque<ClusterTime>& instants = recent->instants;
  if (!instants.empty() && instants.back() == group.instant) return;
  instants.push_back(group.instant);
  if (instants.size() <= kGroupsPerPeriod) return;

  const Duration taken = group.instant - instants.front();
  instants.pop_front();
  if (taken >= period_of(rate) - kTickSlack) return;
  findings_.report(Breach::scattered, group.received,
                   "output {}: cameras at {} fps fill five groups in {:.2f} ms, up to {}", output_, text_of(rate),
                   to_ms(taken), group.group);
}

}  // namespace framealign::checking
