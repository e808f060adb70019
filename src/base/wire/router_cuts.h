#pragma once

#include "base/wire/manifest.h"

namespace framealign {

// In the catalog: what one of a router's destinations has lately shown. Recorders keep it for an editor.
struct RouterCuts {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr size_t kMost = 1024;

  struct Cut {
    WallTime time{};     // of the camera's first picture there
    std::string camera;  // empty for anything but a live camera, such as a replay
    FRAMEALIGN_FIELDS(time, camera)
  };

  std::string destination;
  std::vector<Cut> cuts;
  FRAMEALIGN_FIELDS(destination, cuts)
};

}  // namespace framealign
