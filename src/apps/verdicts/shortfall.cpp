#include "apps/verdicts/shortfall.h"

#include <fmt/ranges.h>

#include <cmath>
#include <ranges>

#include "base/core/track_name.h"
#include "base/wire/debts.h"
#include "base/wire/owed.h"
#include "time/clock/held_runs.h"

namespace framealign {
namespace {

constexpr size_t kMostNamed = 4;

RangeSet said_to_be_saved(const Catalog& catalog, const RunStanding& run) {
  if (run.listed.saved) return set_of({{run.listed.run, 0, run.entries}});
  RangeSet saved;
  for (const RunProgress& progress : catalog.sources().at(run.source).watermark.progress) {
    if (progress.run == run.listed.run && progress.camera == run.listed.camera)
      saved = set_of({{progress.run, 0, progress.entries}}).without(set_of(progress.unsaved));
  }
  return saved;
}

// A recorder calls the rest of a run lost when its machine is given up. That word lapses if the machine returns.
bool is_owed_again(const MissedRange& missed, const RunStanding& run, const ShortfallFacts& facts) {
  if (missed.loss != Loss::lost || facts.is_given_up(run.source)) return false;
  return (missed.entries.end == ManifestRun::kOpen && !run.listed.cut_short) || facts.nodes_keep_more ||
         !run.to_come.shared_with(set_of({missed.entries})).empty();
}

void count_missed(const HeldCamera& camera, const MissedRange& missed, const ShortfallFacts& facts,
                  HoldShortfall& shortfall) {
  const std::optional<RunStanding> run = facts.catalog.run(camera.name, missed.entries.run);
  RangeSet frames = set_of({missed.entries});
  // Nobody can count what a dead source had captured beyond its last word.
  if (missed.entries.end == ManifestRun::kOpen) frames = run ? frames_of(*run).shared_with(frames) : RangeSet();
  if (run && is_owed_again(missed, *run, facts)) {
    const RangeSet again = owed(&camera, frames);
    shortfall.lacked.add(camera.name, again.size());
    shortfall.awaits_a_source |= !again.shared_with(run->to_come).empty();
    frames.remove(again);
  }
  const bool has_no_machine = missed.loss == Loss::lost && run && facts.is_given_up(run->source);
  const uint64_t unsaved = has_no_machine ? frames.without(said_to_be_saved(facts.catalog, *run)).size() : 0;
  shortfall.given_up.add(camera.name, unsaved);
  shortfall.lost[missed.loss].add(camera.name, frames.size() - unsaved);
}

// Only a recorder that has read a run knows at which frames its own time begins and ends.
double part_within(const Hold& hold, const RunStanding& run, const Catalog& catalog) {
  const ManifestRun& listed = run.listed;
  const ClusterTime first = listed.eras.empty() ? listed.earliest : listed.eras.front().first.instant;
  const ClusterTime last = listed.open() ? catalog.sources().at(run.source).watermark.through : listed.latest;
  if (first == ClusterTime{} || last <= first || has_turned_up_late(hold, run)) return 1;
  const Duration within = std::min(last, hold.to) - std::max(first, hold.start_of(listed.camera));
  return to_seconds(std::max(within, 0ns)) / to_seconds(last - first);
}

void count_unsettled(const Hold& hold, const RunStanding& run, const ShortfallFacts& facts, HoldShortfall& shortfall) {
  RangeSet frames = unsettled_frames(hold, run, facts.eras);
  if (frames.empty()) return;
  const std::string& camera = run.listed.camera;
  const double part = frames.size() == frames_of(run).size() ? part_within(hold, run, facts.catalog) : 1;
  if (facts.is_given_up(run.source)) {
    shortfall.given_up.add(camera, frames.shared_with(run.to_come).size());
    frames.remove(run.to_come);
  }
  const RangeSet lacked = frames.without(set_of(run.listed.dropped));
  if (part < 1 && !lacked.empty()) {
    const double about = std::round(part * static_cast<double>(lacked.size()));
    shortfall.lacked.add_about(camera, static_cast<uint64_t>(std::max(about, 1.0)));
  } else {
    shortfall.lacked.add(camera, lacked.size());
  }
  shortfall.awaits_a_source |= !lacked.shared_with(run.to_come).empty();
  shortfall.lost[Loss::dropped].add(camera, frames.size() - lacked.size());
}

}  // namespace

// A pattern takes only the pictures that the key covers.
std::set<std::string> forbidden_to(const Hold& hold, const Catalog& catalog, const EraMap& eras) {
  if (key_covers(hold.key_cameras, {"*"})) return {};
  const CameraChoice asked(hold.cameras);
  std::vector<std::string> of_sound = hold.cameras;
  std::erase_if(of_sound, [](const std::string& each) { return !each.ends_with(kAnySound); });
  const CameraChoice sound(of_sound);
  const auto is_forbidden = [&](const std::string& log) {
    const std::string picture = camera_of(log);
    return !key_allows(hold.key_cameras, log) &&
           (picture == log ? asked.names().contains(log)
                           : sound.includes(log) && key_allows(hold.key_cameras, picture));
  };
  std::set<std::string> cameras;
  for (const RunStanding& run : catalog.runs(is_forbidden)) {
    if (may_be_in(hold, run.listed, eras) && !frames_of(run).empty()) cameras.insert(run.listed.camera);
  }
  return cameras;
}

std::string Tally::text() const {
  uint64_t frames = 0;
  for (const uint64_t each : by_camera_ | std::views::values) frames += each;
  const size_t others = by_camera_.size() - std::min(by_camera_.size(), kMostNamed);
  return fmt::format("{}{} frames of {}{}", is_rough_ ? "about " : "", frames,
                     fmt::join(by_camera_ | std::views::keys | std::views::take(kMostNamed), ", "),
                     others > 0 ? fmt::format(" and {} more", others) : "");
}

HoldShortfall shortfall_of(const Hold& hold, const ShortfallFacts& facts) {
  HoldShortfall shortfall{.forbidden = forbidden_to(hold, facts.catalog, facts.eras)};
  for (const HeldCamera& camera : hold.progress) {
    for (const MissedRange& missed : camera.missed) count_missed(camera, missed, facts, shortfall);
    shortfall.in_chunks.add(camera.name, set_of(camera.in_chunks).size());
    if (camera.missed_uncounted) shortfall.uncounted.insert(camera.name);
  }
  HeldCameras cameras(hold);
  for (const RunStanding& run : facts.catalog.runs(std::bind_front(&HeldCameras::includes, &cameras)))
    count_unsettled(hold, run, facts, shortfall);
  std::erase_if(shortfall.lost, [](const auto& each) { return each.second.empty(); });
  return shortfall;
}

}  // namespace framealign
