#pragma once

#include <map>
#include <set>
#include <string>

#include "apps/multiview/shelf.h"
#include "apps/status/survey/survey.h"

namespace framealign::multiview {

// Learns the show's cameras from the nodes' reports, and those that only a replay can show from their stores.
class DirectoryKeeper {
 public:
  // Empty if no node or archive answered.
  std::optional<Directory> update(const std::vector<NodeAnswer>& answers, const std::set<std::string>& stored,
                                  MachineTime now, ClusterTime archived_from = ClusterTime::max());

 private:
  void note(const AgentReport& agent, MachineTime now);

  std::map<std::string, MachineTime> last_sent_;
  std::map<std::string, FrameRate> rates_;
  std::set<std::string> sounds_;
};

}  // namespace framealign::multiview
