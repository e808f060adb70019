#pragma once

#include <string>

#include "base/wire/genlock.h"
#include "media/timing/retimer.h"
#include "media/timing/trim.h"
#include "media/transport/input.h"

namespace framealign::media {

struct IngestOptions {
  std::string camera;
  InputOptions input;
  TimingOptions timing;
  Trim trim;
  Genlock genlock = Genlock::undeclared;
  bool with_sound = true;
  bool trust_habit = false;  // see PictureCutter
};

}  // namespace framealign::media
