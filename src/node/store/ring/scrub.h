#pragma once

#include "base/core/lifetime.h"
#include "node/store/index/sweep.h"

namespace framealign {

// Reads back everything on disk, newest first, after a start and after each time that the disk has failed. Until it is
// done, nothing there counts as a copy.
class Scrub {
 public:
  Scrub(Host& host, Store& store);

 private:
  void read_next();

  Host& host_;
  Store& store_;
  Sweep unread_;
  std::optional<uint64_t> began_after_;  // so many outages
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
