#pragma once

#include <algorithm>

#include "cluster/lane/packets.h"

namespace framealign::lane {

// The largest packet that a path has been seen to carry. Some drop larger ones without a word, so the route's limit is
// tried before it is used, and given up once only small packets arrive.
class PacketSize {
 public:
  size_t within(size_t route_limit) const { return std::min(proven_, route_limit); }

  // The size of a probe to send now, or 0. Every other one tries halfway, as for a tunnel.
  size_t to_try(size_t route_limit, MachineTime now) {
    if (route_limit <= proven_ || now < next_try_) return 0;
    next_try_ = now + std::min(kFirstRest * (1 + tries_), kLongestRest);
    return tries_++ % 2 == 0 ? route_limit : (proven_ + route_limit + 1) / 2;
  }

  void note_fate(size_t size, bool arrived) {
    if (size <= kSafePacketBytes) {
      if (arrived && std::exchange(lost_large_, false) && ++suspicions_ == kSuspicions) *this = {};
    } else if (arrived) {
      proven_ = std::max(proven_, size);
      if (size >= least_lost_) std::tie(lost_large_, suspicions_, least_lost_) = std::tuple(false, 0, SIZE_MAX);
    } else if (size <= proven_) {
      lost_large_ = true;
      least_lost_ = std::min(least_lost_, size);
    }
  }

 private:
  static constexpr Duration kFirstRest = 250ms;
  static constexpr Duration kLongestRest = 10s;
  static constexpr int kSuspicions = 4;

  size_t proven_ = kSafePacketBytes;
  MachineTime next_try_ = MachineTime::min();
  int tries_ = 0;
  bool lost_large_ = false;  // since a small one last arrived
  size_t least_lost_ = SIZE_MAX;
  int suspicions_ = 0;
};

}  // namespace framealign::lane
