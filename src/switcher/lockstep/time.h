#pragma once

#include "base/core/time.h"

namespace framealign::switcher {

using SwitcherTime = TimeOn<struct SwitcherTag>;  // the clock that OBS or a GStreamer pipeline ticks by

// The other cameras wait this long for one camera's decoder, and then go on without it.
inline constexpr Duration kLongestDecoding = 200ms;
inline constexpr Duration kTimeToStart = 4s;  // before a camera that has given nothing is missed

}  // namespace framealign::switcher
