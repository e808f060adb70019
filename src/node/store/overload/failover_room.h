#pragma once

#include <algorithm>
#include <deque>

#include "node/store/index/stored_camera.h"

namespace framealign {

// By how much a store's frames would grow if another failed. An agent also claims each camera at a store that only
// stands by for it, so this needs no view, and falls to 1 as soon as the store has taken over.
inline double growth_at_a_failover(const std::deque<StoredCamera>& cameras) {
  constexpr double kMostGrowth = 1.5;  // where one of three fails
  double claimed = 0;
  double flowing = 0;
  for (const StoredCamera& camera : cameras) {
    claimed += camera.claim.state() == AgentState::alive ? 1 : 0;
    flowing += camera.demand.rate() > 0 ? 1 : 0;
  }
  return std::clamp(claimed / std::max(flowing, 1.0), 1.0, kMostGrowth);
}

}  // namespace framealign
