#pragma once

#include "show/rig.h"

namespace framealign::rig {

// An engineer's order to conduct without a majority.
inline void promote(Rig& rig, size_t seat) {
  Caller& admin = rig.call_node({.purpose = Purpose::control, .name = "admin"}, rig.seats[seat].computer->address());
  wire::send(*admin.link, Command{CommandKind::promote});
}

}  // namespace framealign::rig
