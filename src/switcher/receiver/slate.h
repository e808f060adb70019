#pragma once

#include <string>

#include "switcher/lockstep/lane.h"

namespace framealign::switcher {

// A picture that names a camera and says why it is absent. It has the size and format of `last`, if there is one, so
// that it takes the camera's place in a scene. Null if it cannot be drawn.
Picture draw_slate(const std::string& camera, const std::string& reason, const Picture& last);

}  // namespace framealign::switcher
