#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agent/capture/backlog_limit.h"
#include "agent/uplink/spool_source.h"
#include "base/core/host.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

struct AgentOptions {
  std::string name;
  std::vector<Address> nodes;  // any of them leads to the rest
  Address encoders;            // the local socket that encoders connect to
  BacklogLimit backlog;
  ClockOptions clock;
  // Its own, and then any that other agents of its name left. Without one, waiting frames die with the agent.
  std::vector<std::shared_ptr<SpoolSource>> spools;
  uint64_t key = 0;  // stands for its key, if it has one
  std::vector<std::string> key_cameras{"*"};
  std::vector<std::string> standby_for;  // names or patterns of the cameras whose first source is on another machine
  std::optional<Address> ntp;            // where it serves the time to encoders
};

// One capture machine's part: names and times its cameras' frames, and gets them saved.
class Agent {
 public:
  static Result<std::unique_ptr<Agent>> start(Host& host, const AgentOptions& options);
  virtual ~Agent() = default;

  // Those that its show file gives it. Until it meets another, recordings of other cameras need not wait for it.
  virtual void expect_cameras(std::vector<std::string> names) = 0;
  virtual void stand_by_for(const std::vector<std::string>& cameras) = 0;  // replaces AgentOptions::standby_for
  // It is about to stop, and these cameras' pipes keep what their encoders write for the next agent.
  virtual void leave_pipes_open(const std::vector<std::string>& cameras) = 0;

  // Before finish(): has encoders keep their frames for the next agent, from each camera's next keyframe on.
  virtual void ask_to_hand_over() = 0;
  virtual bool is_handing_over() const = 0;
  // Stops taking frames, and calls `done` once everything taken is saved.
  virtual void finish(std::function<void()> done) = 0;
  // Since finish(), nothing has been saved for longer than a machine may be cut off.
  virtual bool finish_is_stuck() const = 0;
  // From now on, what is not saved goes to the spool without waiting.
  virtual void spool_at_once() = 0;
  virtual uint64_t unspooled_frames() const = 0;  // that are not saved either
  virtual bool spool_is_empty() const = 0;
  virtual std::optional<ClockReading> clock_at(MachineTime time) const = 0;
  virtual UplinkReport uplink_report() const = 0;
};

}  // namespace framealign
