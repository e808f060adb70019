#include "cluster/lane/round_trips.h"

#include <algorithm>
#include <utility>

namespace framealign::lane {
namespace {

constexpr Duration kAlike = 1ms;
constexpr int kLeastSamples = 8;
constexpr Duration kLeastGrowth = 10ms;
constexpr Duration kTimeToBelieve = 150ms;
constexpr Duration kFloorMemory = 500ms;
constexpr Duration kLeastMemory = 10s;
constexpr int kNoise = 32;  // a rate is known to one part in this

}  // namespace

void RoundTrips::note(Duration sample, Duration ours, Duration beside, MachineTime now) {
  smoothed_ += (sample - smoothed_) / 8;
  others_queue_ += (std::max(sample - sample / kNoise - std::max(ours + beside, least_), 0ns) - others_queue_) / 4;
  // Several senders may have made a queue as ours has.
  least_since_ = std::min(least_since_, sample - 4 * ours);
  if (has_new_floor(sample, ours, now) || sample <= least_) {
    least_ = sample;
  } else if (now > least_seen_at_ + kLeastMemory) {
    least_ = std::max(least_, least_since_);
  } else {
    return;
  }
  least_seen_at_ = now;
  least_since_ = Duration::max();
}

// The round trip does not depend on how much we send, or we send next to nothing.
bool RoundTrips::has_new_floor(Duration sample, Duration ours, MachineTime now) {
  if (sample < floor_.height - kAlike || now > floor_.last_seen + kFloorMemory ||
      (floor_.height < least_ + kLeastGrowth && sample > least_ + kLeastGrowth))
    floor_ = {sample, ours, ours, now};
  if (sample > floor_.height + kAlike) return false;
  floor_.least_ours = std::min(floor_.least_ours, ours);
  floor_.most_ours = std::max(floor_.most_ours, ours);
  floor_.last_seen = now;
  floor_.samples = std::min(floor_.samples + 1, kLeastSamples);
  const Duration growth = floor_.height - least_;
  return growth > kLeastGrowth && floor_.samples == kLeastSamples && now > floor_.first_seen + kTimeToBelieve &&
         (floor_.most_ours > floor_.least_ours + growth / 4 || floor_.most_ours < growth / 4);
}

}  // namespace framealign::lane
