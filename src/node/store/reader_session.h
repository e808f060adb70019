#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/core/lifetime.h"
#include "cluster/links/session.h"
#include "node/store/store.h"

namespace framealign {

// A store's side of a link from a barrier. It sends only as far as the reader's credit, so it needs no clock, and a
// reader that stops asking costs nothing.
class ReaderSession : public Session {
 public:
  ReaderSession(Host& host, Store& store, Link& link);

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
    void prefetch_index() const;
    void prefetch_entries() const;
    void catch_up();
    bool wants_payload_at(ClusterTime time) const;
    void deliver(const Entry& entry, ArrivalAge age);

    StoredCamera& camera;
    bool source = false;

   private:
    void on_entry(Position position, ClusterTime time) override;
    void on_dropped(Range range) override;
    void on_presence() override;
    bool in_a_hurry() const override;
    void tell_of_run(RunId run);
    void tell_of_arrivals(Range range);
    void notice(Position position, const Held& held);
    void notice_cold_stretch(Position start);
    void set_at_end(bool at_end);

    ReaderSession& session_;
    uint32_t slot_;
    Position from_;
    ClusterTime from_time_;
    bool from_keyframe_;
    bool began_ = false;  // with the first credit
    bool at_end_ = false;
    Position next_;
    ClusterTime last_time_{};  // of the entry before `next_`
    std::optional<Presence> told_;
    RunId told_run_ = 0;
  };

  Result<> handle(const Subscribe& request);
  Result<> handle(const Unsubscribe& request);
  Result<> handle(const ChooseSource& request);
  Result<> handle(const Advance& request);
  Result<> handle(const Fetch& request);
  Result<> handle(const Lookup& request);
  Result<> handle(const Heartbeat& heartbeat);

  bool congested() const;
  void serve_fetches();
  // Returns the first index that it has not dealt with.
  uint64_t serve_start_of(Range range, uint32_t slot, Subscription& subscription,
                          std::vector<Store::Wanted>& from_disk);
  void read_for(uint32_t slot, std::vector<Store::Wanted> wanted);
  void look_through(const Lookup& request, std::vector<Position> places);
  void send_notices();
  void send_notices_soon();

  Host& host_;
  Store& store_;
  Link& link_;
  Advance credit_;
  Notices notices_;
  std::deque<SlotRange> fetches_;
  size_t reading_bytes_ = 0;
  size_t open_lookups_ = 0;
  bool notices_scheduled_ = false;
  std::unique_ptr<Timer> notice_timer_;
  std::unique_ptr<Timer> fetch_timer_;
  size_t sources_ = 0;
  std::vector<Subscription*> in_order_;  // of subscribing; quicker to walk than the map
  std::map<uint32_t, Subscription> subscriptions_;
  Lifetime lifetime_;
};

}  // namespace framealign
