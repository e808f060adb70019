#pragma once

#include "agent/uplink/store_link.h"
#include "cluster/links/member_links.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Tells a store that has fallen behind from an uplink that holds up all of them.
class StoreLags {
 public:
  StoreLags(const MemberLinks<StoreLink>& stores, ClusterClock& clock, MachineTime now)
      : stores_(stores), clock_(clock), assessed_at_(now) {}

  bool assess(MachineTime now, bool one_copy);  // each store's health; returns whether cameras must be routed again
  Duration lag_of_best_stores(MachineTime now) const;
  Duration queue(MachineTime now) { return std::max(lag_of_best_stores(now) - distance(now), 0ns); }

 private:
  Duration distance(MachineTime now);

  const MemberLinks<StoreLink>& stores_;
  ClusterClock& clock_;
  MachineTime assessed_at_;
  Duration own_queue_{};  // the quickest store's recent lag
  Duration distance_{};
  MachineTime next_distance_check_;
};

}  // namespace framealign
