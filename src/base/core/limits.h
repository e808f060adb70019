#pragma once

#include <algorithm>
#include <cstddef>

#include "base/core/time.h"

namespace framealign {

// The promises.
inline constexpr Duration kHalfWindow = 4150us;  // a frame's true capture time is this close to its instant
inline constexpr Duration kMaxLiveAge = 1500ms;
inline constexpr Duration kDefaultDelay = 1400ms;
inline constexpr Duration kMinDelay = 20ms;
inline constexpr Duration kMaxDelay = 1480ms;
static_assert(kMaxDelay + 2 * kHalfWindow < kMaxLiveAge);
// A machine that is cut off for 60 s loses nothing. It then needs a little longer to reconnect.
inline constexpr Duration kLeastHistory = 75s;
inline constexpr Duration kDefaultHistory = 2min;  // what rings and backlogs grow to hold, unless given a size
// Past this round trip, an idle link takes a good part of a frame's time to spare to reach a show's rate.
inline constexpr Duration kFarPath = 15ms;
// A store may keep a live frame back for this part of its time to spare, to send it together with others.
constexpr Duration longest_batching(Duration time_to_spare) { return std::min(time_to_spare, kMaxLiveAge) / 8; }

// Past these, input is refused.
inline constexpr size_t kMaxFrameBytes = size_t{30} << 20;
inline constexpr size_t kMaxBodyBytes = (size_t{1} << 24) - 1;
inline constexpr size_t kMaxDatagramBytes = 1200;
inline constexpr size_t kMaxNameBytes = 128;
inline constexpr size_t kMaxCamerasPerAgent = 1024;
inline constexpr size_t kMaxCamerasPerOutput = 16384;
inline constexpr size_t kMaxCamerasPerNode = 65536;
inline constexpr size_t kMaxConnectionsPerNode = 8192;
inline constexpr size_t kMaxBundleFrames = 64;

}  // namespace framealign
