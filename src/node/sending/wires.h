#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/core/limits.h"
#include "node/sending/send_scheduler.h"

namespace framealign {

// A node on two networks has a wire to each. Links that queue on a dead or full one must hold back nothing on the
// other.
class Wires {
 public:
  explicit Wires(Host& host) : host_(host) { schedulers_.try_emplace("", host); }

  void tell_cards_apart() { tells_cards_apart_ = true; }
  SendScheduler& toward(const Address& peer) {
    return schedulers_.try_emplace(tells_cards_apart_ ? host_.interface_toward(peer) : "", host_).first->second;
  }
  SendScheduler& toward(const Link& link) { return toward(peer_of(link)); }
  static Address peer_of(const Link& link) {
    const std::string peer = link.peer_address();
    return Address::parse(peer).value_or(Address{peer});
  }
  void note_short_of_cpu() {
    for (auto& [card, scheduler] : schedulers_) scheduler.note_short_of_cpu();
  }
  bool has_reader_in_haste(MachineTime now) const {
    return std::ranges::any_of(schedulers_, [&](const auto& each) { return each.second.has_reader_in_haste(now); });
  }
  void note_reader(Duration in_time_below, MachineTime now) {  // with each credit
    if (in_time_below > shortest_delay(now)) return;
    shortest_delay_ = in_time_below;
    shortest_delay_until_ = now + kMaxLiveAge;
  }
  Duration shortest_delay(MachineTime now) const { return now < shortest_delay_until_ ? shortest_delay_ : kMaxLiveAge; }

 private:
  Host& host_;
  Duration shortest_delay_{};
  MachineTime shortest_delay_until_ = MachineTime::min();
  bool tells_cards_apart_ = false;
  std::map<std::string, SendScheduler> schedulers_;  // by card
};

}  // namespace framealign
