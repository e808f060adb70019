#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "testbed/check/audit.h"

namespace framealign {

// The rows that a flawless cluster would give for a scenario with one rate. Tests spoil them and ask for the verdict.
class IdealShow {
 public:
  static constexpr TrueTime kStart{1h};
  static constexpr RunId kRun = 7;

  struct Captured {
    TakenRow row;
    bool saved = true;
    Duration time_to_save = 10ms;
  };

  explicit IdealShow(const std::string& scenario);

  // Group `seq` of every output holds frame `seq` of each camera.
  OutputBatch& group(uint32_t output, uint64_t seq) { return groups.at(output).at(seq); }
  OutputRow& frame(uint32_t output, uint32_t camera, uint64_t seq);
  void remove_frames(uint32_t output, uint32_t camera, uint64_t first, uint64_t last);
  void replace_with_gap(uint32_t output, uint32_t camera, uint64_t first, uint64_t last, GapReason reason);
  Captured& captured(uint32_t camera, uint64_t seq);

  // Plays the rows and the scenario's events through an audit.
  Verdict judge(const std::optional<std::filesystem::path>& record = {});

  Plan plan;
  std::vector<Captured> frames;                  // in the order of their hand-over
  std::vector<std::vector<OutputBatch>> groups;  // by output
  std::vector<ProcessUse> processes;
  std::optional<Duration> drained_after;  // from the end of capture, as found by judge()

 private:
  void capture(const CameraPlan& camera);
  void release(const OutputPlan& output);
};

}  // namespace framealign
