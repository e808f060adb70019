#pragma once

#include <optional>

#include "agent/uplink/camera_uplink.h"
#include "agent/uplink/run_book.h"
#include "cluster/links/member_links.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Frames that have waited since `began` may be stamped by an era that has since ended, and orphans must precede them.
ClockReading by_earliest_era(const ClusterClock& clock, ClockReading reading, MachineTime began, MachineTime now);

// Puts the frames that no take answers for into outboxes, and lists their runs. Most are an earlier agent's.
class SpoolRecovery {
 public:
  SpoolRecovery(Host& host, const View& view, ClusterClock& clock, RunBook& book, OpenLog open_log)
      : host_(host), view_(view), clock_(clock), book_(book), open_log_(std::move(open_log)) {}

  // These two return whether they found any frame.
  bool take_over(Spool& spool, const MemberLinks<StoreLink>& stores,
                 const std::function<bool(const std::string& log)>& has_slot_for);
  bool save_orphans(CameraUplink& camera, const ClockReading& reading, MachineTime now);
  ClusterTime began_by(MachineTime now) const;  // this agent, so no earlier one's frame is later; zero if unknown

 private:
  void recover(CameraUplink& camera, Spool::Entries entries);

  Host& host_;
  const View& view_;
  ClusterClock& clock_;
  RunBook& book_;
  OpenLog open_log_;
  MachineTime began_ = host_.now();
  Duration spools_lead_{};  // over the cluster's time; one figure for all cameras keeps them together
};

}  // namespace framealign
