#pragma once

#include <deque>
#include <optional>

#include "agent/capture/anchor_fit.h"

namespace framealign {

// A declared delay describes an encoder's quickest frames. Their lag behind their stamps drifts steadily with the
// camera's clock, so a step in it means that the encoder has become slower, and that the delay no longer holds.
class SlowdownWatch {
 public:
  static constexpr int kMostDrift = 2000;  // the lag grows by at most one part in this many

  void note_hand_over(TimelineTime pts, MachineTime arrival);
  void note_jump();  // of the stamps
  Duration slower_by() const { return slower_by_; }
  double drift() const;  // of the lag; 0 until it is known

 private:
  struct Lag {
    Duration length = Duration::max();
    MachineTime at{};
  };
  struct Span {
    MachineTime began{};
    int64_t frames = 0;
    Lag least;
    Lag next_least;  // which stands for the span, since one stamp may be a stray
  };

  void compare(const Lag& earlier, const Lag& later);
  bool has_eased_off(const Lag& latest) const;
  Duration scatter() const;

  Span span_;
  std::optional<Lag> last_;
  std::deque<double> slopes_;      // between the latest spans
  std::deque<Duration> scatters_;  // of their two least lags
  Duration slower_by_{};
  Lag last_quick_;  // these two: as it became slower
  double quick_drift_ = 0;
};

}  // namespace framealign
