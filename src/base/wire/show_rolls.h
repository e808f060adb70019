#pragma once

#include "base/wire/show_messages.h"

namespace framealign {

// Copies of one file become one roll, with the cameras of all their keys.
void add_roll(std::vector<ShowRoll>& rolls, const ShowRoll& roll);
// What they expect together. A newer file replaces another only if its keys cover that one's cameras.
ShowRoll roll_of_all(std::vector<ShowRoll> rolls);
// Any key may use any name, so a machine or an output counts only if its key covers the cameras that it is expected to
// have.
bool vouches_for(const std::vector<std::string>& key_cameras, const std::vector<std::string>& cameras);

}  // namespace framealign
