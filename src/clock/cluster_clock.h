#pragma once

#include <memory>
#include <optional>

#include "core/host.h"
#include "wire/reports.h"
#include "wire/view.h"

namespace framealign {

struct ClockOptions {
  std::optional<Duration> declared_asymmetry;
  bool trust_quiet_paths = true;  // off for radio and satellite paths, whose delay can creep without jitter
  DatagramOptions probes;
  bool coarse = false;  // an output needs only a millisecond or so, and probes less
};

struct ClockReading {
  ClusterTime estimate{};
  Duration bound{};  // the true cluster time is this close, with the allowance for a handover included
  uint32_t era = 0;
  bool certified = false;  // otherwise `bound` rests on hard limits alone, and no frame may be called aligned
};

// Follows the cluster's timebase by round trips.
class ClusterClock {
 public:
  static Result<std::unique_ptr<ClusterClock>> start(Host& host, const ClockOptions& options);
  virtual ~ClusterClock() = default;

  virtual void follow(const View& view) = 0;
  // Cluster time at a moment from minutes ago to a few seconds ahead. Empty before the first answer. Cheap.
  virtual std::optional<ClockReading> at(MachineTime time) const = 0;
  // A time that this process has used, such as a cursor's. A new era starts above it, and above `at(now)`.
  virtual void note_used(uint32_t era, ClusterTime time) = 0;
  virtual ClockReport report() const = 0;
};

}  // namespace framealign
