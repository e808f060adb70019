#pragma once

#include <map>
#include <vector>

#include "node/store/store.h"

namespace framealign {

// Goes through saved entries of many cameras from the newest on disk to the oldest. Cameras are interleaved there, so
// this makes a few long reads where one camera at a time would make one for each frame.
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

  uint64_t place_of_last(const Stretch& stretch) const;

  const Ring& ring_;
  std::multimap<uint64_t, Stretch, std::greater<>> stretches_;  // by the place of their last entry
};

}  // namespace framealign
