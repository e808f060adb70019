#pragma once

#include <string>
#include <vector>

#include "apps/status/model/overview.h"

namespace framealign {

struct PreshowOptions {
  Duration history = 2min;  // wanted with one node down
  size_t cameras = 1;       // the fewest that should be on air
};

struct Finding {
  std::string topic;
  std::string summary;
  std::vector<std::string> reasons;  // empty if it passed
  std::vector<std::string> warnings;
};

// Whether the show that is running now is fit to go on air, and would survive the loss of any one node or rack.
std::vector<Finding> check_preshow(const Overview& overview, const PreshowOptions& options);

}  // namespace framealign
