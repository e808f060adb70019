#include "testbed/sim/day_check.h"

#include <cmath>

#include "base/core/limits.h"
#include "testbed/world/crystal.h"

namespace framealign::sim {
namespace {

constexpr Duration kMostChange = 1ms;
constexpr Duration kMostError = 50ms;

std::optional<double> worst_drift_in(const Plan& plan) {
  constexpr double kWanderPpm = 20;
  const NumberRange drift = plan.scenario.cluster.drift_ppm;
  double ppm = std::max(std::abs(drift.low), std::abs(drift.high)) + kWanderPpm;
  for (const PlannedEvent& planned : plan.events) {
    if (planned.event.target.kind != TargetKind::node) continue;
    if (planned.event.kind == EventKind::step_clock) return std::nullopt;
    ppm += std::abs(planned.event.ppm);
  }
  return ppm * 1e-6;
}

}  // namespace

DayCheck::DayCheck(const Plan& plan, SampledFrames& frames) : frames_(frames), worst_drift_(worst_drift_in(plan)) {}

void DayCheck::take(const OutputBatch& batch) {
  if (failure_ || batch.time_of_day == WallTime{}) return;
  for (const OutputRow& row : batch.rows) {
    if (row.kind != RowKind::frame) continue;
    const auto found = frames_.of(row.camera).find({row.run, row.seq});
    if (found == frames_.of(row.camera).end()) continue;
    SampledFrames::Sample& frame = found->second;
    const Duration elapsed = frame.captured.time_since_epoch();
    const Duration error = batch.time_of_day.time_since_epoch() - kTimeOfDayAtZero - elapsed;
    const Duration change = batch.time_of_day - frame.time_of_day.value_or(batch.time_of_day);
    frame.time_of_day = frame.time_of_day.value_or(batch.time_of_day);
    const bool is_wrong =
        worst_drift_ && std::chrono::abs(error) > kMostError + from_seconds(to_seconds(elapsed) * *worst_drift_);
    if (!is_wrong && std::chrono::abs(change) <= kMostChange) continue;
    failure_ =
        fmt::format("output {} camera {} run {} seq {}: its time of day {} {:.1f} ms", batch.output, row.camera,
                    row.run, row.seq, is_wrong ? "is wrong by" : "has changed by", to_ms(is_wrong ? error : change));
  }
}

}  // namespace framealign::sim
