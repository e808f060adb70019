#pragma once

#include "base/wire/reports.h"
#include "platform/io/real_host.h"

namespace framealign {

inline constexpr Duration kOrderIsAnsweredWithin = 5s;

// Gives an admin's command to one node, and waits for its answer.
Result<> give_order(RealHost& host, const Address& node, CommandKind kind);

}  // namespace framealign
