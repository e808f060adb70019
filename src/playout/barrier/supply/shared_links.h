#pragma once

#include "playout/barrier/supply/feeds.h"

namespace framealign {

// The links of a relay that is inside an output's own process. The output reports them as its own.
struct SharedLinks {
  Feeds& feeds;
  std::vector<LinkReport> reports;  // of the last second
};

}  // namespace framealign
