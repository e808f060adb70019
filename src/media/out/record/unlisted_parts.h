#pragma once

#include "media/out/record/destination.h"
#include "media/out/record/record_state.h"

namespace framealign::media {

// Release 19e255a8 did not store how long its ended files were, or what they held. This works that out from the marks,
// for each that has lost its end, and lists it as longer than it is.
Result<> list_damaged_parts(const Destination& to, CameraState& camera);

}  // namespace framealign::media
