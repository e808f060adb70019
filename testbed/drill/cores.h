#pragma once

#include <cstdint>
#include <vector>

#include "base/core/result.h"

namespace framealign::drill {

using Cores = std::vector<uint32_t>;

// Sets `each` of this process's cores aside for each node, and confines the caller and what it starts to the rest.
Result<std::vector<Cores>> set_cores_aside(size_t nodes, uint32_t each);
Result<> confine_to(const Cores& cores);

}  // namespace framealign::drill
