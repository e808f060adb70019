#pragma once

#include <functional>

#include "testbed/scenario/random.h"
#include "testbed/world/world.h"

namespace framealign::sim {

// What a cloud does to one of its virtual machines. Round trips take 1.1 ms at best and 1.4 ms when idle. Under load,
// queues come and go and take the median to 9 ms. The host slews the raw clock.
class CloudHost {
 public:
  static constexpr Duration kDelay = 250us;  // added to each of the four lanes of a round trip

  CloudHost(World& world, Computer& computer, Random random, std::function<void(double ppm)> change_drift);

  // On a busy host, every packet also waits for a core: for `least_wait_ms`, and a few times that at most.
  void load(TrueTime from, TrueTime until, NumberRange least_wait_ms);

 private:
  void vary_queue(LinkDirection& lane, Duration idle_delay, TrueTime until);
  void vary_slew();

  World& world_;
  Computer& computer_;
  Random random_;
  std::function<void(double)> change_drift_;
  double slew_ppm_ = 0;
  double least_wait_ms_ = 0;
};

}  // namespace framealign::sim
