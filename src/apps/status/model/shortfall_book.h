#pragma once

#include <map>

#include "apps/status/model/logbook.h"

namespace framealign {

// What each output lacks, for a day after it ends, so that `finish` can list every take of a show.
class ShortfallBook {
 public:
  void hear(const OutputReport& report, MachineTime at);
  void hear(const Shortfall& shortfall, MachineTime at);
  void forget_old(MachineTime now);
  void complete(OutputReport& outline) const;
  void add_unlisted_to(Overview& overview, MachineTime now) const;
  std::vector<Shortfall> for_logbook(MachineTime now) const;

 private:
  struct Known {
    Shortfall shortfall;
    MachineTime at;
  };

  std::map<uint64_t, Known> known_;  // by instance
};

}  // namespace framealign
