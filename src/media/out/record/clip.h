#pragma once

#include "media/out/past_span.h"
#include "media/out/record/clip_bounds.h"
#include "media/out/record/destination.h"

namespace framealign::media {

struct ClipTimes {
  PastTimes span;                    // with no end, it runs up to now
  Duration patience = 5s;            // for a camera whose frames have not been saved yet
  std::optional<ClipBounds> bounds;  // in place of `span`
};

// Writes a file for each camera from history. All start at the same instant, wherever their keyframes fall.
Result<> clip(const Selection& named, const Destination& to, const ClipTimes& times);

}  // namespace framealign::media
