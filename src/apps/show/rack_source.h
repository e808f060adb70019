#pragma once

#include <filesystem>
#include <string>

#include "base/core/host.h"

namespace framealign::show {

// Finds a node's rack in the show file. A mistake there must not keep a node from starting, or take its rack away, so
// the last good answer is kept in `memory`.
struct RackSource {
  std::string node;
  std::filesystem::path file;  // may be empty, or absent
  std::filesystem::path memory;

  std::string read(Host& host) const;  // empty if the file gives it none
};

}  // namespace framealign::show
