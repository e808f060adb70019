#pragma once

#include <string>

#include "playout/output/group.h"
#include "time/clock/era_map.h"

namespace framealign {

bool is_heartbeat(const Group& group);  // it tells of nothing but its instant

// Each ends with a newline. `view` gives the time of day.
std::string as_text(const Group& group, const Calendar& calendar);
std::string as_json_line(const Group& group, const Calendar& calendar);

}  // namespace framealign
