#include "time/clock/held_runs.h"

#include "base/wire/owed.h"

namespace framealign {

bool may_be_in(const Hold& hold, const ManifestRun& run, const EraMap& eras) {
  const ClusterTime start = hold.start_of(run.camera);
  // A camera's own start is as far out as the hold's.
  const Duration lead = hold.from - eras.earliest_start(run.eras, hold.start, hold.from).value_or(hold.from);
  const ClusterTime end = eras.later_end(run.eras, hold.end, hold.to).value_or(hold.to);
  // A run's `earliest` allows for a clock that was not yet locked. A recorder that has ended goes by the frames' times.
  const auto is_later = [&](const RunEra& era) { return era.first.instant > end; };
  const bool began_later =
      !run.eras.empty() && run.eras.size() < ManifestRun::kMostEras && std::ranges::all_of(run.eras, is_later);
  return run.may_overlap(start - lead, end) && (hold.state != HoldState::complete || !began_later);
}

bool is_misdated_for(const Hold& hold, const ManifestRun& run, const EraMap& eras) {
  return eras.has_misdated_frames_for(hold, run.eras) && may_be_in(hold, run, eras);
}

bool has_turned_up_late(const Hold& hold, const RunStanding& run) {
  const HeldCamera* camera = hold.progress_of(run.listed.camera);
  const std::vector<RunEra>& eras = run.listed.eras;
  if (camera == nullptr || camera->forgotten.empty() || eras.empty()) return false;
  const ClusterTime began = eras.front().first.instant;
  return began < camera->from && eras.back().latest >= camera->first_from &&
         !may_be_forgotten(camera->forgotten, run.machine, run.listed.spool, began);
}

RangeSet frames_of(const RunStanding& run) {
  const bool has_end_entry = !run.listed.open() && !run.listed.cut_short && run.entries > 0;
  return set_of({{run.listed.run, 0, run.entries - (has_end_entry ? 1 : 0)}});
}

RangeSet unsettled_frames(const Hold& hold, const RunStanding& run, const EraMap& eras) {
  if (!may_be_in(hold, run.listed, eras) && !has_turned_up_late(hold, run)) return {};
  const HeldCamera* progress = hold.progress_of(run.listed.camera);
  RangeSet frames = owed(progress, frames_of(run));
  if (progress == nullptr || frames.empty()) return frames;
  for (const MissedRange& missed : progress->missed) frames.remove(missed.entries);
  return frames.without(set_of(progress->presumed_later));
}

}  // namespace framealign
