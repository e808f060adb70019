#pragma once

#include "base/wire/hold.h"

// What a recording is owed, in terms that another folder or recording can take on.
namespace framealign {

using Debts = std::vector<Debt>;

inline constexpr std::string_view kAnySound = ".audio*";  // after a camera's name or pattern, in a hold

// Under this id a gateway holds the cameras that it has given a recording, until that recording's own hold has them.
inline HoldId hold_of_added_cameras(HoldId recording) {
  return show_hold_id("added cameras", std::to_string(recording));
}

Debts debts_of(const Hold& hold);  // whether or not its files have them yet
// Those that an open hold's files lack. Its recording now has these `cameras`, which it may have yet to list.
Debts debts_left_by(const Hold& hold, const std::vector<std::string>& cameras);
Hold hold_for(const Debts& debts, bool with_sound, HoldState state);
Debts between(Debts debts, ClusterTime since, ClusterTime until = ClusterTime::max());
// The part that concerns those names and patterns. Where two patterns may overlap, it errs toward more.
Debts share_of(const Debts& debts, const std::vector<std::string>& cameras);
// Each of `debts` that `others` do not surely include, whole.
Debts not_among(Debts debts, Debts others);

}  // namespace framealign
