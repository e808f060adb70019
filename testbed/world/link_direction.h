#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/core/time.h"
#include "testbed/scenario/random.h"
#include "testbed/world/loss_bursts.h"

namespace framealign::sim {

// Other people's traffic on a lane.
struct Congestion {
  Duration floor{};        // every packet waits this long,
  Duration queue{};        // and up to this much more
  double clean_share = 0;  // of datagrams, which find the queue empty
  double loss = 0;         // of packets: a datagram vanishes, and a link retransmits
  double burst_loss = 0;   // the share of time in which every packet vanishes,
  Duration burst{};        // for this long at a time
  double reordered = 0;    // of a lane's packets, which later ones overtake
};

class LinkDirection;

// A lane has become faster, so what waits in its queue comes through sooner.
struct SpeedUp {
  const LinkDirection* lane = nullptr;
  TrueTime at{};
  double share_of_wait = 0;

  void hasten(const LinkDirection& crossed, TrueTime& through) const {
    if (&crossed == lane && through > at) through = at + from_seconds(to_seconds(through - at) * share_of_wait);
  }
};

// One direction of a computer's network cable. A packet crosses the sender's `up` and then the receiver's `down`.
class LinkDirection {
 public:
  Duration delay = 50us;
  Duration jitter{};  // up to this much more
  double mbps = 0;    // 0: no cap
  // Packets that would wait longer at the cap are dropped. With no limit the queue is the computer's own, and pushes
  // back.
  std::optional<Duration> queue_limit;
  Congestion congestion;
  uint64_t bursts_seed = 0;
  size_t largest_packet = SIZE_MAX;  // of a lane. A firewall or a tunnel silently drops larger ones.
  double udp_mbps = 0;               // beyond which a router drops a lane's packets. 0: no limit.

  bool polices(TrueTime now, size_t bytes) {
    if (udp_mbps == 0) return false;
    if (udp_free_at_ > now) return true;
    udp_free_at_ =
        std::max(udp_free_at_, now - kPolicedBurst) + from_seconds(static_cast<double>(bytes) * 8e-6 / udp_mbps);
    return false;
  }
  bool capped() const { return mbps > 0; }
  bool lossy() const { return congestion.loss > 0 || congestion.burst_loss > 0; }
  bool in_burst(TrueTime now) const {
    return in_loss_burst(bursts_seed, now.time_since_epoch(), congestion.burst, congestion.burst_loss);
  }
  bool loses_packet(TrueTime now, Random& random) const {
    return in_burst(now) || (congestion.loss > 0 && random.chance(congestion.loss));
  }

  // How many bytes could still join the queue. A packet joins whole if its first byte does.
  size_t room(TrueTime now) const {
    if (!capped() || !queue_limit) return SIZE_MAX;
    const Duration spare = *queue_limit - (std::max(free_at_, now) - now);
    return spare < 0ns ? 0 : 1 + static_cast<size_t>(to_seconds(spare) * mbps * 1e6 / 8);
  }

  // Joins the queue that links and datagrams share, and returns when the last byte is through.
  TrueTime pass(TrueTime now, size_t bytes) {
    if (!capped()) return now;
    free_at_ = std::max(free_at_, now) + Duration(static_cast<int64_t>(static_cast<double>(bytes) * 8e3 / mbps));
    return free_at_;
  }

  // Empty unless that shortens a queue.
  std::optional<SpeedUp> set_mbps(TrueTime now, double cap) {
    const double before = std::exchange(mbps, cap);
    if (before == 0 || free_at_ <= now || (capped() && cap <= before)) return std::nullopt;
    const SpeedUp change{this, now, capped() ? before / cap : 0};
    change.hasten(*this, free_at_);
    return change;
  }

  Duration draw_delay(Random& random, bool datagram) const {
    const Duration idle = delay + random.up_to(jitter);
    if (datagram && random.chance(congestion.clean_share)) return idle;
    return idle + congestion.floor + random.up_to(congestion.queue);
  }
  Duration draw_detour(Random& random) const {
    return congestion.reordered > 0 && random.chance(congestion.reordered) ? random.up_to(kLongestDetour) : 0ns;
  }

 private:
  static constexpr Duration kPolicedBurst = 25ms;

  TrueTime free_at_{};
  TrueTime udp_free_at_{};
};

}  // namespace framealign::sim
