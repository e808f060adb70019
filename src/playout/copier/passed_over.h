#pragma once

#include "base/wire/debts.h"

namespace framealign {

// Takes what a folder has passed over out of its hold's `debts`, so that nobody believes its files to have that.
// A pattern cannot leave out one camera. So for such a time, once it is written, the hold names its `cameras` instead.
void disown(Hold& hold, const Debts& passed_over, const std::vector<std::string>& cameras);

}  // namespace framealign
