#pragma once

#include "base/core/limits.h"

// The figures that decide when an agent sends, spools and gives way.
namespace framealign::uplink {

inline constexpr Duration kTick = 50ms;
inline constexpr Duration kRoomPoll = 2ms;     // while a frame waits for room in a socket
inline constexpr Duration kBudgetPoll = 10ms;  // while the backlog waits for its budget

// What a socket may hold unsent, in time of the machine's cameras. What is in a socket can no longer be overtaken.
inline constexpr Duration kLiveQueue = 50ms;
inline constexpr Duration kShortLiveQueue = 25ms;  // on an uplink that has no room for two copies
inline constexpr Duration kBacklogQueue = 10ms;
inline constexpr size_t kLeastQueueBytes = size_t{16} << 10;
inline constexpr int kMostStretch = 8;  // of the latter, in a socket that keeps running empty
static_assert(kBacklogQueue < kShortLiveQueue, "a backlog must leave room for live frames");
static_assert(kBacklogQueue > 4 * kRoomPoll, "or polling would hold the backlog below its budget");

// Longer than a node's failure or an ordinary outage delays an acknowledgement, so that neither costs a write. The rest
// of the promised second is for the next tick and the write.
inline constexpr Duration kSpoolAfter = 800ms;
// A frame that has spent that time waiting for the clock still gets this long to be acknowledged first.
inline constexpr Duration kUsualTimeToSave = 100ms;
// A copy that one store was to pass to another is sent directly if it has not been confirmed by then.
inline constexpr Duration kRelayTimeout = 2s;

// A watermark allows for a camera that has yet to open: 2.1 s in its encoder, and a guessed time that errs 1 s early.
inline constexpr Duration kUnannouncedFrames = 3200ms;
// It waits this long for an open run's encoder. After that it takes the picture to be still.
inline constexpr Duration kLongestEncoderStall = 10s;
// A pipe outlasts its agent by this long, and an encoder that holds frames is given as long.
inline constexpr Duration kSuccessorWithin = 30s;

// Sockets that have a queue for this long mean a full uplink. A burst of keyframes is over sooner.
inline constexpr Duration kFullAfter = 300ms;
inline constexpr Duration kPathQueue = 30ms;    // the same for a queue that a deep buffer hides from the sockets
inline constexpr Duration kFirstTrial = 500ms;  // an uplink that is too small for two copies shows it at once
// Two copies are tried again after this long with room. The wait doubles each time that they do not fit.
inline constexpr Duration kLeastOneCopyHold = 2s;
inline constexpr Duration kMostOneCopyHold = 64s;
// Cameras are left out once live frames have waited through several spans in a row, none of which carried them all.
inline constexpr Duration kRateSpan = 250ms;
inline constexpr size_t kSpansToJudge = 4;
static_assert(kFullAfter < kRateSpan * kSpansToJudge, "one copy is tried before any camera is left out");
inline constexpr double kShareToStay = 0.9;  // of what the uplink carried; the rest drains the queue
inline constexpr double kShareToReturn = 0.8;

// A backlog that fills the uplink pauses this long in each period, so that clock probes find the queue empty.
inline constexpr Duration kLull = 120ms;
inline constexpr Duration kLullPeriod = 1s;
static_assert(kLull + kFullAfter + kTick < kLullPeriod, "or a lull would hide that the uplink is full");

// Frames that leave a slow encoder this soon after they were due do not queue behind a backlog, or it would spread.
inline constexpr Duration kSlowEncoderGrace = 1s;
// A backlog that recorders are about to pass goes on from this far ahead of them.
inline constexpr Duration kHeadStart = 3s;

// Saving is put off only for frames that are this far from being overwritten.
inline constexpr Duration kMarginForPutOff = 10s;

// A frame whose take is gone is dated this long before it arrived, give or take the slack. A guess that was too late
// would shut out the well-timed frames after it, which an encoder may have held for 2 s.
inline constexpr Duration kOrphanCaution = 3500ms;
inline constexpr Duration kOrphanSlack = 250ms;
// The time of day dates them, and it may have been set since. A longer pause than the first of these is not believed,
// since it could put them outside the history. Nor is one over the second, if it puts them before the spool's others.
inline constexpr Duration kLongestOrphanPause = kDefaultHistory;
inline constexpr Duration kShortOrphanPause = 2500ms;

}  // namespace framealign::uplink
