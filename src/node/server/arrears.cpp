#include "node/server/arrears.h"

#include <algorithm>
#include <ranges>

#include "base/wire/debts.h"
#include "base/wire/owed.h"
#include "base/wire/seal.h"
#include "time/clock/held_runs.h"

namespace framealign {
namespace {

bool may_bring_more(const Catalog& catalog, const Manifest& manifest, const Hold& hold, HeldCameras& cameras) {
  if (!catalog.is_open(manifest.source)) return false;
  const auto is_owed = [&](const ExpectedFrames& frames) {
    return hold.overlaps(frames.from, frames.to) && cameras.includes(frames.camera);
  };
  const auto is_held = [&](const ManifestRun& run) { return cameras.includes(run.camera); };
  return std::ranges::any_of(manifest.expected, is_owed) ||
         (catalog.through(manifest.source) < hold.to &&
          (std::ranges::any_of(manifest.runs, is_held) || !share_of(debts_of(hold), manifest.may_begin).empty()));
}

}  // namespace

Arrears arrears_of(Hold hold, const Catalog& catalog, const EraMap& eras) {
  if (!hold.is_honoured()) return Arrears::none;
  const auto has_chunks = [](const HeldCamera& camera) { return !camera.in_chunks.empty(); };
  if (hold.to == Hold::kOpenEnded || std::ranges::any_of(hold.progress, has_chunks)) return Arrears::some;
  if (hold.cameras.empty()) return Arrears::none;
  hold.state = HoldState::complete;  // so that the answer does not change when its gateway acts on it
  HeldCameras cameras(hold);
  const auto is_lacked = [&](const RunStanding& run) { return !unsettled_frames(hold, run, eras).empty(); };
  if (std::ranges::any_of(catalog.runs(std::bind_front(&HeldCameras::includes, &cameras)), is_lacked))
    return Arrears::some;
  const ClusterTime has_until = std::max(hold.from, hold.written_through);
  Arrears arrears = Arrears::none;
  for (const KnownSource& source : catalog.sources() | std::views::values) {
    const Manifest& manifest = source.manifest;
    if (has_until < hold.to && manifest.unlisted_until > has_until && manifest.began <= hold.to) return Arrears::some;
    if (may_bring_more(catalog, manifest, hold, cameras)) arrears = Arrears::none_yet;
  }
  return arrears;
}

ClusterTime seal_of(const Hold& hold, const Catalog& catalog) {
  const ClusterTime seal = last_seal(catalog);
  if (seal < hold.from || hold.written_through == ClusterTime{}) return {};
  const ClusterTime reached = std::max({seal, hold.written_through, hold.heard_through});
  HeldCameras cameras(hold);
  const auto is_since = [&](const RunStanding& run) { return run.listed.may_overlap(seal, reached); };
  const bool has_gone_on =
      std::ranges::any_of(catalog.runs(std::bind_front(&HeldCameras::includes, &cameras)), is_since);
  return has_gone_on ? ClusterTime{} : seal;
}

}  // namespace framealign
