#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "apps/status/diagnose/history.h"
#include "apps/status/diagnose/show_book.h"
#include "apps/status/diagnose/standbys.h"
#include "apps/status/model/camera_book.h"
#include "apps/status/model/pace_book.h"
#include "apps/status/model/roster.h"
#include "apps/status/model/shortfall_book.h"
#include "apps/status/survey/survey.h"

namespace framealign {

// Merges the nodes' answers, and remembers what rates, trends, absences and the history need. It does no I/O.
class Tracker {
 public:
  // `stored` is what this observer's node last had on its disk.
  explicit Tracker(std::optional<Logbook> stored = {});

  Overview update(const std::vector<NodeAnswer>& answers, MachineTime now);
  Logbook logbook(MachineTime now) const;
  // Also has those who would take frames with them if all lost power now. Empty unless a majority answers.
  std::optional<Logbook> logbook_to_store(MachineTime now) const;
  bool take_wish_for_logbooks(MachineTime now);

 private:
  struct NodeMemory {
    StoreReport store;
    MachineTime received{};
    Traffic traffic;
    MachineTime answered{};
    std::string page;
  };
  struct Increase {
    MachineTime at;
    GapReason reason;
    uint64_t frames;
  };

  void follow_cluster(const std::vector<NodeAnswer>& answers);
  void add_nodes(const std::vector<NodeAnswer>& answers, MachineTime now, Overview& overview);
  void measure_rates(const NodeAnswer& answer, NodeStatus& node);
  void hear_reports(const std::vector<NodeAnswer>& answers);
  void hear(const AgentReport& report, MachineTime at, bool from_logbook);
  void hear(const OutputReport& report, MachineTime at, bool from_logbook);
  void hear(const Logbook& logbook, MachineTime now);
  void hear(const Dismissal& dismissal);
  void hear_stored(const Overview& overview, MachineTime now);
  void review(MachineTime now, Overview& overview);
  void add_machines(MachineTime now, Overview& overview) const;
  void add_recent_gaps(MachineTime now, OutputStatus& output);
  void add_outputs(MachineTime now, Overview& overview);
  WallTime time_of_day(MachineTime now) const;

  View view_;
  std::vector<Member> seats_;
  std::optional<Duration> day_offset_;  // from this machine's clock
  std::map<std::string, NodeMemory> nodes_;
  Roster<AgentReport> agents_{kRememberAgents};
  Roster<OutputReport> outputs_{kRememberOffline};
  std::map<uint64_t, std::deque<Increase>> gaps_;  // by output
  PaceBook paces_;
  CameraBook cameras_;
  StandbyBook standbys_;
  ShortfallBook shortfalls_;
  ShowBook show_;
  std::map<std::string, WallTime> dismissals_;
  IncidentLog history_;
  ClusterTime last_capture_{};
  std::optional<Logbook> stored_;
  BlindSpell blind_;
  std::optional<WallTime> last_with_majority_;
  MachineTime compare_at_ = MachineTime::max();
};

}  // namespace framealign
