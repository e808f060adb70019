#include "node/server/misdated_runs.h"

#include <ranges>

#include "time/clock/held_runs.h"

namespace framealign {

void MisdatedRuns::note_hold(const Hold& hold) {
  std::vector<HeldCamera> forgetful;
  for (const HeldCamera& camera : hold.progress) {
    if (camera.forgotten.empty()) continue;
    forgetful.push_back(
        {.name = camera.name, .from = camera.from, .forgotten = camera.forgotten, .first_from = camera.first_from});
  }
  if (!hold.is_honoured() || (hold.start == Occasion{} && forgetful.empty())) {
    watched_.erase(hold.id);
    return;
  }
  Hold terms{.id = hold.id,
             .cameras = hold.cameras,
             .from = hold.from,
             .to = hold.to,
             .state = hold.state,
             .key_cameras = hold.key_cameras,
             .start = hold.start,
             .end = hold.end};
  Watched& watched = watched_[hold.id];
  // Such a start moves with each take, but only past runs that the output has. So only new runs need a look.
  watched.forgetful.progress = std::move(forgetful);
  if (hold.start == Occasion{}) terms.from = {};
  if (watched.terms == terms) return;
  if (!has_same_cameras(watched.terms, terms)) watched.cameras = HeldCameras(terms);
  watched.terms = std::move(terms);
  has_new_terms_ = watched.is_new = true;
}

const EraMap& MisdatedRuns::eras() {
  eras_.follow(catalog_, view_);
  return eras_;
}

std::vector<RunStanding> MisdatedRuns::take_changed_runs(bool& has_new_jumps) {
  std::vector<RunStanding> changed;
  for (const SourceId id : std::exchange(changed_sources_, {})) {
    const auto source = catalog_.sources().find(id);
    if (source == catalog_.sources().end()) continue;
    const Manifest& manifest = source->second.manifest;
    Seen& seen = seen_[id];
    const Seen before = std::exchange(seen, {.jumps = manifest.jumps});
    has_new_jumps |= before.jumps != seen.jumps;
    for (const ManifestRun& run : manifest.runs) {
      seen.runs.push_back(hash_of(wire::encode(run), 0));
      if (watched_.empty() || std::ranges::binary_search(before.runs, seen.runs.back())) continue;
      if (std::optional<RunStanding> standing = catalog_.run(run.camera, run.run))
        changed.push_back(std::move(*standing));
    }
    std::ranges::sort(seen.runs);
  }
  if (seen_.size() > catalog_.sources().size())
    std::erase_if(seen_, [this](const auto& each) { return !catalog_.sources().contains(each.first); });
  return changed;
}

void MisdatedRuns::flush() {
  if (!std::exchange(has_new_terms_, false) && changed_sources_.empty()) return;
  bool have_eras_moved = false;
  const std::vector<RunStanding> changed = take_changed_runs(have_eras_moved);
  if (watched_.empty()) return;
  have_eras_moved |= forgotten_eras_ != eras().forgotten();
  forgotten_eras_ = eras_.forgotten();
  std::optional<std::vector<RunStanding>> all;
  for (Watched& watched : watched_ | std::views::values) {
    const bool needs_all = std::exchange(watched.is_new, false) || have_eras_moved;
    if (needs_all && !all) all = catalog_.runs([](const std::string& /*camera*/) { return true; });
    review(watched, needs_all && all ? *all : changed);
  }
}

void MisdatedRuns::review(Watched& watched, const std::vector<RunStanding>& runs) {
  const auto is_wanted = [&](const RunStanding& run) {
    const bool is_misdated = watched.terms.start != Occasion{} && is_misdated_for(watched.terms, run.listed, eras_);
    return (is_misdated || has_turned_up_late(watched.forgetful, run)) && watched.cameras.includes(run.listed.camera);
  };
  // The end of a source dates its runs, though they have not changed.
  size_t changes = std::erase_if(watched.runs, [&](const auto& key) {
    const std::optional<RunStanding> run = catalog_.run(key.first, key.second);
    return !run || !is_wanted(*run);
  });
  for (const RunStanding& run : runs) {
    if (is_wanted(run) && watched.runs.emplace(run.listed.camera, run.listed.run).second) ++changes;
  }
  if (changes == 0) return;
  Retention::RunsByCamera wanted;
  for (const auto& [camera, run] : watched.runs) wanted[camera].add({run, 0, ManifestRun::kOpen});
  retention_.also_keep(watched.terms.id, std::move(wanted));
}

}  // namespace framealign
