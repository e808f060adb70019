#pragma once

#include <algorithm>
#include <optional>

#include "base/core/host.h"
#include "base/core/limits.h"

namespace framealign {

inline constexpr Duration kWarmUpInterval = 10ms;

// TCP needs several round trips to speed up, so a far link carries padding until its first frame.
// Gives the bytes to send now on a link of this age, or nothing once the time for that is over.
inline std::optional<size_t> padding_to_warm_up(const LinkFacts& path, Duration age) {
  constexpr int kRoundTripsToWarmUp = 16;
  constexpr Duration kLongestWarmUp = 3s;
  constexpr Duration kUsualWaits = 10ms;
  constexpr double kWarmRate = 5e6;  // bytes a second: a few cameras, with their keyframes
  constexpr size_t kLeastUnsent = size_t{32} << 10;

  if (path.least_round_trip < kFarPath || age > std::min(kLongestWarmUp, kRoundTripsToWarmUp * path.least_round_trip))
    return std::nullopt;
  // A queue shows that it has found the path's limit, and more would only hold up the frames of other links.
  if (path.round_trip > path.least_round_trip * 5 / 4 + kUsualWaits) return std::nullopt;
  // Each round trip of speeding up carries as much as all before it.
  const size_t so_far = path.delivered_bytes + path.in_flight_bytes + path.unsent_bytes;
  if (static_cast<double>(so_far) > 2 * kWarmRate * to_seconds(path.least_round_trip)) return std::nullopt;
  const size_t unsent = std::max<size_t>(kLeastUnsent, path.in_flight_bytes);
  return unsent - std::min<size_t>(unsent, path.unsent_bytes);
}

}  // namespace framealign
