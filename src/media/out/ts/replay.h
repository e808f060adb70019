#pragma once

#include "media/common/endpoint.h"
#include "media/out/past_span.h"

namespace framealign::media {

inline constexpr double kSlowestReplay = 0.05;
inline constexpr double kFastestReplay = 8;

// As serve(), but from history, once there is a reader. Each camera begins at its last keyframe before the start.
// Stamps are the live stream's at the start, and from there stretched by the speed. There is sound only at a speed
// of 1.
Result<> replay(Selection selection, const Endpoint& to, const PastTimes& times, double speed);

}  // namespace framealign::media
