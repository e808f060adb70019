#pragma once

#include <map>
#include <vector>

#include "node/store/store.h"

namespace framealign {

// Goes through saved entries of many cameras from the newest segment to the oldest, and by their place within each.
// Cameras are interleaved there, so this makes a few long reads where one camera at a time would make one for each
// frame.
class Sweep {
 public:
  explicit Sweep(const Ring& ring) : ring_(ring) {}

  void add(StoredCamera& camera, RangeSet entries);
  void clear() { stretches_.clear(); }
  bool done() const { return stretches_.empty(); }
  // The next ones that are still on disk, up to about `bytes`.
  std::vector<Store::Wanted> take(size_t bytes);

 private:
  struct Stretch {
    StoredCamera* camera = nullptr;
    RangeSet entries;
  };

  // A ring that repair filled has its newest frames first, so the order of writing does not give their age.
  using Place = std::pair<ClusterTime, uint64_t>;

  Place place_of_last(const Stretch& stretch) const;

  const Ring& ring_;
  std::multimap<Place, Stretch, std::greater<>> stretches_;  // by the place of their last entry
};

}  // namespace framealign
