#include "playout/copier/passed_over.h"

#include <algorithm>

namespace framealign {

void disown(Hold& hold, const Debts& passed_over, const std::vector<std::string>& cameras) {
  if (passed_over.empty()) return;
  hold.debts = without(hold.debts, passed_over);
  for (const Debt& passed : passed_over) {
    for (const Debt& claim : share_of(between(hold.debts, passed.since, passed.until), {passed.cameras})) {
      // A silent machine may yet bring other cameras of that time.
      if (claim.until > hold.written_through) hold.heard_through = std::min(hold.heard_through, claim.since);
      const ClusterTime until = std::min(claim.until, hold.written_through);
      if (until <= claim.since) continue;
      const Debts named = without(share_of(between(hold.debts, claim.since, until), cameras), passed_over);
      hold.debts = without(hold.debts, {{"*", claim.since, until}});
      hold.debts.insert(hold.debts.end(), named.begin(), named.end());
    }
  }
  // No debts at all would stand for every camera, all the time.
  if (hold.debts.empty()) hold.debts = {{passed_over.front().cameras, hold.from, hold.from}};
  if (hold.heard_through > hold.written_through) return;
  hold.heard_through = {};
  hold.behind.clear();
}

}  // namespace framealign
