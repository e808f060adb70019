#pragma once

#include <vector>

#include "wire/view.h"

namespace framealign {

// What a node knows of the way to each store. It knows sooner than a barrier could, and before that barrier starts.
class Neighbours {
 public:
  virtual ~Neighbours() = default;
  virtual std::vector<Address> silent_for(Duration time) const = 0;
  virtual uint64_t distance_to(const Member& member) const = 0;  // the nearer of a camera's holders is its source
};

}  // namespace framealign
