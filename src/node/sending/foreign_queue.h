#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/core/time.h"

namespace framealign {

// Tells a queue that others' traffic makes, however much it swings, from the node's own. The node's own shrinks once it
// sends less, or at least comes and goes with its trials of a higher rate.
class ForeignQueue {
 public:
  // At each review. `is_unexplained`: the node gives way for that wait, though its live frames fit.
  // Returns how long the queue gets, at the moment when it proves to be foreign.
  std::optional<Duration> note(Duration wait, bool is_unexplained, MachineTime now) {
    present_.peak = std::max(present_.peak, wait);
    present_.balance += is_unexplained ? 1 : -kWeightOfAClearReview;
    if (now < present_ends_) return std::nullopt;
    present_ends_ = now + kSpan;
    const Span before = std::exchange(last_, std::exchange(present_, {}));
    const bool stays = before.balance > 0 && last_.balance > 0 && last_.peak > before.peak - kLeastDrain;
    return stays ? std::optional(std::max(before.peak, last_.peak)) : std::nullopt;
  }

  Duration recent_peak() const { return std::max(last_.peak, present_.peak); }

 private:
  static constexpr Duration kSpan = 1500ms;
  static constexpr Duration kLeastDrain = 100ms;  // of its own queue in a span, as it sends an eighth less
  static constexpr int kWeightOfAClearReview = 3;

  struct Span {
    Duration peak{};
    int balance = 0;
  };

  Span last_;
  Span present_;
  MachineTime present_ends_ = MachineTime::min();
};

}  // namespace framealign
