#pragma once

#include <map>

#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/problem_list.h"

namespace framealign {

// The sources of each camera, so that those with two can be told.
class StandbyBook {
 public:
  void hear(const AgentReport& agent, MachineTime at);
  void add_to(Overview& overview, MachineTime now);

 private:
  struct Source {
    MachineTime heard;
    MachineTime last_frame;  // or when it was first expected
    bool is_standby = false;
    std::optional<CameraReport> report;  // while its encoder is there
  };

  static StandbyStatus pair_of(const std::string& camera, const std::map<std::string, Source>& sources,
                               MachineTime now);
  static std::string problem_of(const Source& source, MachineTime now);

  std::map<std::string, std::map<std::string, Source>> sources_;  // by camera and machine
};

void diagnose_standbys(const Overview& overview, ProblemList& problems);
Finding check_standbys(const Overview& overview);

}  // namespace framealign
