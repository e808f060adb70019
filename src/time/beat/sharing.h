#pragma once

#include "time/beat/grid.h"

// Ticks of several families that may be one exposure take one instant: the oldest beat's, or as near to it as suits
// all.
namespace framealign::beat {

inline constexpr Duration kSharingReach = 400us;  // between two ticks, to which each beat adds its doubt
// Any tick may move this far. Further would crowd free-running cameras into five groups a period.
inline constexpr Duration kLeastRoom = 500us;
inline constexpr Duration kMostRoom = 3ms;
inline constexpr int kFinestSharedLevel = 8;  // above the fastest rate that a frame may have

Sharing sharing_at(const View& view, uint64_t family, ClusterTime time);

// A beat is *dormant* once its genlocked cameras have been away for so long that its ticks may be anywhere. They draw
// no other beat's, but still go to those that are near. An earlier release takes it for a free-running beat.
inline bool is_dormant(const Sharing& sharing) { return sharing.basis == Genlock::free_running && sharing.is_sure; }
inline bool is_awake(const Sharing& sharing) { return sharing.basis != Genlock::free_running; }
// It is dormant, or follows cameras that are declared free-running, and no conductor has heard any other since.
bool awaits_waking(const View& view, uint64_t family, ClusterTime now);

// The instant of a point of one of the view's beats.
ClusterTime shared_time(const View& view, const Beat& beat, const BeatSegment& segment, Step step);

}  // namespace framealign::beat
