#include "node/store/index/sweep.h"

namespace framealign {
namespace {

constexpr size_t kMaxEntriesAtOnce = 256;

Position last_of(const RangeSet& entries) { return {entries.ranges().back().run, entries.ranges().back().end - 1}; }

}  // namespace

Sweep::Place Sweep::place_of_last(const Stretch& stretch) const {
  const std::optional<Held> held = stretch.camera->about_saved(last_of(stretch.entries));
  if (!held) return {ClusterTime::max(), 0};
  return {ring_.segment(held->offset / kSegmentBytes).rank, ring_.written_before(held->offset)};
}

void Sweep::add(StoredCamera& camera, RangeSet entries) {
  if (entries.empty()) return;
  Stretch stretch{&camera, std::move(entries)};
  const Place place = place_of_last(stretch);
  stretches_.emplace(place, std::move(stretch));
}

std::vector<Store::Wanted> Sweep::take(size_t bytes) {
  std::vector<Store::Wanted> wanted;
  for (size_t total = 0; !done() && total < bytes && wanted.size() < kMaxEntriesAtOnce;) {
    auto next = stretches_.extract(stretches_.begin());
    auto& [camera, entries] = next.mapped();
    const Position position = last_of(entries);
    if (const std::optional<Held> held = camera->about_saved(position)) {
      wanted.push_back({camera, position});
      total += held->payload_bytes;
    } else {
      entries = entries.shared_with(camera->saved);
    }
    entries.remove(Range::of(position));
    if (entries.empty()) continue;
    next.key() = place_of_last(next.mapped());
    stretches_.insert(std::move(next));
  }
  return wanted;
}

}  // namespace framealign
