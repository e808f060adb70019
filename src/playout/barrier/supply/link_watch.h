#pragma once

#include <algorithm>
#include <utility>

#include "base/wire/reports.h"
#include "base/wire/store_messages.h"

namespace framealign {

// The worst that a link to a store has done since the output last reported.
class LinkWatch {
 public:
  // A frame that was asked for only to start a decoder has no deadline.
  void note(const Delivery& delivery, ClusterTime useful_from, MachineTime now) {
    const ClusterTime time = delivery.header.bundle_time;
    if (!delivery.with_payload || time < useful_from || !plausible_time(time)) return;
    latest_arrival_ = std::max(latest_arrival_, now.time_since_epoch() - time.time_since_epoch());
  }
  void note(const Notices& notices, ClusterTime /*useful_from*/, MachineTime /*now*/) {
    const SenderFigures& figures = notices.link;
    worst_.take_worst_of({.queue = figures.queue, .yielded = figures.yielded});
    worst_.loss_ppm = figures.loss_ppm;
    worst_.carried = figures.carried;
  }
  void note(const auto& /*other*/, ClusterTime /*useful_from*/, MachineTime /*now*/) {}

  // `due`: the instant that falls due at `now`, for a live output.
  LinkReport take(std::optional<ClusterTime> due, MachineTime now) {
    const Duration arrival = std::exchange(latest_arrival_, Duration::min());
    if (due && arrival != Duration::min()) worst_.spare = now.time_since_epoch() - due->time_since_epoch() - arrival;
    return std::exchange(worst_, {});
  }

 private:
  LinkReport worst_;
  Duration latest_arrival_ = Duration::min();  // on this machine's clock, less its frame's instant
};

}  // namespace framealign
