#pragma once

#include <map>
#include <string>

#include "agent/capture/camera_log.h"
#include "agent/capture/pause_watch.h"
#include "agent/uplink/announcer.h"
#include "agent/uplink/backlog_keeper.h"
#include "agent/uplink/expectations.h"
#include "agent/uplink/note_keeper.h"
#include "agent/uplink/restamper.h"
#include "agent/uplink/run_numbers.h"
#include "agent/uplink/sender.h"
#include "agent/uplink/spool_recovery.h"
#include "agent/uplink/spread_rule.h"
#include "agent/uplink/store_lags.h"
#include "base/core/camera_choice.h"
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
  void expect(const FramesExpected& all) override { expectations_.follow(all); }
  void leave_pipes_open(const std::vector<std::string>& cameras) {
    expectations_.leave_pipes_open(cameras, host_.now());
  }
  void on_view();
  void stand_by_for(const std::vector<std::string>& names_or_patterns);
  void note_view_is_fresh(bool is_fresh) {
    restamper_.note_view_is_fresh(is_fresh);
    spread_.note_view_is_fresh(is_fresh);
  }
  Announcer& announcer() { return announcer_; }
  void say_goodbye();                  // which closes its source
  void leave_the_rest_in_the_spool();  // for an agent that takes no more frames, and stops without a goodbye
  bool idle() const;
  MachineTime last_saved() const { return last_saved_; }
  UplinkReport report() const;
  // Adds its links, and where each of the report's cameras goes.
  void complete(AgentReport& report);
  std::string warning() const;  // of what may cost frames, or is keeping them off the air
  std::string spool_problem() const { return spool_ != nullptr ? spool_->problem() : std::string(); }
  void spool_at_once() { keeper_.spool_at_once(); }
  uint64_t unspooled_frames() const;

 private:
  class Log;

  void on_connection_change(StoreLink& store) override;
  void on_answer(StoreLink& store, const ClaimAnswer& answer) override;
  void on_air_news(StoreLink& store, const AirNews& news) override;
  void on_receipt(StoreLink& store, const Receipt& receipt) override;
  void on_catalog(StoreLink& store, const CalledClosed& called) override;
  void on_catalog(StoreLink& store, const CatalogKept& kept) override;
  void on_catalog(StoreLink& /*store*/, const HoldReminders& holds) override { announcer_.on_reminders(holds); }

  CameraUplink& camera_named(const std::string& name);
  void take_over_spool();
  static StoreLink& introduce(CameraUplink& camera, StoreLink& first);
  static void bring_up_to_date(CameraUplink& camera, StoreLink& store);
  void on_dropped(const Outbox& outbox, const RangeSet& dropped);
  void tell_dropped(CameraUplink& camera, Range frames);
  void maintain_cameras(MachineTime now);
  void append(CameraUplink& camera, CameraUplink& log, Entry entry, MachineTime arrived, bool was_draft);
  BegunRun begin_run(CameraUplink& camera, const RunPlan& plan);
  bool try_to_take_over(CameraUplink& camera, const Readiness& keyframe);
  ClusterTime earliest_time_of(MachineTime time, const ClockReading& reading, MachineTime now) const;
  ClusterTime through(MachineTime now) const;
  Announcer::Outlook outlook(MachineTime now) const;
  bool has_listed_the_spool() const;
  size_t stores_in_reach() const;
  void announce(MachineTime now);
  void tick();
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
  CameraUplinks cameras_;
  Outboxes outboxes_;
  DraftsByCamera drafts_;
  EraWitness eras_;
  Sender sender_{host_, clock_, stores_, outboxes_, eras_};
  BacklogKeeper keeper_;
  Restamper restamper_{host_, clock_, view_, spool_, outboxes_};
  OpenLog open_log_ = std::bind_front(&Uplink::camera_named, this);
  SpoolRecovery recovery_{host_, view_, clock_, book_, open_log_};
  NoteKeeper notes_{host_, view_, clock_, book_, announcer_, eras_};
  RunNumbers numbers_{host_, clock_, spool_};
  StoreLags lags_{stores_, clock_, host_.now()};
  CameraChoice standby_for_;
  PauseWatch pauses_{host_.now(), Watermark::kInterval};
  Expectations expectations_;
  size_t opened_here_ = 0;
  uint32_t last_slot_ = 0;
  uint64_t dropped_frames_ = 0;
  MachineTime last_saved_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> announce_soon_ = host_.make_timer([this] { announce(host_.now()); });
};

}  // namespace framealign
