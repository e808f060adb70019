#pragma once

namespace framealign {

inline constexpr double kLossOfAFullLink = 0.18;  // more than any path that is worth using loses by itself

}  // namespace framealign
