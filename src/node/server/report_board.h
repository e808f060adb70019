#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/core/host.h"
#include "base/wire/reports.h"

namespace framealign {

// The latest report of each agent and output. It keeps them for a while after their links close, so that a status
// client can tell a machine that has died from one that was never there. It also keeps the logbook of this node's
// status page, and passes on dismissals.
class ReportBoard {
 public:
  explicit ReportBoard(const Host& host) : host_(host) {}

  void post(AgentReport report);
  void post(OutputReport report);
  void post(ShowReport report);
  void post(RelayReport report);
  void post(KeepLogbook kept) { kept_ = std::move(kept); }
  void dismiss(const std::vector<std::string>& names, WallTime time_of_day);
  void forget_old();
  void add_to(NodeReport& report) const;
  void add_logbook_to(NodeReport& report) const;

 private:
  template <class Report>
  struct Posted {
    Report report;
    MachineTime at;
    size_t bytes = 0;
    MachineTime came{};  // which can be after `at`
  };

  struct Roll : Posted<ShowRoll> {
    ShowPart sender;
    bool was_put_down = false;  // its last sender has stopped on purpose
    bool is_outdated = false;   // a machine that had the same file has changed it
  };

  void note(ShowRoll roll, const ShowPart& sender);

  const Host& host_;
  std::map<uint64_t, Posted<AgentReport>> agents_;  // by instance
  std::map<uint64_t, Posted<OutputReport>> outputs_;
  std::map<uint64_t, Posted<ShowReport>> shows_;
  std::map<uint64_t, Posted<RelayReport>> relays_;
  std::map<std::vector<std::string>, Roll> rolls_;  // by the cameras of their keys
  KeepLogbook kept_;
  std::deque<Posted<Dismissal>> dismissals_;
};

}  // namespace framealign
