#pragma once

#include <map>

#include "node/store/serve/subscription.h"
#include "playout/barrier/supply/shared_links.h"
#include "playout/barrier/supply/shedding.h"

namespace framealign {

// Gets each camera once for all of a store's readers that want it relayed, as a live output would for itself.
// It has no clock. The readers' credits say which frames are still of use, and when the first of them needs each.
class Pull : public Supplier, private Feeds::Observer {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_delivered(StoredCamera& camera, const Delivery& delivery, const Bytes& payload) = 0;  // maybe again
    virtual void on_run(StoredCamera& /*camera*/, RunId /*run*/) {}  // that reaches into the pull
    virtual void on_held(StoredCamera& /*camera*/, Range /*range*/) {}
    virtual void on_dropped(StoredCamera& /*camera*/, Range /*range*/) {}
    virtual void on_shed(StoredCamera& /*camera*/, Range /*range*/) {}  // by a node
    virtual void on_in_time(StoredCamera& /*camera*/, Range /*seqs*/, ArrivalAge /*below*/) {}
    virtual void on_presence(StoredCamera& /*camera*/, const CameraFetcher& /*supply*/) {}
    virtual void on_longer_delay(StoredCamera& /*camera*/, ClusterTime /*useful_from*/) {}  // the stores have been told
    virtual void on_ended(StoredCamera& /*camera*/) {}                                      // it has no reader left
  };

  Pull(Host& host, LiveStore& store, const Hello& hello, const View& view, FeedOptions options, Observer& observer);

  void add(Subscription& reader, const Subscribe& request) override;
  void remove(Subscription& reader) override;
  const std::vector<Subscription*>& readers_of(const StoredCamera& camera) { return find(camera)->readers; }
  void start_again(const StoredCamera& camera, const Subscribe& from);
  void go_through_relays(bool through);

  Feeds& feeds() { return feeds_; }
  const SharedLinks& links() const { return links_; }
  ClusterTime present() const { return present_; }  // roughly, as of the last credit
  RelayLag lag() const;
  ClusterTime ages_unsure_through() const { return rules_.ages_unsure_through; }

 private:
  struct Pulled {
    PinnedCamera camera;
    Feed* feed = nullptr;
    std::vector<Subscription*> readers;
    Subscribe start;  // the latest
  };
  struct Need {
    Advance credit;
    ClusterTime first_due{};  // the instant that is falling due at the reader with the shortest delay
    MachineTime as_of;
    bool is_everyones = true;
  };

  Pulled* find(const StoredCamera& camera);
  StoredCamera* camera_in(uint32_t slot);
  std::optional<Need> gather_need(MachineTime now) const;
  Advance credit_for(const Need& need) const;
  void tick();
  void ask_again_for_late_frames(MachineTime now);
  void rank_cameras();
  void end_unwanted();
  void fetch_missing();

  void on_delivery(const Delivery& delivery, const Bytes& payload) override;
  void on_entry(const Entry& /*entry*/) override {}
  void on_notices(const Notices& notices) override;
  void on_in_time(const SlotRange& seqs, ArrivalAge below) override;
  void on_presence(const Feed& feed) override;
  void on_store_up(ReaderLink& store) override;

  Host& host_;
  LiveStore& store_;
  Observer& observer_;
  bool is_on_a_node_;
  ReleaseRules rules_;
  Feeds feeds_;
  Shedding shedding_;
  SharedLinks links_{feeds_};
  std::map<uint32_t, Pulled> pulled_;  // by slot
  std::optional<Need> need_;
  ClusterTime present_{};
  mutable RelayLag lag_;
  mutable MachineTime lag_measured_at_;
  MachineTime last_added_;
  MachineTime next_upkeep_;
  MachineTime next_second_;
  std::unique_ptr<Timer> tick_timer_ = host_.make_timer([this] { tick(); });
  std::unique_ptr<Timer> fetch_timer_ = host_.make_timer([this] { fetch_missing(); });
};

}  // namespace framealign
