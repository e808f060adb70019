#pragma once

#include <deque>

#include "node/store/index/prefetch.h"
#include "node/store/index/stored_camera.h"

namespace framealign {

// Calls `visit(camera, item)` for each item, which names a camera's `entries` by its `camera_id`. What the next items
// need of their indexes is loaded meanwhile.
template <class Items, class Visit>
void walk_stretches(std::deque<StoredCamera>& cameras, const Items& items, const Visit& visit) {
  in_staggered_steps(
      items, [&](const auto& item) { cameras[item.camera_id].prefetch_index(); },
      [&](const auto& item) { cameras[item.camera_id].prefetch_index_ends(); },
      [&](const auto& item) { cameras[item.camera_id].index.prefetch_places(item.entries); },
      [&](const auto& item) { visit(cameras[item.camera_id], item); });
}

}  // namespace framealign
