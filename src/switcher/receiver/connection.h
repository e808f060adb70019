#pragma once

#include <string>

#include "base/core/limits.h"

namespace framealign::switcher {

// What all of a switcher's cameras have in common.
struct Connection {
  std::string name;      // what status calls the output
  std::string settings;  // a file; if empty, the one that the commands would read
  std::string key_file;  // in place of the settings' output key
  Duration delay = kDefaultDelay;
  bool takes_rough = false;  // cameras whose time is known too roughly to align them

  bool operator==(const Connection&) const = default;
};

}  // namespace framealign::switcher
