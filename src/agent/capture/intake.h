#pragma once

#include <memory>
#include <vector>

#include "agent/capture/backlog_limit.h"
#include "agent/capture/camera_log.h"
#include "base/core/host.h"
#include "base/wire/reports.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

struct IntakeOptions {
  Address listen;
  // For frames that cannot be named yet, because the cluster has never answered.
  BacklogLimit waiting_limit;
  bool serves_time = false;  // by NTP
};

// The encoders' side of an agent: turns their frames and anchors into log entries with numbers and instants.
class Intake {
 public:
  // `view` is kept current by the caller. All references outlive the intake.
  static Result<std::unique_ptr<Intake>> start(Host& host, const IntakeOptions& options, const ClusterClock& clock,
                                               const View& view, CameraLogs& logs);
  virtual ~Intake() = default;  // ends every open run

  virtual void ask_to_hand_over() = 0;
  virtual bool is_handing_over() const = 0;
  // Takes no more frames, and ends every run. Takes that wait for their name stay, since only it can time them.
  virtual void close() = 0;
  virtual bool awaits_names() const = 0;  // once closed

  virtual PhaseReport phases() const = 0;
  virtual std::vector<CameraReport> take_reports() = 0;
  virtual size_t unlogged_frames() const = 0;  // they wait for a clock or an anchor
  virtual std::vector<ClosedCamera> closed_cameras() const = 0;
};

}  // namespace framealign
