#pragma once

#include <map>
#include <string>

#include "base/core/host.h"
#include "base/wire/reports.h"

namespace framealign {

// The latest report of each agent and output. It keeps them for a while after their links close, so that a status
// client can tell a machine that has died from one that was never there.
class ReportBoard {
 public:
  explicit ReportBoard(const Host& host) : host_(host) {}

  void post(AgentReport report);
  void post(OutputReport report);
  void forget_old();
  void add_to(NodeReport& report) const;

 private:
  template <class Report>
  struct Posted {
    Report report;
    MachineTime at;
    size_t bytes = 0;
  };

  const Host& host_;
  std::map<uint64_t, Posted<AgentReport>> agents_;  // by instance
  std::map<uint64_t, Posted<OutputReport>> outputs_;
};

}  // namespace framealign
