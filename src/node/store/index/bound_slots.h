#pragma once

#include <map>

#include "cluster/links/writer_link.h"
#include "node/store/index/stored_camera.h"

namespace framealign {

// The logs that have slots on one store's link to another. Their ids are the slots.
class BoundSlots {
 public:
  void bind(WriterLink& link, StoredCamera& camera) {
    if (bound_.try_emplace(camera.id, camera).second) link.send(Claim{camera.id, camera.name});
  }

  // So that both stores can forget those logs.
  void release_spent(WriterLink& link) {
    std::erase_if(bound_, [&](const auto& item) {
      const bool is_spent = item.second->holds_nothing();
      if (is_spent) link.send(Release{item.first});
      return is_spent;
    });
  }

  void clear() { bound_.clear(); }

 private:
  std::map<uint32_t, PinnedCamera> bound_;
};

}  // namespace framealign
