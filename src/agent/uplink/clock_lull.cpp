#include "agent/uplink/clock_lull.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kUsualLoosening = 500us;  // of the clock's bound, between fixes
// The queue may be another's, and the backlog must then go on.
constexpr Duration kLongestLull = 5s;
constexpr Duration kRestAfterFailure = 20s;
constexpr Duration kRestAfterFix = 5s;

}  // namespace

void ClockLull::update(const std::optional<ClockReading>& reading, bool backlog_fills_uplink, MachineTime now) {
  const Duration bound = reading ? reading->bound - reading->extra_allowance : Duration::max();
  if (reading && reading->certified) least_bound_ = std::min(least_bound_.value_or(bound), bound);
  const bool is_starved = least_bound_ && bound > *least_bound_ + kUsualLoosening;
  if (ends_by_ && (!is_starved || now >= *ends_by_)) {
    ends_by_.reset();
    rest_until_ = now + (is_starved ? kRestAfterFailure : kRestAfterFix);
  } else if (!ends_by_ && is_starved && backlog_fills_uplink && now >= rest_until_) {
    ends_by_ = now + kLongestLull;
  }
}

}  // namespace framealign
