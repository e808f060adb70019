#pragma once

#include <deque>
#include <optional>

#include "agent/uplink/timing.h"

namespace framealign {

// Judges from an agent's sockets whether its uplink has room for two copies, for one, or for only some of its cameras.
class Shortage {
 public:
  struct Sample {
    bool full = false;         // the sockets in use have had a queue since the last sample
    bool brimming = false;     // it has never been short since then
    Duration path_queue{};     // what their round trips have grown by
    bool live_waits = false;   // live frames are waiting for room in them
    bool behind = false;       // there is a backlog to send
    uint64_t carried = 0;      // bytes that the stores have got since the last sample
    double live_rate = 0;      // bytes a second, of the cameras that are not left out
    double train_rate = 0;     // the most that a lane has shown the uplink to carry, if any can tell
    bool is_draining = false;  // some link has not been empty since the last sample
  };

  explicit Shortage(MachineTime now) : span_began_(now) {}

  void update(const Sample& sample, MachineTime now);  // each tick
  bool one_copy() const { return one_copy_; }
  // Bytes a second for live frames. Empty while all fit.
  std::optional<double> live_limit() const { return live_limit_; }
  bool in_lull(MachineTime now) const;

 private:
  struct Span {
    double rate = 0;
    bool live_waited = true;  // throughout
  };

  void choose_copies(const Sample& sample, MachineTime now);
  void choose_live_limit(const Sample& sample);

  bool one_copy_ = false;
  Duration full_for_{};
  MachineTime lull_until_ = MachineTime::min();
  MachineTime last_short_;
  std::optional<MachineTime> two_copies_since_;
  Duration usual_path_queue_{};  // as two copies began
  Duration hold_{};
  std::optional<double> live_limit_;
  double first_limit_ = 0;  // as cameras were last left out
  std::deque<Span> spans_;
  MachineTime span_began_;
  uint64_t span_bytes_ = 0;
  bool live_waited_ = true;
};

}  // namespace framealign
