#pragma once

#include "switcher/gstreamer/elements.h"
#include "switcher/lockstep/lane.h"
#include "switcher/receiver/sound_decoder.h"

namespace framealign::switcher::gstreamer {

inline constexpr const char* kPictureCaps =
    "video/x-raw, format={I420, Y42B, Y444, I420_10LE, I422_10LE}, width=[1, max], height=[1, max], "
    "framerate=[1/1, 1000/1]";
inline constexpr const char* kSoundCaps =
    "audio/x-raw, format=F32LE, layout=interleaved, rate=48000, channels={1, 2, 6, 8}";

struct Described {
  Held<GstBuffer> buffer;  // with no time yet
  Held<GstCaps> caps;
};

Described copy_of(const AVFrame& picture, FrameRate rate, bool tells_of_fields);
Held<GstCaps> sound_caps(int channels);
Described copy_of(const Sound& sound, int channels);  // mixed to so many, as audioconvert would

}  // namespace framealign::switcher::gstreamer
