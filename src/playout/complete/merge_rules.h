#pragma once

#include "playout/complete/patience.h"
#include "playout/output/true_order.h"

namespace framealign {

// What is the same for all of a complete output's cameras.
struct MergeRules {
  ClusterTime sealed{};  // nothing at or before this instant can be released any more
  ClusterTime now{};
  ClusterTime unknown_runs_after{};  // as far as the output waits for them
  // The rings are about to overwrite the output's frames up to here, so waiting any further back would lose more than
  // it saves.
  ClusterTime floor{};
  bool precedes_unmeasured_jump = false;  // so its start may be another moment in each era
  ClusterTime horizon{};                  // they have already overwritten frames up to here
  Patience::Mark run_for{};
  Patience::Mark backlog_moved{};  // when an agent last saved frames that the output was waiting for
  TrueOrder order;
  uint32_t present_era = 0;
  uint32_t subscribing_era = 0;  // whose present the subscriptions start from, or 0 if they start at a given instant
  bool has_silent_member = false;
  bool is_replay = false;
  bool decode_order = false;
  bool instant_picture = false;
  bool keep_unaligned = false;

  bool vouch_for(const EntryHeader& frame) const { return frame.is_placed() && order.admits(frame); }
};

}  // namespace framealign
