#pragma once

#include <memory>
#include <optional>

#include "clock/study/conditions.h"
#include "time/clock/estimator.h"

namespace framealign::study {

inline constexpr double kHandoverAt = 60;

// Times are seconds on the machine's clock, since the condition's trouble began.
inline MachineTime machine_time(double time) { return MachineTime(10h) + from_seconds(time); }

// Two clocks and the path between them. Changes and steps go up on even seeds, and down on odd ones.
class Network {
 public:
  static std::unique_ptr<Network> draw(const Condition& condition, uint64_t seed);
  virtual ~Network() = default;

  // Empty if the probe is lost. Probes must be sent in order.
  virtual std::optional<timing::RoundTrip> probe(double sent) = 0;
  virtual ClusterTime true_time(double time) const = 0;
};

}  // namespace framealign::study
