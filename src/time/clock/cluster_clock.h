#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/core/host.h"
#include "base/wire/reports.h"
#include "base/wire/view.h"
#include "time/clock/building_line.h"
#include "time/clock/era_change.h"
#include "time/clock/reference_options.h"
#include "time/clock/timebase.h"

namespace framealign {

namespace timing {
class OutsideReference;
}  // namespace timing

// Expedited forwarding, the class in which broadcast networks already carry their clocks.
inline constexpr uint8_t kProbeDscp = 46;

inline constexpr std::string_view kOnlyOneNodeAnswers =
    "only one node answers its clock probes, so that node's failure would take it off air; let UDP reach every node's "
    "port";

struct ClockOptions {
  std::optional<Duration> declared_asymmetry;
  std::optional<Duration> declared_round_trip;  // when idle, or less; it then need not be learned
  DatagramOptions probes{.dscp = kProbeDscp};
  bool coarse = false;   // an output needs only a millisecond or so, and probes less
  std::string own_node;  // on a node, its name: it never probes itself, and takes its time from the conductor if it can
  std::optional<ReferenceOptions> reference;  // in place of a declared asymmetry
  std::optional<BuildingLine> building_line;
};

struct ClockReading {
  ClusterTime estimate{};
  Duration bound{};  // the true cluster time is this close, with the allowance for handovers included
  uint32_t era = 0;
  bool certified = false;  // otherwise `bound` rests on hard limits alone, and no frame may be called aligned
  EraChange change;        // near a branch, the reading holds in both eras; near a jump, only in `era`
  // Hard limits rule out this much at the early and the late end of the interval.
  Duration spare_before{};
  Duration spare_after{};
  Duration extra_allowance{};  // the part of `bound` that is owed to recent handovers, or to being out of touch
  bool is_declared = false;    // `bound` holds only if what was declared of the path is true
  // What is ruled out at each end if the clocks' rates have held steady since the last fix, as coasting assumes.
  Duration steady_spare_before{};
  Duration steady_spare_after{};

  ClusterTime earliest() const { return estimate - bound + spare_before; }
  ClusterTime latest() const { return estimate + bound - spare_after; }
  // The least interval that holds the time. Its middle is a worse guess than `estimate` while one direction is queued.
  ClockReading narrowed() const {
    const Duration half = (latest() - earliest() + 1ns) / 2;
    ClockReading reading{earliest() + half, half, era, certified, change};
    reading.is_declared = is_declared;
    return reading;
  }
  ClockReading if_steady() const {
    ClockReading reading = *this;
    reading.spare_before = std::max(spare_before, steady_spare_before);
    reading.spare_after = std::max(spare_after, steady_spare_after);
    return reading.earliest() < reading.latest() ? reading.narrowed() : narrowed();
  }
  uint32_t era_at(ClusterTime instant) const {
    return !change.jumps && instant < change.from ? change.former_era : era;
  }
};

// Follows the cluster's timebase by round trips.
class ClusterClock {
 public:
  static Result<std::unique_ptr<ClusterClock>> start(Host& host, const ClockOptions& options);
  virtual ~ClusterClock() = default;

  virtual void follow(const View& view) = 0;
  // Cluster time at a moment from minutes ago to a few seconds ahead. Empty before the first answer. Cheap.
  virtual std::optional<ClockReading> at(MachineTime time) const = 0;
  // The same by the era that `era` jumped from. Empty unless it is certified.
  virtual std::optional<ClockReading> before_jump(uint32_t era, MachineTime time) const = 0;
  // The jump into the present era, once it is at hand, if this clock knew the time before.
  virtual std::optional<Skip> measure_skip() const = 0;
  // It is not certified, but it began or a silence ended so lately that it soon may be.
  virtual bool expects_lock() const = 0;
  // A distant site's first lock takes a few seconds of round trips that meet no queue, its own frames' included.
  virtual bool needs_quiet_link() const = 0;
  // A time that this process has used, such as a cursor's. A new era starts above it, and above `at(now)`.
  virtual void note_used(uint32_t era, ClusterTime time) = 0;
  // For a node: the line to answer probes with, or to continue as conductor. Empty unless certified. Cheap.
  virtual std::optional<Timebase> timebase(MachineTime now) const = 0;
  // For a node that was conductor until `own.machine`: carries on from its own line, as if it had been following it.
  virtual void resume_from(const Timebase& own) = 0;
  virtual ClockReport report() const = 0;
  virtual bool depends_on_one_node() const = 0;  // no other answers its probes, though others are up
  virtual const timing::OutsideReference* reference() const { return nullptr; }
};

}  // namespace framealign
