#pragma once

#include "base/wire/codec.h"

// How a cluster that has lost its disks is told from the one that had them.
namespace framealign {

// A stretch of a cluster's life in which its disks have lost no record of a take.
struct History {
  uint64_t id = 0;   // random; 0 if it is not known, as in a cluster that an earlier release founded
  uint32_t era = 0;  // that it began with
  ClusterTime began{};
  bool follows_a_wipe = false;  // something remembered an earlier time
  FRAMEALIGN_FIELDS(id, era, began, follows_a_wipe)
  bool operator==(const History&) const = default;
};

// Nodes that remember nothing can give a forgotten era's number to another, but not its start too.
struct EraStart {
  static constexpr bool kNeverGrows = true;
  static constexpr size_t kMostListed = 16;
  uint32_t era = 0;
  ClusterTime start{};
  FRAMEALIGN_FIELDS(era, start)
  bool operator==(const EraStart&) const = default;
};

}  // namespace framealign
