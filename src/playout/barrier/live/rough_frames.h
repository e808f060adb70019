#pragma once

#include "base/wire/entry.h"
#include "base/wire/view.h"

namespace framealign {

bool has_a_true_bound(const EntryHeader& frame);  // and not merely a guessed time

// Places a frame whose capture time has a bound that is too wide for any group, at the instant that its best estimate
// would have got. It leaves a guess, and a frame that has a place, as they are.
void place_if_rough(EntryHeader& frame, const View& view);

}  // namespace framealign
