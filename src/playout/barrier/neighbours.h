#pragma once

#include <vector>

#include "base/wire/view.h"

namespace framealign {

// What a node knows of the way to each store. It knows sooner than a barrier could, and before that barrier starts.
class Neighbours {
 public:
  virtual ~Neighbours() = default;
  // The nodes that were last to fall silent, for at least this long. If there are several, this node is the likely
  // cause.
  virtual std::vector<Address> fell_silent_together(Duration time) const = 0;
  virtual uint64_t distance_to(const Member& member) const = 0;  // the nearer of a camera's holders is its source
};

}  // namespace framealign
