#pragma once

#include "apps/status/survey.h"
#include "apps/status/tracker.h"
#include "platform/io/real_host.h"

namespace framealign {

// Looks at a cluster again and again, running the host's loop while it waits.
class Monitor {
 public:
  Monitor(RealHost& host, std::vector<Address> nodes) : host_(host), survey_(host, std::move(nodes)) {}

  // Blocks until the next look is due, which is a little sooner than agents report, and then for the answers.
  Overview look();
  Overview look_for(Duration span);  // long enough for rates, and for trouble that comes and goes
  // Leaves what it has seen happen with a node, for whoever looks later.
  void hand_over_logbook(const Address& node, const std::string& page);
  void dismiss(const std::vector<std::string>& names);  // at every node that answers

 private:
  RealHost& host_;
  StatusSurvey survey_;
  Tracker tracker_;
  MachineTime next_look_ = MachineTime::min();
};

}  // namespace framealign
