#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/wire/view.h"
#include "time/clock/fix.h"

namespace framealign::timing {

// Each probe goes by both networks, and each answer limits the time. Witnesses need one path, so one is the usual.
class NetworkPicker {
 public:
  explicit NetworkPicker(Network first) : usual_(first) {}
  Network usual() const { return usual_; }
  // Of the usual node. `excess`: how much of each way the declarations leave unexplained.
  void on_answer(Network network, Duration excess) { least_.at(network) = std::min(least_.at(network), excess); }

  // Returns whether the other has become the usual one, since this was silent or much slower.
  bool end_second() {
    const auto least = std::exchange(least_, kUnanswered);
    const Network other = other_than(usual_);
    if (least.at(other) >= least.at(usual_) - kWorthAChange) return false;
    // Behind like queues only luck makes one quicker, and each change makes the floors begin afresh.
    if (to_seconds(least.at(other)) > kWidestBound && least.at(other) > least.at(usual_) / 2) return false;
    usual_ = other;
    return true;
  }

 private:
  static constexpr Duration kWorthAChange = 1ms;
  static constexpr std::array<Duration, kMostNetworks> kUnanswered{Duration::max(), Duration::max()};

  Network usual_;
  std::array<Duration, kMostNetworks> least_ = kUnanswered;  // in this second
};

}  // namespace framealign::timing
