#pragma once

#include "base/wire/hold.h"

// What a recording is owed, in terms that another folder can take on.
namespace framealign {

using Debts = std::vector<Debt>;

inline constexpr std::string_view kAnySound = ".audio*";  // after a camera's name or pattern, in a hold

// Under this id release e21027e4 held the cameras that it had given a recording whose recorder could not run.
inline HoldId hold_of_added_cameras(HoldId recording) {
  return show_hold_id("added cameras", std::to_string(recording));
}

bool has_sound(const Hold& hold);
Debts debts_of(const Hold& hold);  // whether or not its files have them yet
// Those that its files lack. An agent's reminder may list every camera, so that goes by the recording's `cameras`.
Debts debts_left_by(const Hold& hold, const std::vector<std::string>& cameras);
Hold hold_for(const Debts& debts, bool with_sound, HoldState state);
Debts between(Debts debts, ClusterTime since, ClusterTime until = ClusterTime::max());
// The part that concerns those names and patterns. Where two patterns may overlap, it errs toward more.
Debts share_of(const Debts& debts, const std::vector<std::string>& cameras);
// The parts of `debts` that `others` do not surely include.
Debts without(const Debts& debts, Debts others);
// Each of `debts` that has such a part, whole.
Debts not_among(Debts debts, const Debts& others);

// Where a range of each has the same start, it keeps the longer.
std::vector<WrittenRange> joined(std::vector<WrittenRange> written, const std::vector<WrittenRange>& more);

}  // namespace framealign
