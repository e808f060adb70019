#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/wire/reports.h"

namespace framealign {

// How fast each complete output reads the show, by its own clock and reports.
class PaceBook {
 public:
  void hear(const OutputReport& report, MachineTime at);
  void forget_old(MachineTime now);
  std::optional<double> pace_of(uint64_t instance) const;

 private:
  struct Reading {
    MachineTime heard;
    Duration uptime{};
    ClusterTime reached;
  };
  std::map<uint64_t, std::deque<Reading>> readings_;
};

}  // namespace framealign
