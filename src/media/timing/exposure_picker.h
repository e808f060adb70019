#pragma once

#include "base/wire/encoder_messages.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// A timecode names an exposure, but times it only to a frame. This moves a genlocked camera's time to the nearest of
// the beat's ticks, if anchored cameras give one. Otherwise the label is taken for the exposure's own time.
void pick_exposure(Captured& labelled, const HouseTime& house, Duration period);

}  // namespace framealign::media
