#pragma once

#include <cstddef>

#include "base/core/time.h"

namespace framealign::multiview {

// A page shows live pictures at most this far behind the newest. So a new tile starts at the keyframe before, and one
// that has not got to that keyframe skips to it.
inline constexpr Duration kPageLag = 500ms;
// A frame that misses its group by this much is still in time for a page, which shows each picture at its own instant.
inline constexpr Duration kLateReach = 50ms;
// How much a reel keeps behind its newest frame, and then back to a keyframe.
inline constexpr Duration kLiveKept = 1s;
inline constexpr Duration kReplayKept = 4s;
// A replay is read this far past what a browser has been sent, whatever that asks for.
inline constexpr Duration kReplayAhead = 2s;
static_assert(kPageLag < kLiveKept && kReplayAhead < kReplayKept);

// A reel outlasts its last reader by this much, so that going back to a camera costs nothing.
inline constexpr Duration kLinger = 5s;
inline constexpr Duration kSendInterval = 15ms;
inline constexpr Duration kPullInterval = 20ms;

inline constexpr size_t kMaxReelBytes = size_t{64} << 20;
inline constexpr size_t kMaxReplayReels = 512;
inline constexpr size_t kMaxFeeds = 36;  // of one browser
inline constexpr size_t kMaxViewers = 128;
inline constexpr size_t kMaxViewersPerKey = kMaxViewers / 2;

}  // namespace framealign::multiview
