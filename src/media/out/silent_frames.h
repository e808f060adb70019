#pragma once

#include <vector>

#include "media/common/codec.h"

namespace framealign::media {

// Silence with the rate, length and channels of this frame of sound, which needs no frame before it. It may be empty.
std::vector<std::byte> silent_frame(const TrackFormat& format, ByteView frame);

}  // namespace framealign::media
