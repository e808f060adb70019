#pragma once

#include "apps/status/model/logbook.h"
#include "apps/status/model/roster.h"
#include "apps/status/survey/survey.h"

namespace framealign {

// What the show file expects, as the agents and gateways that run it say.
class ShowBook {
 public:
  static constexpr Duration kTimeToStart = 15s;  // for a camera or an output, before it is missed

  void hear(const ShowReport& report, MachineTime at, bool from_logbook = false);
  void hear(const Logbook& logbook, MachineTime written);
  void write_to(Logbook& logbook, MachineTime now) const;
  // Call it once the overview has its cameras and restarts. It adds those that are expected and have never come.
  void add_to(Overview& overview, const std::vector<NodeAnswer>& answers, MachineTime now);

 private:
  void keep_roll(Overview& overview);

  ShowRoll roll_;  // nodes forget theirs when they restart
  // A machine's agent and gateway share its name.
  Roster<ShowReport> agents_{kRememberAgents};
  Roster<ShowReport> gateways_{kRememberAgents};
};

inline std::string gateway_on(const std::string& machine) { return "the gateway on " + machine; }

// Retiring something from the show dismisses it, if it was missing.
std::vector<Dismissal> dismissals_by_retiring(const Overview& overview);

// Their part of the show file. A gateway that runs another version of it may lack a recording.
std::set<std::string> machines_that_have_not_run(const Overview& overview);

}  // namespace framealign
