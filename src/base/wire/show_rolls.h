#pragma once

#include "base/wire/show_messages.h"

namespace framealign {

// Copies of one file become one roll, with the cameras of all their keys.
void add_roll(std::vector<ShowRoll>& rolls, const ShowRoll& roll);
// What they expect together. A newer file replaces another only if its keys cover that one's cameras.
ShowRoll roll_of_all(std::vector<ShowRoll> rolls);

}  // namespace framealign
