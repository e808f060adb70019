#pragma once

#include <deque>
#include <vector>

#include "testbed/check/ledger.h"

namespace framealign::checking {

// Checks how one output's frames fall into groups: genlocked exposures together, and few groups in a period.
class GroupingJudge {
 public:
  GroupingJudge(Findings& findings, uint32_t output) : findings_(findings), output_(output) {}

  void on_frame(const OutputBatch& group, const Ledger& ledger, const Fact& fact, Duration stated_bound);

 private:
  struct Exposure {
    TrueTime captured{};
    uint64_t group = 0;
    bool split = false;
    // The first group, and its camera, with a frame whose clock was not in doubt.
    std::optional<std::pair<uint64_t, uint32_t>> locked;
  };
  struct RecentGroups {
    FrameRate rate;
    std::deque<ClusterTime> instants;
  };

  void check_together(const OutputBatch& group, const Ledger& ledger, const Fact& fact, bool locked);
  bool is_too_loose_for_four_windows(const CameraInfo& camera, Span span, Duration stated_bound,
                                     Duration unknown_drift) const;
  void check_few_groups(const OutputBatch& group, FrameRate rate);

  Findings& findings_;
  uint32_t output_;
  std::deque<Exposure> exposures_;
  std::vector<RecentGroups> by_rate_;
};

}  // namespace framealign::checking
