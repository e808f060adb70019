#pragma once

#include <cstdint>
#include <memory>

#include "base/core/time.h"
#include "testbed/world/scheduler.h"

// Models of Linux's congestion controls. Like them, these count packets, however full.
namespace framealign::sim {

// What a connection knows, whichever algorithm it runs.
struct TcpState {
  double window = 10;
  double in_flight = 0;
  double delivered = 0;
  Duration round_trip{};  // smoothed
  Duration least_round_trip{};
  bool recovering = false;
};

struct AckSample {
  double acked = 0;
  double lost = 0;
  double in_flight_before = 0;
  double delivered_when_sent = 0;
  double rate = 0;  // packets a second; 0 if it could not be measured
  Duration round_trip{};
  bool app_limited = false;  // the sender had run out of data, so the rate says little about the path
  bool window_limited = false;
};

class CongestionControl {
 public:
  virtual ~CongestionControl() = default;
  virtual void on_ack(const AckSample& sample) = 0;
  virtual void on_recovery_began() = 0;
  virtual void on_recovery_ended(bool needless) = 0;
  // One acknowledgement has ended a recovery and begun the next.
  virtual void on_recovery_renewed() {
    on_recovery_ended(false);
    on_recovery_began();
  }
  virtual void on_timeout() = 0;
  virtual void on_idle_ended(Duration idle, Duration retransmit_wait) = 0;
  virtual bool starting_up() const { return false; }
  virtual double pacing_rate() const = 0;  // packets a second; 0 sends as fast as the window allows
};

// Their arguments outlive them.
std::unique_ptr<CongestionControl> make_cubic(Scheduler& scheduler, TcpState& tcp);
std::unique_ptr<CongestionControl> make_bbr(Scheduler& scheduler, Random& random, TcpState& tcp);

}  // namespace framealign::sim
