#pragma once

#include <map>

#include "base/wire/entry.h"

namespace framealign {

// The time for which a recording is owed one log.
struct Period {
  ClusterTime since{};
  ClusterTime until = ClusterTime::max();
  // A guessed time can be later than the true one. So each run's entries before this index are owed whatever they say.
  std::map<RunId, uint64_t> doubted;

  uint64_t doubted_in(RunId run) const { return doubted.contains(run) ? doubted.at(run) : 0; }
  bool is_over_at(Position position, ClusterTime time) const {
    return time > until && position.index >= doubted_in(position.run);
  }
};

}  // namespace framealign
