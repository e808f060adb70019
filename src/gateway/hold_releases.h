#pragma once

#include <map>

#include "cluster/links/hold_keeper.h"

namespace framealign {

// Releases the holds of clients that have said goodbye. Their outputs may be at rest, or cut off from the nodes, and
// their sessions end at once.
class HoldReleases {
 public:
  explicit HoldReleases(Host& host) : host_(host) {}

  void add(HoldId id, const std::string& name, const Identity& client) {
    if (keepers_.size() >= kMostAtOnce) return;  // status and `finish` name such a hold
    keepers_.try_emplace(id, host_, id, name, client).first->second.publish({.state = HoldState::released});
  }
  void cancel(HoldId id) { keepers_.erase(id); }

  void maintain(const View& view) {
    std::erase_if(keepers_, [](const auto& each) { return each.second.is_stored() || !each.second.refusal().empty(); });
    for (auto& [id, keeper] : keepers_) keeper.maintain(view);
  }

 private:
  static constexpr size_t kMostAtOnce = 256;

  Host& host_;
  std::map<HoldId, HoldKeeper> keepers_;
};

}  // namespace framealign
