#pragma once

#include <algorithm>
#include <map>

#include "base/core/time.h"

namespace framealign {

// The places of complete readers near the end of the history. One that stands still is soon forgotten.
class TrailingReaders {
 public:
  void note(const void* reader, ClusterTime place, MachineTime now) {
    std::erase_if(readers_, [&](const auto& item) { return item.second.counts_until < now; });
    readers_[reader] = {place, now + kPatience};
  }

  bool any_before(ClusterTime time, MachineTime now) const {
    return std::ranges::any_of(
        readers_, [&](const auto& item) { return item.second.place < time && now <= item.second.counts_until; });
  }

 private:
  static constexpr Duration kPatience = 2s;

  struct Reader {
    ClusterTime place;
    MachineTime counts_until;
  };

  std::map<const void*, Reader> readers_;
};

}  // namespace framealign
