#pragma once

#include "base/core/lifetime.h"
#include "node/store/sweep.h"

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
  Sweep unread_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
