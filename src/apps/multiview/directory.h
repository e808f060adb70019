#pragma once

#include <map>
#include <string>

#include "apps/multiview/shelf.h"
#include "apps/status/survey.h"

namespace framealign::multiview {

// Learns the show's cameras from the nodes' reports. One that has gone stays listed for a while, for replays.
class DirectoryKeeper {
 public:
  std::optional<Directory> update(const std::vector<NodeAnswer>& answers, MachineTime now);  // empty if none answered

 private:
  void note(const AgentReport& agent, MachineTime now);

  std::map<std::string, MachineTime> last_sent_;
};

}  // namespace framealign::multiview
