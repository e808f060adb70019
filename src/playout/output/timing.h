#pragma once

#include <algorithm>

#include "base/core/limits.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// A live output takes each frame as soon as a store has it, since all its time to spare may be needed. Its credit
// reaches this far into the future, so that frames keep coming while its requests are held up.
inline constexpr Duration kCreditAhead = 1s;
inline constexpr Duration kAdvanceInterval = 50ms;
// A frame that one store has noticed and the source has not delivered is fetched by this long before it is due.
inline constexpr Duration kFetchBeforeDue = 90ms;

// For a new link to open and reach a show's rate, on a path that loses packets.
inline constexpr int kRoundTripsToWarmUp = 20;

// A frame that reaches a node this long before it is due is promised.
inline constexpr Duration kPromisedMargin = 100ms;
static_assert(kFetchBeforeDue < kPromisedMargin);
// One with this much to spare gets through if nothing fails, so it is never called late.
inline constexpr Duration kUsualMargin = 25ms;
// A very short delay leaves no frame that much time.
constexpr Duration oldest_in_time(Duration delay) { return delay - std::min(kUsualMargin, delay / 3); }
constexpr Duration delay_with(Duration oldest_in_time) {
  return oldest_in_time + std::min(kUsualMargin, oldest_in_time / 2);
}
// Up to this delay, there is too little time to notice that a frame is missing and to fetch it.
inline constexpr Duration kShortDelay = 40ms;

// After a longer stall, the frames that a decoder must catch up on would delay others, and a keyframe is near.
inline constexpr Duration kUsualLateReach = 200ms;
// The other half of what the age limit leaves is for handing the frame over.
constexpr Duration late_reach_at(Duration delay, Duration wanted) {
  return std::min(wanted, (kMaxLiveAge - delay) / 2);
}

// A complete output stays this far behind the present. By then a jump of the time has been measured.
inline constexpr Duration kRecorderTrail = 450ms;
// A camera with no open run may still produce frames this old: 2 s in an encoder, and 2 s until a cut is noticed.
inline constexpr Duration kEncoderAllowance = 4500ms;
// Agents reconnect, and tell of their runs, sooner than this.
inline constexpr Duration kQuietWait = 5s;
// For a machine or a node that makes no progress. A machine that is cut off for 60 s must lose nothing.
inline constexpr Duration kDefaultPatience = 2min;
static_assert(kDefaultPatience > kLeastHistory);

// Frames at or before this instant might be past the age limit by the time that an application has them.
constexpr ClusterTime too_old_at(const ClockReading& now) {
  constexpr Duration kHandOverMargin = 2ms;
  return now.estimate + now.bound + kHalfWindow + kHandOverMargin - kMaxLiveAge;
}

}  // namespace framealign
