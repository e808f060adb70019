#pragma once

#include <map>
#include <optional>
#include <span>
#include <utility>

#include "base/wire/manifest.h"

namespace framealign {

// The runs that one camera's subscription is owed, though another era has put their times before its start.
class OwedMisdatedRuns {
 public:
  void note_present(uint32_t era, ClusterTime start) {
    if (present_era_ != 0 && present_era_ != era) std::tie(former_era_, start_then_) = std::tie(present_era_, start);
    present_era_ = era;
  }

  // Nodes that were restored from a backup can begin an era below the times of the last, and under a lower number.
  std::optional<ClusterTime> start_in_newer_era(std::span<const RunEra> eras) const {
    for (const RunEra& part : eras) {
      const bool is_newer = part.era > former_era_ || part.era == present_era_;
      if (is_newer && part.first.instant < start_then_) return part.first.instant;
    }
    return std::nullopt;
  }

  void add(RunId run, ClusterTime start) {
    is_awaited_[run] = true;
    earliest_ = std::min(earliest_, start);
  }
  bool knows(RunId run) const { return is_awaited_.contains(run); }
  // True once for each, so that none is begun again after it has been forgotten.
  bool take(RunId run) { return knows(run) && std::exchange(is_awaited_[run], false); }
  ClusterTime earliest() const { return earliest_; }

 private:
  uint32_t present_era_ = 0;
  uint32_t former_era_ = 0;
  ClusterTime start_then_{};  // when the era last changed
  std::map<RunId, bool> is_awaited_;
  ClusterTime earliest_ = ClusterTime::max();
};

}  // namespace framealign
