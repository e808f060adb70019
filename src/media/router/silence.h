#pragma once

#include "playout/barrier/group.h"

namespace framealign::media {

// A frame of silence that can follow this frame of sound, any number of times. Empty if libavcodec cannot make one.
Bytes silence_like(const Frame& sound);

}  // namespace framealign::media
