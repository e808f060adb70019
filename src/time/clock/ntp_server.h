#pragma once

#include "time/clock/cluster_clock.h"

namespace framealign {

// Gives the cluster's time of day to anyone who asks, until the socket is destroyed. The references must outlive that.
Result<std::unique_ptr<DatagramSocket>> serve_ntp(Host& host, const Address& at, const ClusterClock& clock,
                                                  const View& view);

}  // namespace framealign
