#include "agent/uplink/era_witness.h"

#include <algorithm>

#include "time/clock/day_map.h"

namespace framealign {

// Only the first view of an era counts, since a later one may be of the era that has taken its number.
void EraWitness::follow(const View& view) {
  if (std::exchange(followed_era_, view.era) == view.era) return;
  const std::vector<EraStart> starts = era_starts(view);
  if (!starts.empty() && starts.back().era == view.era) add(starts.back());
}

void EraWitness::inherit(std::span<const EraStart> noted) {
  const std::vector<EraStart> own = std::exchange(seen_, {});
  for (const EraStart& start : noted) add(start);
  for (const EraStart& start : own) add(start);
  compare();
}

void EraWitness::hear(std::span<const EraStart> of_a_store) {
  if (of_a_store.empty()) return;
  told_.assign(of_a_store.begin(), of_a_store.end());
  compare();
}

void EraWitness::add(const EraStart& start) {
  if (std::ranges::count(seen_, start) == 0) seen_.push_back(start);
  if (seen_.size() > EraStart::kMostListed) seen_.erase(seen_.begin());
}

void EraWitness::compare() {
  for (const EraStart& own : seen_) {
    const bool is_another =
        std::ranges::count(told_, own.era, &EraStart::era) > 0 && std::ranges::count(told_, own) == 0;
    if (is_another && !is_reused(own.era)) reused_.push_back(own.era);
  }
}

bool EraWitness::is_reused(uint32_t era) const { return std::ranges::count(reused_, era) > 0; }

void EraWitness::disown_if_reused(EntryHeader& header) const {
  if (header.kind == EntryKind::end || !is_reused(header.era)) return;
  header.kind = EntryKind::unsynced;
  header.basis = Basis::none;
  header.bound_us = UINT32_MAX;
}

}  // namespace framealign
