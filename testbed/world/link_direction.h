#pragma once

#include <algorithm>
#include <cstddef>

#include "base/core/time.h"
#include "testbed/world/scheduler.h"

namespace framealign::sim {

// Other people's traffic on a lane.
struct Congestion {
  Duration floor{};        // every packet waits this long,
  Duration queue{};        // and up to this much more
  double clean_share = 0;  // of datagrams, which find the queue empty
  double loss = 0;         // of packets: a datagram vanishes, and a link retransmits
};

// One direction of a computer's network cable. A packet crosses the sender's `up` and then the receiver's `down`.
class LinkDirection {
 public:
  Duration delay = 50us;
  Duration jitter{};  // up to this much more
  double mbps = 0;    // 0: no cap
  Congestion congestion;

  bool capped() const { return mbps > 0; }

  // Joins the queue that links and datagrams share, and returns when the last byte is through.
  TrueTime pass(TrueTime now, size_t bytes) {
    if (!capped()) return now;
    free_at_ = std::max(free_at_, now) + Duration(static_cast<int64_t>(static_cast<double>(bytes) * 8e3 / mbps));
    return free_at_;
  }

  Duration draw_delay(Scheduler& scheduler, bool datagram) const {
    const Duration idle = delay + scheduler.up_to(jitter);
    if (datagram && scheduler.chance(congestion.clean_share)) return idle;
    return idle + congestion.floor + scheduler.up_to(congestion.queue);
  }

 private:
  TrueTime free_at_{};
};

}  // namespace framealign::sim
