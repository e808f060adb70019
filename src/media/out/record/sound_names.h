#pragma once

#include "playout/copier/scope.h"

namespace framealign::media {

SoundNames sound_names(bool is_wanted);

}  // namespace framealign::media
