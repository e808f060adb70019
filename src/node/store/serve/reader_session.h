#pragma once

#include <map>
#include <memory>

#include "base/core/lifetime.h"
#include "base/wire/catalog.h"
#include "cluster/links/lookup_line.h"
#include "cluster/links/session.h"
#include "node/sending/overrun.h"
#include "node/store/serve/live_queue.h"
#include "node/store/store.h"

namespace framealign {

// A store's side of a link from a barrier. It sends only as far as the reader's credit, so a reader that stops asking
// soon costs nothing. Live frames that the link has no room for wait here, and leave by their deadlines.
class ReaderSession : public Session {
 public:
  ReaderSession(Host& host, Store& store, const Catalog& catalog, Link& link);

  Result<> on_message(Message& message) override;
  size_t streams_served() const override { return sources_; }

 private:
  class Subscription : private StoredCamera::Watcher {
   public:
    Subscription(ReaderSession& session, StoredCamera& camera, const Subscribe& request);
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription() override;

    void set_source(bool is_source);
    // These start loading what catch_up() will need, so that the cache misses of many subscriptions overlap.
    void prefetch_itself() const;
    LogIndex::Stretch prefetch_index() const;
    void prefetch_entries(const LogIndex::Stretch& ahead) const;
    void catch_up(MachineTime now);
    bool began() const { return began_; }
    bool wants_payload_at(ClusterTime time) const;
    void want(const Want& request);
    std::optional<LeftOut> reason_to_leave_out(const EntryHeader& header, MachineTime now);
    void deliver(const Entry& entry, ArrivalAge age, std::optional<LeftOut> left_out, MachineTime now);
    void notice(Position position, const Held& held);
    void tell_if_in_time(Position position, const Held& held);
    void on_presence() override;

    StoredCamera& camera;
    bool source = false;

   private:
    void on_entry(Position position, ClusterTime time) override;
    void on_dropped(Range range) override;
    bool in_a_hurry() const override;
    void count_if_live_source();
    LogIndex::Stretch stretch_ahead() const;
    bool find_start();
    void walk_until(ClusterTime until, MachineTime now);
    void tell_of_run(RunId run);
    void tell_of_earlier_runs();
    void tell_of_lost_end();
    struct Silences {  // when each began, as in Presence
      std::optional<MachineTime> unheard;
      std::optional<MachineTime> any_unheard;
      bool operator==(const Silences&) const = default;
    };

    Silences silences_while_idle() const;
    void tell_of_arrivals(Range range);
    ClusterTime limit(MachineTime now) const;
    bool undecodable(Position position);
    void notice_cold_stretch(Position start);
    void set_at_end(bool at_end);

    ReaderSession& session_;
    uint32_t slot_;
    Position from_;
    ClusterTime from_time_;
    bool from_keyframe_;
    bool began_ = false;  // with the first credit
    bool live_source_ = false;
    bool at_end_ = false;
    Position next_;
    ClusterTime last_time_{};  // of the entry before `next_`
    std::optional<Presence> told_;
    Silences told_silences_;
    RunId told_run_ = 0;
    Position told_lost_;
    bool shed_ = false;
    Position broken_from_;
    Position broken_until_;
    bool keyframe_found_ = true;  // at `broken_until_`
  };

  struct Queued {
    ClusterTime time;
    uint32_t slot = 0;
    uint32_t bytes = 0;
    Position position;
    MachineTime since;
    Subscription* subscription = nullptr;
    bool operator<(const Queued& other) const {
      return std::tie(time, slot, position) < std::tie(other.time, other.slot, other.position);
    }
  };
  struct OpenFetch {
    SlotRange entries;
    MachineTime since;
  };

  Result<> handle(const Subscribe& request);
  Result<> handle(const Unsubscribe& request);
  Result<> handle(const ChooseSource& request);
  Result<> handle(const Want& request);
  Result<> handle(const Advance& request);
  Result<> handle(const Fetch& request);
  Result<> handle(const Lookup& request);
  Result<> handle(const Heartbeat& heartbeat);

  bool live() const { return credit_.since != ClusterTime{}; }  // only then are some frames too old
  ClusterTime falling_due(MachineTime now) const { return credit_.since + (now - credit_time_); }
  ClusterTime too_late_before(MachineTime now);
  bool is_near_expiry() const;
  bool may_send(MachineTime now);
  template <class T>
  void send(const T& message, MachineTime now, Bytes payload = {}) {
    flow_.note_sent(kEnvelopeBytes + wire::encoded_size(message) + payload.size(), now);
    wire::send(link_, message, std::move(payload));
  }

  void warm_up();
  bool batches(ClusterTime time);
  void catch_up_by(MachineTime time);
  void catch_up_after_loading(uint64_t segment);
  void catch_up_all();
  void offer(Subscription& subscription, uint32_t slot, const Held& held, MachineTime now);
  bool try_to_deliver(Subscription& subscription, const Held& held, MachineTime now);
  void withdraw_queued(uint32_t slot, Subscription& subscription);
  void send_more();
  void send_queued(MachineTime now);
  void send_padding(MachineTime now);
  SenderFigures figures(MachineTime now);
  void open_fetch(const OpenFetch& fetch);
  void serve_fetches();
  // Returns the first index that it has not dealt with.
  uint64_t serve_start_of(Range range, uint32_t slot, Subscription& subscription,
                          std::vector<Store::Wanted>& from_disk);
  void read_for(uint32_t slot, std::vector<Store::Wanted> wanted);
  void offer_again_when_readable(uint32_t slot, Position position);
  void look_up(const Lookup& request);
  void look_through(const Lookup& request, std::vector<Position> places);
  void send_notices();
  void send_notices_so_far();  // without answering the credit
  void send_notices_soon();

  Host& host_;
  Store& store_;
  const Catalog& catalog_;
  Link& link_;
  Advance credit_;
  Notices notices_;
  MachineTime credit_time_;
  LiveQueue<Queued> queue_;
  std::multimap<ClusterTime, OpenFetch> fetches_;  // the oldest frames first, since a reader needs all its cameras
  size_t reading_bytes_ = 0;
  std::set<uint64_t> loading_;           // segments whose chapters subscriptions are waiting for
  std::map<uint32_t, RangeSet> unread_;  // by slot: entries that are still held, though the disk failed to give them
  LookupLine lookups_{host_, link_, [this](const Lookup& request) { look_up(request); }};
  uint64_t roll_edition_ = 0;
  bool notices_scheduled_ = false;
  bool notices_go_first_ = false;  // before the next delivery
  std::unique_ptr<Timer> notice_timer_;
  std::unique_ptr<Timer> fetch_timer_;
  std::unique_ptr<Timer> catch_up_timer_;
  MachineTime opened_at_ = host_.now();
  MachineTime last_safe_at_ = opened_at_;  // from the end of the history
  std::unique_ptr<Timer> warm_up_timer_ = host_.make_timer([this] { warm_up(); });
  MachineTime catch_up_at_ = MachineTime::max();
  ClusterTime batched_from_ = ClusterTime::max();  // the earliest entry that waits for that
  SendScheduler::Flow flow_;
  Overrun overrun_;
  size_t sources_ = 0;
  std::vector<Subscription*> in_order_;  // of subscribing; quicker to walk than the map
  std::map<uint32_t, Subscription> subscriptions_;
  Lifetime lifetime_;
};

}  // namespace framealign
