#pragma once

#include <string>

#include "base/wire/genlock.h"
#include "media/timing/path_growth.h"
#include "media/timing/retimer.h"
#include "media/timing/trim.h"
#include "media/transport/input.h"

namespace framealign::media {

struct IngestOptions {
  std::string camera;
  InputOptions input;
  TimingOptions timing;
  Trim trim;
  PathGrowth path;
  Genlock genlock = Genlock::undeclared;
  bool with_sound = true;
  // --no-hold: cuts the wait for each picture from a frame period to 0.3 ms. It is off because a picture is damaged if
  // the encoder ever stops starting a packet for each frame. Turn it on for an encoder that is known to keep doing so,
  // where that period matters. See PictureCutter and journal/ordinary-streams.md.
  bool trust_habit = false;
};

}  // namespace framealign::media
