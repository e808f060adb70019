#pragma once

#include <algorithm>
#include <map>

#include "base/wire/manifest.h"
#include "base/wire/range_set.h"

namespace framealign {

// The time for which a recording is owed one log.
struct Period {
  ClusterTime since{};
  ClusterTime until = ClusterTime::max();
  Occasion start;  // what those two stand for, if that is known
  Occasion end;
  ClusterTime earlier_end{};  // as in Term
  // A guessed time can be later than the true one. So each run's entries before this index are owed whatever they say.
  std::map<RunId, uint64_t> doubted;
  std::map<RunId, ClusterTime> later_ends;  // of runs that are timed by an era which is ahead
  struct Break {
    ClusterTime from{};
    Occasion until;
  };
  std::vector<Break> breaks;                         // in which the camera was taken out of the recording
  std::map<std::string, RangeSet> in_other_folders;  // by log; it is no loss if the nodes no longer have these

  ClusterTime until_in(RunId run) const { return later_ends.contains(run) ? later_ends.at(run) : until; }
  uint64_t doubted_in(RunId run) const { return doubted.contains(run) ? doubted.at(run) : 0; }
  bool has_break_over(ClusterTime first, ClusterTime last, uint32_t era) const {
    return std::ranges::any_of(breaks, [&](const Break& each) {
      return each.from < first && last < each.until.time && era == each.until.era;
    });
  }
  bool is_over_at(Position position, ClusterTime time) const {
    return time > until_in(position.run) && position.index >= doubted_in(position.run);
  }
};

}  // namespace framealign
