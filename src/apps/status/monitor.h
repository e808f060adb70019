#pragma once

#include "apps/status/survey/survey.h"
#include "apps/status/tracker.h"
#include "platform/io/real_host.h"

namespace framealign {

// Looks at a cluster again and again, running the host's loop while it waits.
class Monitor {
 public:
  Monitor(RealHost& host, std::vector<Address> nodes, std::optional<Logbook> stored = {})
      : host_(host), survey_(host, std::move(nodes)), tracker_(std::move(stored)) {}

  // Blocks until the next look is due, which is a little sooner than agents report, and then for the answers.
  Overview look();
  Overview look_for(Duration span);  // long enough for rates, and for trouble that comes and goes
  Overview look_afresh();            // with the logbooks, which have more once the nodes have read their disks
  // Leaves what it has seen happen with a node, for whoever looks later.
  void hand_over_logbook(const Address& node, const std::string& page);
  std::optional<Logbook> logbook_to_store() const { return tracker_.logbook_to_store(host_.now()); }
  void put_on_air(const PutOnAir& request);
  void dismiss(const std::vector<std::string>& names);  // at every node that answers

 private:
  RealHost& host_;
  StatusSurvey survey_;
  Tracker tracker_;
  MachineTime next_look_ = MachineTime::min();
};

}  // namespace framealign
