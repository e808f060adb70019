#include "agent/uplink/run_numbers.h"

#include <algorithm>

#include "agent/uplink/run_ids.h"

namespace framealign {
namespace {

bool is_wild(RunId run, uint64_t moment) { return moment_of(run) > moment + kFurthestAhead / 1ms; }

}  // namespace

ClusterTime RunNumbers::best_time() const {
  const std::optional<ClockReading> reading = clock_.at(host_.now());
  return reading ? reading->estimate : ClusterTime(host_.wall_now().time_since_epoch());
}

void RunNumbers::note(RunId run) {
  highest_ = is_wild(highest(), moment_of(run)) ? run : std::max(highest(), run);
  if (lineage() != nullptr) lineage()->note_tenure(highest_);
}

RunId RunNumbers::reserve(CameraUplink& camera) {
  const RunId run = camera.lease.reserve_run(best_time(), highest());
  note(run);
  return run;
}

// Takes share a tenure where they can, since each has a log of its own at the stores.
RunId RunNumbers::next_off_air_run() {
  RunId& last = last_off_air_run_;
  if (last != 0 && last == highest()) return last = run_after(last);
  const uint64_t now = moment_of(best_time());
  return last = first_run_at(is_wild(highest(), now) ? now : std::max(now, moment_of(highest()) + 1), host_.random());
}

BegunRun RunNumbers::begin(CameraUplink& camera, const RunPlan& plan) {
  CameraNameLease& lease = camera.lease;
  BegunRun run{plan.reserved, plan.may_be_on_air && lease.state() == ClaimState::granted};
  if (plan.reserved != 0) {
    if (!run.on_air) camera.reserved_on_air.try_emplace(run.id, false);
    run.on_air = camera.goes_on_air(run.id);
    lease.give_up_reserved_tenure();
  }
  if (run.on_air) {
    if (plan.skips_a_number) lease.skip_run();
    run.id = lease.begin_run(plan.reserved);
  } else {
    if (run.id == 0) run.id = next_off_air_run();
    host_.count("run_off_air");
  }
  note(run.id);
  return run;
}

}  // namespace framealign
