#include "cluster/conductor/lease.h"

#include <algorithm>
#include <functional>

namespace framealign::conductor {
namespace {

constexpr Duration kDriftMargin = kLease / 50;  // for the difference between two machines' clock rates

}  // namespace

bool Vote::grant(uint64_t candidate, MachineTime now) {
  if (!usable(now) || (candidate != holder_ && now < expires_)) return false;
  holder_ = candidate;
  expires_ = now + kLease;
  return true;
}

void Vote::release(uint64_t candidate) {
  if (candidate == holder_) expires_ = MachineTime::min();
}

void Candidacy::count(size_t seat, MachineTime asked) {
  if (asked < started_ || asked <= asked_[seat]) return;
  asked_[seat] = asked;
  std::vector<MachineTime> newest_first = asked_;
  std::ranges::sort(newest_first, std::greater());
  held_until_ = newest_first[newest_first.size() / 2] + (kLease - kDriftMargin);
}

}  // namespace framealign::conductor
