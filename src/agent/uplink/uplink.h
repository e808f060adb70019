#pragma once

#include <map>
#include <string>

#include "agent/capture/camera_log.h"
#include "agent/uplink/announcer.h"
#include "agent/uplink/backlog_keeper.h"
#include "agent/uplink/camera_name_lease.h"
#include "agent/uplink/restamper.h"
#include "agent/uplink/sender.h"
#include "agent/uplink/spread_rule.h"
#include "cluster/links/member_links.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// The stores' side of an agent: gets each camera's entries onto two of them.
class Uplink : public CameraLogs, private StoreLink::Observer {
 public:
  // `view` is kept current by the caller, who then calls on_view(). `spool` may be null.
  Uplink(Host& host, Hello hello, SourceId source, const View& view, ClusterClock& clock, BacklogLimit backlog,
         Spool* spool);

  Result<std::unique_ptr<CameraLog>> open(const std::string& name, CameraLog::Observer& observer) override;
  void on_view();
  void note_view_is_fresh(bool is_fresh) { restamper_.note_view_is_fresh(is_fresh); }
  void say_goodbye();  // which closes its source
  bool idle() const {
    return cameras_.empty() && (spool_ == nullptr || (!spool_->may_have_more() && spool_->left_behind().empty()));
  }
  MachineTime last_saved() const { return last_saved_; }
  UplinkReport report() const;
  // Adds its links, and where each of the report's cameras goes.
  void complete(AgentReport& report);
  std::string warning() const;  // of what may cost frames, or is keeping them off the air
  std::string spool_problem() const { return spool_ != nullptr ? spool_->problem() : std::string(); }
  void spool_at_once() { keeper_.spool_at_once(); }
  uint64_t unspooled_frames() const;

 private:
  // One log: a camera's own, or one of its off-air ones.
  struct CameraUplink {
    std::string name;
    CameraLog::Observer* observer = nullptr;  // null once the log is closed
    CameraNameLease lease;
    Outbox outbox;
    Drafts drafts;
    RangeSet dropped;
    bool must_tell_state = false;
    std::map<RunId, bool> reserved_on_air;  // for each reserved run, once that is decided
    bool opened_here = false;               // otherwise it is off air, or only in the spool
  };
  class Log;

  void on_connection_change(StoreLink& store) override;
  void on_answer(StoreLink& store, const ClaimAnswer& answer) override;
  void on_receipt(StoreLink& store, const Receipt& receipt) override;
  void on_catalog(StoreLink& /*store*/, const CalledClosed& called) override { announcer_.on_called_closed(called); }
  void on_catalog(StoreLink& store, const CatalogKept& kept) override;
  void on_catalog(StoreLink& /*store*/, const HoldReminders& holds) override { announcer_.on_reminders(holds); }

  CameraUplink& camera_named(const std::string& name);
  std::optional<Spool::Cluster> cluster_in_reach() const;
  void take_over_spool();
  void recover(CameraUplink& camera, Spool::Entries entries);
  static void bring_up_to_date(CameraUplink& camera, StoreLink& store);
  void on_dropped(const Outbox& outbox, const RangeSet& dropped);
  void tell_dropped(CameraUplink& camera, Range frames);
  static bool goes_on_air(CameraUplink& camera, RunId run);
  void save_orphans(CameraUplink& camera, const ClockReading& reading, MachineTime now);
  void maintain_cameras(MachineTime now);
  void append(CameraUplink& camera, CameraUplink& log, Entry entry, MachineTime arrived, bool was_draft);
  ClusterTime best_time() const;
  void note_tenure(RunId run);
  RunId reserve_run(CameraUplink& camera);
  RunId next_off_air_run();
  BegunRun begin_run(CameraUplink& camera, const RunPlan& plan);
  CameraUplink& log_for(CameraUplink& camera, BegunRun run);
  ClusterTime began_by(MachineTime now) const;
  ClusterTime through(MachineTime now) const;
  Announcer::Outlook outlook(MachineTime now) const;
  void announce(MachineTime now);
  Duration distance(MachineTime now);
  void tick();
  bool assess_stores(MachineTime now);
  Duration lag_of_best_stores(MachineTime now) const;
  void route(CameraUplink& camera, MachineTime now);
  void route_all();
  void review_spread(MachineTime now);
  void tell_saved(CameraUplink& camera, const RangeSet& frames);

  Host& host_;
  Hello hello_;
  const View& view_;
  ClusterClock& clock_;
  Spool* spool_;
  MemberLinks<StoreLink> stores_;
  SpreadRule spread_{view_, stores_};
  RunBook book_;
  Announcer announcer_;
  std::map<uint32_t, CameraUplink> cameras_;  // by slot
  Outboxes outboxes_;
  DraftsByCamera drafts_;
  Sender sender_{host_, clock_, stores_, outboxes_};
  BacklogKeeper keeper_;
  Restamper restamper_{host_, clock_, view_, spool_, outboxes_};
  Duration spools_lead_{};  // over the cluster's time; one figure for all cameras keeps them together
  RunId last_off_air_run_ = 0;
  size_t opened_here_ = 0;
  uint32_t last_slot_ = 0;
  uint64_t dropped_frames_ = 0;
  MachineTime began_ = host_.now();
  MachineTime last_saved_;
  MachineTime assessed_at_ = host_.now();
  Duration own_queue_{};  // the quickest store's recent lag
  Duration distance_{};
  MachineTime next_distance_check_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> announce_soon_ = host_.make_timer([this] { announce(host_.now()); });
};

}  // namespace framealign
