#pragma once

#include <vector>

#include "core/lifetime.h"
#include "store/store.h"

namespace framealign {

// Reads back everything that a restart found on disk, newest first, so that torn and corrupt records get repaired
// before anyone needs them.
class Scrub {
 public:
  Scrub(Host& host, Store& store);

 private:
  void read_next();

  Host& host_;
  Store& store_;
  std::vector<std::pair<StoredCamera*, RangeSet>> unread_;
  size_t turn_ = 0;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
