#pragma once

#include <vector>

#include "base/wire/view.h"

namespace framealign {

// From an agent to a node that has yet to see an election. Every seat may have lost its disk, and with that the only
// record of a member that is away.
struct RecalledMembers {
  static constexpr auto kType = static_cast<MessageType>(200);
  std::vector<Member> members;
  FRAMEALIGN_FIELDS(members)
};

}  // namespace framealign
