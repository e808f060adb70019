#pragma once

#include "apps/status/preshow.h"

// What the links' figures mean for a live frame.
namespace framealign {

// For the resends that get all but one packet in a million through.
Duration time_for_repairs(const LinkReport& link);
Duration time_to_cross(const LinkReport& link);
std::string describe(const LinkReport& link);

Finding check_paths(const Overview& overview);
Finding check_kernels(const Overview& overview);

}  // namespace framealign
