#pragma once

#include "base/core/limits.h"
#include "cluster/links/sessions.h"
#include "playout/output/timing.h"

namespace framealign {

// A client that takes no group for this long has missed the age limit anyway, so only its cursor is kept.
inline constexpr Duration kLongestClientStall = 1s;
// A gateway says something at every check, so a client takes this much silence for its death.
inline constexpr Duration kGatewaySilenceLimit = 3 * Sessions::kCheckInterval;
static_assert(kGatewaySilenceLimit + kCreditAhead < 2s,
              "a client must resume at another gateway within the promised time");

}  // namespace framealign
