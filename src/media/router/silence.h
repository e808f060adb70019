#pragma once

#include <optional>

#include "media/common/codec.h"
#include "playout/barrier/group.h"

namespace framealign::media {

// A frame of silence that can follow this frame of sound, any number of times. Empty if libavcodec cannot make one.
Bytes silence_like(const Frame& sound);

// Puts silence in the place of one track's frames.
class Muter {
 public:
  std::optional<Frame> mute(Frame sound);  // empty if there is no silence in its format

 private:
  std::optional<TrackFormat> format_;
  Bytes silence_;
};

}  // namespace framealign::media
