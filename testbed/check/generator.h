#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "testbed/check/rows.h"
#include "testbed/scenario/plan.h"

namespace framealign {

struct GeneratorOptions {
  uint32_t machine = 0;
  std::vector<CameraPlan> cameras;  // Plan::cameras_of(machine)
  Address agent;
  bool stand_in_payloads = false;  // for the simulator
  TrueClock true_now;
  std::function<void()> on_aligned;  // called once, when every camera is first `aligned`
};

// One machine's cameras and encoders. It connects to its agent, again whenever the link closes, and sends anchors
// from the start. Events on a machine act on its agent alone: the generator runs on through a kill or a pause, and
// after a power loss its link must close, at the latest when the agent restarts.
class Generator {
 public:
  // `host.now()` must follow `clock`. All references outlive the generator.
  static std::unique_ptr<Generator> start(Host& host, const ClockModel& clock, GeneratorOptions options, RowSink& rows);
  virtual ~Generator() = default;

  // Captures [start, end), hands over what is still buffered, then closes its cameras. `start` is still ahead.
  virtual void capture(TrueTime start, TrueTime end) = 0;
  virtual void stop() = 0;  // closes its cameras now
  // For a `stall` or `restart_encoder` event whose target is this machine or one of its cameras. It ends by itself.
  virtual void apply(const PlannedEvent& event) = 0;

  virtual std::string problem() const = 0;  // empty, or why some camera is not `aligned`
};

}  // namespace framealign
