#pragma once

#include <set>

#include "apps/show/plan.h"
#include "base/wire/debts.h"

// How a gateway changes what a recording's hold owes, and keeps what its recorder has said of its files.
namespace framealign::show {

bool has_sound(const Task& recording);
bool has_begun(const Hold& hold);  // its recorder has spoken
Duration rewind_of(const Task& recording);
Debts asked_by(const Task& recording, ClusterTime since);

// Those that have no end get one, unless they are of just those names or patterns.
Debts ended_but_for(Debts debts, const std::vector<std::string>& cameras, ClusterTime end);
// Those that the hold lacks and can take on. A file that has begun cannot be given earlier frames.
Debts new_to(const Hold& hold, Debts debts);

// It owes just these.
Hold amended(const Hold& hold, const Debts& debts, bool with_sound, HoldState state);
// It owes just the `rest`, which all have ends, and others owe what is `taken`. Of a pattern it can leave out only
// cameras that are `known` by name.
Hold ended(const Hold& hold, const Debts& rest, bool with_sound, const Debts& taken, std::set<std::string> known);

}  // namespace framealign::show
