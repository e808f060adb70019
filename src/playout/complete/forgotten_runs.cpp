#include "playout/complete/forgotten_runs.h"

#include <algorithm>

namespace framealign {

void ForgottenRuns::add(RunOrigin origin, ClusterTime ended) {
  raise({origin.machine, ended, origin.spool});
  while (floors_.size() > MachineFloor::kMostMachines + 1) merge_an_old_floor();
}

void ForgottenRuns::raise(const MachineFloor& floor) {
  const auto same = std::ranges::find_if(
      floors_, [&](const MachineFloor& each) { return each.machine == floor.machine && each.spool == floor.spool; });
  if (same == floors_.end()) return floors_.push_back(floor);
  same->before = std::max(same->before, floor.before);
}

// The oldest floor that can be widened gives up its spool, or else its machine, so the doubt is about the oldest runs.
void ForgottenRuns::merge_an_old_floor() {
  const auto shares_its_machine = [this](const MachineFloor& floor) {
    return floor.spool != MachineFloor::kAny && std::ranges::count(floors_, floor.machine, &MachineFloor::machine) > 1;
  };
  const auto oldest = std::ranges::min_element(floors_, {}, [&](const MachineFloor& floor) {
    return std::tuple(!shares_its_machine(floor), floor.machine == MachineFloor::kAny, floor.before);
  });
  const MachineFloor wider{shares_its_machine(*oldest) ? oldest->machine : MachineFloor::kAny, oldest->before};
  floors_.erase(oldest);
  raise(wider);
}

}  // namespace framealign
