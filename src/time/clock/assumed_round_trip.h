#pragma once

#include <string_view>

namespace framealign {

// What a distant clock reports while it is locked. Only `check` minds it, since it is most likely right.
inline constexpr std::string_view kRoundTripIsAssumed =
    "its clock assumes that no queue stood in its long path when it started; set declared_round_trip_ms to the least "
    "that ping shows while the path is idle";

}  // namespace framealign
