#pragma once

#include <vector>

#include "apps/status/overview.h"

namespace framealign {

// What is wrong now, and what to do about it. A cause is named once: an offline machine's cameras are not listed too.
std::vector<Problem> diagnose(const Overview& overview);

std::string describe_clock(const ClockReport& clock);  // for one that is not certified

}  // namespace framealign
