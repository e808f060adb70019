#pragma once

#include "playout/barrier/supply/feeds.h"

namespace framealign {

// The links of a relay that is inside an output's own process. The output answers for them as if they were its own.
struct SharedLinks {
  Feeds& feeds;
  bool are_full = false;
  std::vector<LinkReport> reports;  // of the last second
};

}  // namespace framealign
