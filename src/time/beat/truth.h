#pragma once

#include <vector>

namespace framealign::beat {

// Where a party's true exposure can be, given how far each member's path may have put its clock out. In seconds.
class Truth {
 public:
  struct Estimate {
    double lateness = 0;
    double doubt = 0;
  };

  void add(double lateness, double path_doubt) { claims_.push_back({lateness - path_doubt, lateness + path_doubt}); }
  bool is_known() const { return !claims_.empty(); }
  // The members' average, unless the best timed of them know better.
  Estimate estimate(double average) const;
  // How far from `lateness` it can be, if the best timed of several members is none.
  double doubt_without_surest(double lateness) const;

 private:
  struct PhaseInterval {
    double earliest = 0;
    double latest = 0;
  };

  double most_claimed() const;

  std::vector<PhaseInterval> claims_;
};

}  // namespace framealign::beat
