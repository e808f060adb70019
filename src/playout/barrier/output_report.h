#pragma once

#include <map>

#include "playout/barrier/freeze_log.h"
#include "playout/barrier/supply/feeds.h"

namespace framealign {

// The frames that an output has named since it started.
class GapTally {
 public:
  void count(const Group& group, OutputMode mode);
  std::vector<GapTotal> totals() const;
  std::vector<Freeze> freezes(const View& view, MachineTime now) { return freezes_.report(view, now); }

 private:
  std::map<std::pair<uint32_t, GapReason>, GapTotal> totals_;  // by the camera's number
  FreezeLog freezes_;
};

void keep_what_fits(std::vector<WatchedCamera>& watched);  // in a report, and those with trouble first

// Adds what an output watches, and how its links have fared since the last call. `due`: as for LinkWatch.
void add_supply(OutputReport& report, const Feeds& feeds, std::optional<ClusterTime> due, MachineTime now);
std::vector<LinkReport> report_links(const Feeds& feeds, std::optional<ClusterTime> due, MachineTime now);

}  // namespace framealign
