#pragma once

#include <optional>

#include "base/wire/view.h"

namespace framealign {

// For this long into an era or a take, frames wait for their family's first beat, which then reaches back to them.
inline constexpr Duration kFirstBeatWithin = 3s;

struct ChosenInstant {
  ClusterTime instant{};
  ClusterTime tick{};
};

// The coarsest candidate later than `after` whose window holds all of [earliest, latest]. Empty if there is none.
// It works with no beat for this rate too, on a grid that every machine derives alike.
std::optional<ChosenInstant> choose_instant(const View& view, FrameRate rate, ClusterTime earliest, ClusterTime latest,
                                            ClusterTime after);

// The first tick of a camera at this rate that is later than `after`.
ClusterTime next_tick(const View& view, FrameRate rate, ClusterTime after);

bool has_beat(const View& view, FrameRate rate);

// Whether a fitted beat for this rate is in force at `time`, so that genlocked exposures will stay together.
bool beat_settled(const View& view, FrameRate rate, ClusterTime time);

}  // namespace framealign
