#pragma once

#include <cstdint>

namespace framealign {

// What a node that is short of CPU does without. Each includes those before it.
enum class Relief : uint8_t { none = 0, repair = 1, history = 2, backlogs = 3, saving = 4, cameras = 5 };

// The first steps may be only a busy moment. From here on, its clients must add nothing to its load.
constexpr bool is_overload(Relief relief) { return relief >= Relief::backlogs; }

}  // namespace framealign
