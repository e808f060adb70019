#pragma once

#include <filesystem>
#include <string>

#include "apps/show/blocks.h"
#include "base/core/host.h"

namespace framealign::show {

// Finds a node's rack and second address in the show file. A mistake there must not keep a node from starting, or take
// those away, so the last good answer is kept in the node's folder.
struct NodeSource {
  std::string node;
  std::filesystem::path file;  // may be empty, or absent
  std::filesystem::path folder;

  NodeBlock read(Host& host) const;
};

}  // namespace framealign::show
