#pragma once

#include <map>
#include <string>

#include "agent/capture/backlog_limit.h"
#include "agent/capture/camera_log.h"
#include "agent/uplink/camera_name_lease.h"
#include "agent/uplink/outbox.h"
#include "cluster/links/member_links.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// The stores' side of an agent: gets each camera's entries onto two of them.
class Uplink : public CameraLogs, private StoreLink::Observer {
 public:
  // `view` is kept current by the caller, who then calls on_view().
  Uplink(Host& host, Hello hello, const View& view, const ClusterClock& clock, BacklogLimit backlog);

  Result<std::unique_ptr<CameraLog>> open(const std::string& name, CameraLog::Observer& observer) override;
  void on_view();
  bool idle() const { return cameras_.empty(); }
  MachineTime last_saved() const { return last_saved_; }
  UplinkReport report() const;
  std::string backlog_shortfall() const;  // empty if it would last through a cut of a minute

 private:
  struct CameraUplink {
    std::string name;
    CameraLog::Observer* observer = nullptr;  // null once the log is closed
    CameraNameLease lease;
    Outbox outbox;
    RangeSet dropped;
    bool must_tell_state = false;
  };
  class Log;

  void on_connection_change(StoreLink& store) override;
  void on_answer(StoreLink& store, const ClaimAnswer& answer) override;
  void on_receipt(StoreLink& store, const Receipt& receipt) override;

  void append(CameraUplink& camera, Entry entry);
  Duration distance(MachineTime now);
  void tick();
  bool assess_stores(MachineTime now);
  Duration lag_of_best_stores(MachineTime now) const;
  void route(uint32_t slot, CameraUplink& camera, MachineTime now);
  void route_all();
  bool send_backlog(MachineTime now);
  void enforce_backlog_limit(MachineTime now);

  Host& host_;
  Hello hello_;
  const View& view_;
  const ClusterClock& clock_;
  BacklogLimit backlog_limit_;
  BacklogBudget backlog_budget_;
  MemberLinks<StoreLink> stores_;
  std::map<uint32_t, CameraUplink> cameras_;  // by slot
  uint32_t last_slot_ = 0;
  uint64_t dropped_frames_ = 0;
  MachineTime last_saved_;
  MachineTime assessed_at_ = host_.now();
  Duration own_queue_{};  // the quickest store's recent lag
  std::optional<Duration> distance_;
  MachineTime next_distance_check_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign
