#pragma once

#include <deque>
#include <map>

#include "apps/status/model/logbook.h"

namespace framealign {

// Each camera name that an agent has told of: who sends it, how it fares, and how it ended.
class CameraBook {
 public:
  void hear(const AgentReport& agent, MachineTime at);
  void hear(const GoneCamera& gone, MachineTime at);
  void review(const Overview& overview, MachineTime now);
  void add_to(Overview& overview, MachineTime now);
  std::vector<GoneCamera> gone(MachineTime now) const;
  std::vector<Rival> rivals_in(const AgentReport& agent) const;

 private:
  struct Ages {
    MachineTime at;
    Duration at_agent;
    Duration at_node;
  };
  struct Memory {
    CameraReport report;
    std::string machine;
    uint64_t agent = 0;
    MachineTime listed{Duration::min() / 2};  // never, yet safe to subtract
    bool closed = false;
    bool on_purpose = false;  // or dismissed
    bool missed_for_good = false;
    std::optional<MachineTime> last_frame;
    std::optional<MachineTime> last_without;  // the latest report with no frames, until it counts as offline
    Duration dropout{};
    std::deque<Ages> recent_ages;
    std::map<int64_t, Duration> margins;  // by step
    double bytes_per_second = 0;

    bool sending(MachineTime now) const { return last_frame && now - *last_frame < kOfflineAfter; }
    bool gone(MachineTime now) const { return closed || now - listed >= kOfflineAfter; }
  };

  void hear(const CameraReport& report, const AgentReport& agent, MachineTime at);
  void hear(const ClosedCamera& closed, const std::string& machine, uint64_t agent, MachineTime at);
  static void note_dropout(Memory& camera, const CameraReport& report, MachineTime at);
  static CameraStatus status_of(const Memory& memory, MachineTime now);

  std::map<std::string, Memory> cameras_;
};

}  // namespace framealign
