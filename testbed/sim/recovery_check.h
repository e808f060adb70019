#pragma once

#include <map>
#include <string>
#include <vector>

#include "testbed/check/rows.h"
#include "testbed/scenario/plan.h"

namespace framealign::sim {

inline constexpr std::string_view kStuckPrefix = "long after the last fault";

// The checker excuses lost time while faults overlap, so a cluster that is safe but stuck could pass it. This demands
// progress: if the last fault ends kRecoveryTime before the capture does, every camera must be saved and seen again.
class RecoveryCheck {
 public:
  static constexpr Duration kRecoveryTime = 15s;

  RecoveryCheck(const Plan& plan, TrueTime capture_start);

  void take(const CaptureBatch& batch);
  void take(const OutputBatch& batch);
  std::vector<std::string> failures() const;  // after the run

 private:
  struct FrameName {
    RunId run = 0;
    uint64_t number = 0;
    auto operator<=>(const FrameName&) const = default;
  };
  struct CameraProgress {
    std::optional<FrameName> first_seq;  // the first frame captured in the last stretch
    FrameName first_index;
    bool saved = false;
    bool was_on_air = false;  // in the last stretch
  };

  bool can_be_seen(const CameraPlan& camera, const OutputPlan& output) const;
  void find_stuck_cameras(const OutputPlan& output, std::vector<std::string>& failures) const;

  const Plan& plan_;
  bool applies_;
  TrueTime last_stretch_;
  std::vector<CameraProgress> cameras_;
  std::map<std::pair<uint32_t, RunId>, uint64_t> first_in_last_stretch_;  // the seq, by camera and run
  std::vector<std::map<uint32_t, bool>> seen_;  // by output: its cameras since before the last stretch
};

}  // namespace framealign::sim
