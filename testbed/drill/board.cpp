#include "testbed/drill/board.h"

namespace framealign::drill {

void Board::announce(const ClockChange& change) {
  clock_changes.at(clock_change_count) = change;
  ++clock_change_count;
}

StationId station_of(const Plan& plan, Party party) {
  const auto [kind, index, gateway] = party;
  invariant(kind != TargetKind::camera);
  if (kind == TargetKind::node) return index;
  if (kind == TargetKind::machine) return static_cast<StationId>(plan.nodes.size()) + index;
  size_t before = plan.nodes.size() + plan.machines.size();
  if (kind != TargetKind::output) before += plan.outputs.size();
  if (kind == TargetKind::line) before += plan.relays.size();
  return static_cast<StationId>(before) + index;
}

size_t station_count(const Plan& plan) { return station_of(plan, {TargetKind::line}) + plan.sites.size(); }

const ClockModel& StationClocks::model() const {
  for (const size_t count = board_.clock_change_count; changes_seen_ < count; ++changes_seen_) {
    const ClockChange& change = board_.clock_changes.at(changes_seen_);
    if (change.station != station_) continue;
    if (change.wall_step != 0ns) model_.step_wall(change.at, change.wall_step);
    if (change.drift_ppm != 0) model_.change_drift(change.at, change.over, change.drift_ppm);
  }
  return model_;
}

}  // namespace framealign::drill
