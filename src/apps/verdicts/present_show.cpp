#include "apps/verdicts/present_show.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "base/wire/hold.h"
#include "base/wire/seal.h"

namespace framealign {
namespace {

constexpr Duration kTimeToPackUp = 5min;  // in which machines are stopped, and `finish` may be repeated

// The end of the last time when none of them ran, and after which one of them captured.
ClusterTime end_of_last_break(const Catalog& catalog, const std::set<std::string>& machines) {
  std::multimap<ClusterTime, const KnownSource*> by_start;
  for (const KnownSource& source : catalog.sources() | std::views::values) {
    if (machines.contains(source.manifest.machine)) by_start.emplace(source.manifest.began, &source);
  }
  ClusterTime covered_until = ClusterTime::min();
  ClusterTime resumed{};
  ClusterTime captured_since{};
  for (const auto& [began, source] : by_start) {
    const Manifest& manifest = source->manifest;
    if (began > covered_until && covered_until != ClusterTime::min()) resumed = began;
    if (std::ranges::any_of(manifest.runs,
                            [&](const ManifestRun& run) { return run.may_overlap(resumed, ClusterTime::max()); }))
      captured_since = resumed;
    const Duration time_to_restart = manifest.said_goodbye ? 0ns : kDefaultHistory;
    covered_until = catalog.is_open(manifest.source) ? ClusterTime::max()
                                                     : std::max(covered_until, ran_until(*source) + time_to_restart);
  }
  return captured_since;
}

ClusterTime start_of_recordings(const Catalog& catalog) {
  std::optional<ClusterTime> start;
  for (const Hold& hold : holds_in(catalog)) {
    if (hold.state == HoldState::recording) start = std::min(hold.from, start.value_or(hold.from));
  }
  ClusterTime last_began{};
  for (const KnownSource& source : catalog.sources() | std::views::values)
    last_began = std::max(last_began, source.manifest.began);
  return std::min(start.value_or(ClusterTime{}), last_began);
}

}  // namespace

ClusterTime ran_until(const KnownSource& source) {
  ClusterTime until = std::max(source.manifest.began, source.watermark.through);
  for (const ManifestRun& run : source.manifest.runs) until = std::max(until, run.latest);
  return until;
}

ClusterTime start_of_present_show(const Catalog& catalog, const std::set<std::string>& machines) {
  return machines.empty() ? ClusterTime{}
                          : std::max(end_of_last_break(catalog, machines), start_of_recordings(catalog));
}

bool is_of_a_finished_show(const Catalog& catalog, const KnownSource& stopped, ClusterTime now) {
  const ClusterTime seal = last_seal(catalog);
  const auto is_since = [&](const ManifestRun& run) { return run.latest > seal; };
  return seal != ClusterTime{} && now > seal + kTimeToPackUp && ran_until(stopped) <= seal + kTimeToPackUp &&
         std::ranges::none_of(stopped.manifest.runs, is_since);
}

}  // namespace framealign
