#pragma once

#include <optional>
#include <string>
#include <vector>

#include "status/overview.h"

namespace framealign {

// Decides when the power may go: nothing is being captured, all of it is saved, and recorders have read to the end.
class WindDown {
 public:
  // What is still awaited after this look. Empty once it is safe.
  std::vector<std::string> awaited(const Overview& overview);

 private:
  std::optional<ClusterTime> show_end_;  // no frame is later than this
};

}  // namespace framealign
