#include "node/catalog/silent_sources.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"

namespace framealign {

bool SilentSources::review(MachineTime now, ClusterTime present) {
  const size_t before = silences_.size();
  for (const auto& [id, source] : catalog_.sources()) {
    if (source.manifest.said_goodbye || catalog_.is_heard(id, now) || !catalog_.is_open(id)) continue;
    const Silence begun{source.heard_at.value_or(now), source.watermark.through};
    silences_.try_emplace(id, begun).first->second.lasted_until = present;
  }
  const bool has_grown = silences_.size() > before;
  const size_t ended = std::erase_if(silences_, [&](const auto& item) {
    const auto& [id, silence] = item;
    return !catalog_.sources().contains(id) || !catalog_.is_open(id) ||
           (catalog_.is_heard(id, now) && catalog_.through(id) > silence.lasted_until);
  });
  ClusterTime any_from = ClusterTime::max();
  for (const auto& [id, silence] : silences_) {
    if (now - silence.since <= kLeastHistory) any_from = std::min(any_from, silence.listed_through);
  }
  return std::exchange(any_from_, any_from) != any_from || has_grown || ended > 0;
}

UnlistedRuns SilentSources::unlisted_runs(const std::string& camera, RunId newest_run, bool is_idle) const {
  if (silences_.empty()) return {};
  const ClusterTime from = is_idle ? any_from_ : ClusterTime::max();
  const std::optional<RunStanding> run = catalog_.run(camera, newest_run);
  if (!run) return {from};
  auto own = silences_.find(run->source);
  if (own == silences_.end()) own = silences_.find(catalog_.successor_of(run->source).value_or(0));
  return own == silences_.end() ? UnlistedRuns{from} : UnlistedRuns{std::min(from, own->second.listed_through), true};
}

void add_machines(CameraList& list, const Catalog& catalog, MachineTime now) {
  for (const auto& [id, source] : catalog.sources()) {
    if (!catalog.is_open(id)) continue;
    const uint64_t machine = hash_of(bytes_of(source.manifest.machine));
    const Duration silence = source.heard_at ? now - *source.heard_at : kLeastHistory;
    if (catalog.is_heard(id, now)) {
      list.heard.push_back(machine);
    } else if (silence > kLeastHistory) {
      list.long_silent.push_back({machine, silence});
    } else {
      list.silent.push_back({machine, silence});
      list.longest_silence = std::max(list.longest_silence, silence);
    }
  }
}

}  // namespace framealign
