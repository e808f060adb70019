#pragma once

#include "base/core/host.h"

namespace framealign::lane {

// Tells a router that limits only UDP from a link that is small. While a lane that is behind loses many packets, a few
// of the same size go beside them by TCP. A small link drops those too.
class UdpLimitWatch {
 public:
  bool is_comparing() const { return state_ == State::comparing || state_ == State::settling; }
  bool may_begin(MachineTime now) const { return now >= rests_until_; }
  bool udp_is_limited() const { return state_ == State::limited; }

  bool wants_sample(const LinkFacts& lane, const LinkFacts& tcp, MachineTime now);  // after each train
  void review_limit(const LinkFacts& tcp, MachineTime now);                         // while TCP carries the frames

 private:
  enum class State : uint8_t { watching, comparing, settling, limited };

  void begin(State state, const LinkFacts& lane, const LinkFacts& tcp, MachineTime now);
  void rest(MachineTime now);

  State state_ = State::watching;
  MachineTime began_ = MachineTime::min();
  uint64_t sent_before_ = 0;
  uint64_t lost_before_ = 0;
  uint64_t tcp_lost_before_ = 0;
  uint64_t samples_ = 0;
  uint64_t sent_at_sample_ = 0;
  MachineTime sampled_at_;
  MachineTime tcp_kept_up_at_;
  Duration rest_{};
  MachineTime rests_until_ = MachineTime::min();
};

}  // namespace framealign::lane
