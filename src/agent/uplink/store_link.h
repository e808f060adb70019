#pragma once

#include <deque>

#include "base/wire/hold.h"
#include "base/wire/view.h"
#include "cluster/links/writer_link.h"

namespace framealign {

// Best first.
enum class StoreHealth : uint8_t {
  good,
  live_only,  // it answers, but is draining or cannot save
  stalled,    // it has fallen far behind the other stores
  down,
};

// An agent's link to one store.
class StoreLink : public WriterLink {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_connection_change(StoreLink& store) = 0;
    virtual void on_answer(StoreLink& store, const ClaimAnswer& answer) = 0;
    virtual void on_air_news(StoreLink& /*store*/, const AirNews& /*news*/) {}
    virtual void on_receipt(StoreLink& store, const Receipt& receipt) = 0;
    virtual void on_catalog(StoreLink& store, const CalledClosed& called) = 0;
    virtual void on_catalog(StoreLink& store, const CatalogKept& kept) = 0;
    virtual void on_catalog(StoreLink& store, const HoldReminders& reminders) = 0;
  };

  static constexpr bool kOnEachNetwork = true;

  struct Flow {
    size_t carried = 0;   // bytes that the store has got
    bool queued = false;  // some have been in it all the while, or the path drops them
    size_t standing = 0;  // the least that has been unsent. A burst that drains adds nothing to it.
  };

  StoreLink(Host& host, const Address& address, const Hello& hello, Observer& observer,
            std::shared_ptr<lane::WireBudget> budget = nullptr)
      : WriterLink(host, address, hello, std::move(budget)), observer_(observer) {}

  void maintain(MachineTime now);
  void note_camera() { has_cameras_ = true; }  // that it holds or stands in for
  // Judges it against the quickest store, because when all are slow the cause is our own uplink.
  // Returns whether its health changed.
  bool assess(MachineTime now, Duration quickest_lag, Duration least_silence, bool must_relay);
  StoreLink* twin() const { return static_cast<StoreLink*>(NodeLink::twin()); }
  bool is_outdone() const;  // its twin is in better health, or is as good and comes first
  StoreLink& best() { return is_outdone() ? *twin() : *this; }
  bool can_relay() const { return health_ == StoreHealth::good && !cannot_relay_; }
  void measure();  // each tick, before any store is assessed
  Duration least_round_trip() const { return path_.least_round_trip; }
  Duration path_queue() const { return path_.round_trip - path_.least_round_trip; }
  double train_rate() const { return path_.train_rate; }  // zero by TCP
  Duration silence() const { return path_.kernel_silence; }
  StoreHealth health() const { return health_; }
  bool saves_as_it_drains() const { return health_ == StoreHealth::live_only && draining() && saving(); }
  bool answers() const { return health_ < StoreHealth::stalled; }
  bool passes_frames_on() const { return health_ == StoreHealth::good || (answers() && !cannot_relay_); }
  const std::string& store_problem() const { return store_problem_; }
  // The clusters that its ring was adopted from. Empty until it has read that ring, and said so.
  const std::optional<std::vector<uint64_t>>& former_clusters() const { return former_clusters_; }
  bool room_to_spare() const { return room_to_spare_; }
  bool is_overloaded() const { return is_overload(relief_); }  // so a queue on this link says nothing of the uplink
  bool asks_to_put_off_saving() const { return relief_ >= Relief::saving; }
  // Its disk works, but is slower than the show, and takes frames in the order of their capture.
  bool behind() const { return saves_until_ != ClusterTime{}; }
  bool puts_some_off() const { return behind() || saves_after_ != ClusterTime{}; }
  bool would_save(ClusterTime time) const {
    const bool is_too_old = saves_after_ != ClusterTime{} && time <= saves_after_;
    return !is_too_old && (!behind() || (room_to_spare_ && time <= saves_until_));
  }
  Duration needs_frames_early_by() const { return early_by_; }  // than the oldest that a live frame may be
  ClusterTime at_risk() const { return at_risk_; }

  // `age`: of a live entry as it leaves, for a node that has no time yet.
  void put(uint32_t slot, const Entry& entry, bool live, MachineTime now, ArrivalAge age, bool put_off);
  // The entry crosses our uplink once. This store passes it to the other, which confirms it to us itself.
  void relay(uint32_t slot, const Entry& entry, bool live, StoreLink& other, MachineTime now, ArrivalAge age);
  // Gives up a name for good. Each new connection repeats that, until the store has confirmed it.
  void release(const Release& release);
  size_t undelivered(MachineTime now);
  bool lost_packets_lately(MachineTime now) const;
  bool has_room_for_live(size_t bytes, MachineTime now);  // whether less is unsent, beyond what a backlog stretched
  // Here `bytes` is stretched while the socket keeps running empty, as when we are woken late.
  bool has_room_for_backlog(size_t bytes, MachineTime now);
  Flow take_flow(MachineTime now);          // since the last call
  LinkReport take_report(MachineTime now);  // likewise

 private:
  struct OpenRelease {
    Release release;
    uint64_t message = 0;  // on this connection
  };

  void on_up() override;
  void on_down() override;
  Result<> handle(Message& message) override;
  bool is_dark(MachineTime now, Duration least_silence) const;
  void note_standing_queue(MachineTime now);
  void note_queued(size_t bytes);
  void measure_unsent(MachineTime now);
  bool has_less_unsent_than(size_t bytes, MachineTime now);

  Observer& observer_;
  StoreHealth health_ = StoreHealth::down;
  LinkFacts path_;
  LinkFacts counted_;  // as of the last figure for loss
  double loss_ = 0;
  bool overflows_ = false;
  MachineTime rest_until_;
  std::deque<OpenRelease> open_releases_;
  std::string store_problem_;
  std::optional<std::vector<uint64_t>> former_clusters_;
  bool cannot_relay_ = false;
  bool room_to_spare_ = true;
  Relief relief_ = Relief::none;
  bool was_behind_ = false;
  bool has_cameras_ = false;
  MachineTime maintained_at_;
  ClusterTime saves_until_{};
  ClusterTime saves_after_{};
  ClusterTime at_risk_{};
  Duration early_by_{};
  size_t unsent_ = 0;  // as last measured, and what was put since
  size_t in_flight_ = 0;
  MachineTime lost_packet_at_ = MachineTime::min();
  MachineTime measured_at_;
  MachineTime found_full_at_;
  size_t stretch_ = 1;
  size_t stretched_bytes_ = 0;  // until the next tick
  uint64_t flowed_bytes_ = 0;
  size_t uncarried_ = 0;
  size_t left_over_ = 0;    // of those, at the last take_flow()
  size_t standing_ = 0;     // as in Flow
  Duration worst_queue_{};  // these three: since, or as of, the last report
  uint64_t reported_bytes_ = 0;
  MachineTime reported_at_ = host().now();
};

}  // namespace framealign
