#pragma once

#include <compare>
#include <optional>

#include "base/core/host.h"
#include "base/core/recent_rate.h"
#include "time/clock/line_log.h"
#include "time/clock/timebase.h"

namespace framealign {

namespace timing {
class OutsideReference;
}  // namespace timing

// The newest time that a prober has used. Era 0: it has used none.
struct UsedTime {
  uint32_t era = 0;
  ClusterTime time{};
  auto operator<=>(const UsedTime&) const = default;
};

class ProbeServer {
 public:
  // No other process has the same `instance`.
  ProbeServer(const Host& host, uint64_t instance) : host_(host), crystal_(instance) {}

  // Answers a datagram for which `is_time_message` holds, and returns the probe, so that a new era can start above
  // what its sender has used. Without a timebase the reply says so, and the prober turns to another node. Returns
  // nothing, and sends nothing, for a malformed probe or a sender that may not read the time.
  //
  // The conductor passes its own line while its lease holds; any other node passes `ClusterClock::timebase(now)`.
  std::optional<TimeProbe> answer(const Datagram& datagram, const std::optional<Timebase>& timebase,
                                  const timing::OutsideReference* reference = nullptr);
  // Call often, with that line while the node is in touch with a conductor.
  void note_line(const std::optional<Timebase>& timebase) { lines_.note(host_.now(), timebase); }

 private:
  uint64_t crystal();
  std::optional<Duration> bend_asked_for(ByteView probe, const Timebase& timebase) const;

  const Host& host_;
  uint64_t crystal_;
  Duration suspended_ = host_.time_suspended();
  uint64_t answered_ = 0;
  RecentRate load_;
  timing::LineLog lines_;
};

}  // namespace framealign
