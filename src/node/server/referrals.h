#pragma once

#include <cstdint>
#include <map>

#include "base/core/time.h"

namespace framealign {

// The clients that this node has told to try another. One that comes back soon has found none better, and may stay.
class Referrals {
 public:
  bool may_refer(uint64_t instance, MachineTime now) {
    constexpr Duration kStayTime = 30s;
    std::erase_if(referred_at_, [&](const auto& referral) { return now - referral.second > kStayTime; });
    return referred_at_.try_emplace(instance, now).second;
  }

 private:
  std::map<uint64_t, MachineTime> referred_at_;
};

}  // namespace framealign
