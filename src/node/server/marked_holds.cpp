#include "node/server/marked_holds.h"

#include <algorithm>

#include "base/wire/marks.h"

namespace framealign {

void MarkedHolds::flush() {
  if (!std::exchange(has_changed_, false)) return;
  for (const RecordKey key : surplus_deletions_in(catalog_.catalog())) catalog_.forget(key);
  std::map<HoldId, Hold> holds = holds_for(marks_in(catalog_.catalog()));
  for (const HoldId id : std::exchange(followed_, {}))
    holds.try_emplace(id, Hold{.id = id, .state = HoldState::released});
  std::vector<Hold> changed;
  for (auto& [id, hold] : holds) {
    if (hold.is_honoured()) followed_.insert(id);
    misdated_.note_hold(hold);
    changed.push_back(std::move(hold));
  }
  retention_.follow(std::move(changed));
}

void MarkedHolds::join_standings(std::vector<HoldStanding>& standings) {
  const auto marked = std::ranges::stable_partition(
      standings, [](const HoldStanding& each) { return each.state != HoldState::marked; });
  if (marked.empty()) return;
  HoldStanding all = std::ranges::min(marked, {}, &HoldStanding::oldest_lacked);
  all.id = 0;
  all.time_left = std::ranges::min(marked, {}, &HoldStanding::time_left).time_left;
  standings.erase(marked.begin(), marked.end());
  standings.push_back(std::move(all));
}

}  // namespace framealign
