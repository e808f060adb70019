#pragma once

#include <string>

#include "playout/output/group.h"

namespace framealign {

bool is_heartbeat(const Group& group);  // it tells of nothing but its instant

// Each ends with a newline. `view` gives the time of day.
std::string as_text(const Group& group, const View& view);
std::string as_json_line(const Group& group, const View& view);

}  // namespace framealign
