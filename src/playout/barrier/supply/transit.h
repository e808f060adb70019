#pragma once

#include <algorithm>
#include <optional>

#include "base/wire/store_messages.h"

namespace framealign {

// How much longer than its link's quickest each message took, from the store's stamp until it was read. The two clocks
// need not agree, and a queue that stands for long is slowly taken for distance.
class Transit {
 public:
  Duration extra_time_of(SendStamp stamp, MachineTime now) {
    constexpr int kDriftAllowed = 1000;  // one part in this
    if (stamp == kNoStamp) return 0ns;
    if (stamp_) {
      const Duration between_reads = now - read_at_;
      const std::chrono::milliseconds between_stamps(static_cast<int32_t>(stamp - *stamp_));
      extra_ = std::clamp<Duration>(extra_ + between_reads - between_reads / kDriftAllowed - between_stamps, 0ns, 24h);
    }
    stamp_ = stamp;
    read_at_ = now;
    return extra_;
  }
  bool is_known() const { return stamp_.has_value(); }  // a store of protocol 2 stamps nothing

 private:
  std::optional<SendStamp> stamp_;
  MachineTime read_at_;
  Duration extra_{};
};

}  // namespace framealign
