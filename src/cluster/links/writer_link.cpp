#include "cluster/links/writer_link.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr int kRoundTripsToWarmUp = 16;
constexpr Duration kLongestWarmUp = 3s;
constexpr double kWarmRate = 5e6;  // bytes a second: a few cameras, with their keyframes
constexpr size_t kLeastUnsent = size_t{32} << 10;

}  // namespace

void WriterLink::warm_up(MachineTime now) {
  if (!up() || last_put_ || now - changed_at() > kLongestWarmUp) return;
  const LinkFacts path = facts();
  if (path.least_round_trip < kFarPath || now - changed_at() > kRoundTripsToWarmUp * path.least_round_trip) return;
  // Each round trip of speeding up carries as much as all before it.
  const size_t so_far = path.delivered_bytes + path.in_flight_bytes + path.unsent_bytes;
  const size_t unsent = std::max(kLeastUnsent, path.in_flight_bytes);
  if (static_cast<double>(so_far) > 2 * kWarmRate * to_seconds(path.least_round_trip) || path.unsent_bytes >= unsent)
    return;
  send(Padding{}, Bytes::copy_of(std::vector<std::byte>(unsent - path.unsent_bytes)));
}

}  // namespace framealign
