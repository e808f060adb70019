#pragma once

#include <vector>

#include "playout/barrier/camera_fetcher.h"

namespace framealign {

// Decides when a complete output stops waiting for one camera's missing entries.
class GiveUpPolicy {
 public:
  struct Moment {
    MachineTime now;
    ClusterTime cluster_now;
    ClusterTime asked_until;  // the stores have been told to send up to here
    Duration limit;
    bool everyone_is_asked = false;  // the supply is placed at every member
  };
  enum class Outcome : uint8_t { waiting, ask_everyone, gave_up };

  Outcome review(CameraRelease& track, CameraFetcher& supply, const Moment& moment);

 private:
  struct Question {
    const ReaderLink* store = nullptr;
    uint32_t connection = 0;
    uint64_t advance = 0;  // once this is answered, the store has told all that it had when we got stuck
    std::optional<MachineTime> open_since;  // through any number of connections
  };
  struct Answers {
    size_t given = 0;
    size_t missing = 0;
    size_t catching_up = 0;  // of those given: their lack of a frame says nothing
    Duration missing_for{};  // the least time that a store has failed to answer
    Duration absent_for{};   // the same, but a store that connects and fails again does not start afresh
    Duration settled_for{};  // since the stores came back
    Duration quiet_for{};    // since anything changed
    Duration lifeless_for{};
    Duration shortest_uptime = Duration::max();  // of the stores that have answered
    Duration longest_uptime{};
    ClusterTime horizon{};
    ClusterTime at_risk{};

    bool absent_were_waited_for(Duration age) const;  // for frames that old
  };

  void watch_for_new_run(const CameraFetcher& supply, MachineTime now);
  void watch_agent(const CameraFetcher& supply, ClusterTime watermark, MachineTime now);
  Answers collect_answers(const CameraFetcher& supply, MachineTime now);
  Outcome judge_loss(CameraRelease& track, const CameraFetcher& supply, const Answers& answers, const Moment& moment);

  std::optional<Position> stuck_at_;
  MachineTime stuck_since_;
  Duration age_when_stuck_{};
  std::optional<uint64_t> deliveries_;
  MachineTime last_news_;
  std::vector<Question> questions_;
  std::optional<RunId> newest_run_;
  std::optional<MachineTime> run_began_;
  AgentState last_known_agent_ = AgentState::unknown;
  std::optional<MachineTime> agent_lost_at_;
  std::optional<ClusterTime> watermark_when_lost_;
  bool abandoned_ = false;
};

}  // namespace framealign
