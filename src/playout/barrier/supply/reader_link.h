#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/wire/store_messages.h"
#include "cluster/links/node_link.h"
#include "playout/barrier/supply/link_watch.h"
#include "playout/barrier/supply/trailing.h"
#include "playout/barrier/supply/transit.h"
#include "playout/output/timing.h"

namespace framealign {

// A barrier's link to one store.
class ReaderLink : public NodeLink {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_connection_change(ReaderLink& store) = 0;
    virtual Result<> on_received(ReaderLink& store, const Delivery& delivery, Bytes& payload) = 0;
    virtual Result<> on_received(ReaderLink& store, const Notices& notices, Bytes& payload) = 0;
    virtual Result<> on_received(ReaderLink& store, const Presence& presence, Bytes& payload) = 0;
    virtual Result<> on_received(ReaderLink& store, const Found& found, Bytes& payload) = 0;
  };

  static constexpr bool kOnEachNetwork = true;

  ReaderLink(Host& host, const Address& address, const Hello& hello, Observer& observer,
             std::shared_ptr<lane::WireBudget> budget = nullptr)
      : NodeLink(host, address, hello, std::move(budget)), observer_(observer) {}

  ReaderLink* twin() const { return static_cast<ReaderLink*>(NodeLink::twin()); }
  void maintain(MachineTime now);
  // Does nothing while too many are unanswered, so a slow link bounds its own queue.
  void advance(Advance credit, MachineTime now);

  Duration lag(MachineTime now) const { return lag_.current(now); }
  Duration extra_lag(MachineTime now) const { return lag(now) - lag_.distance(); }
  Duration distance() const {
    return std::min(handshake_round_trip_, lag_.distance() > 0ns ? lag_.distance() : Duration::max());
  }
  const RelayLag& upstream() const { return upstream_; }
  // How much later than usual the nodes' word comes by this link.
  Duration word_overdue(MachineTime now) const { return extra_lag(now) + upstream_.extra; }
  bool has_lane() const { return has_lane_; }  // or was offered one
  Duration time_to_repair() const;             // a lost packet, on a path that may have grown longer
  bool far() const { return distance() > kFarPath; }
  // How long a frame that is asked for now would take, behind those that the store already owes.
  Duration wait(MachineTime now) const { return std::max(lag(now), distance() + figures_.queue); }
  // The same by past answers alone, with time to repair losses. It does not grow while a store fails to answer.
  Duration usual_wait() const { return std::max(lag_.last_round_trip(), distance() + figures_.queue) + 2 * distance(); }
  // Whatever the store had to send us at this time has come.
  MachineTime caught_up_to() const { return lag_.answered_as_of() - figures_.queue - kJitter; }
  // It owes an answer, and not a packet has come. A link that waits for a lost packet to be resent is not silent.
  bool silent(MachineTime now) const;
  // Its store then decides what to leave out, and its queue says nothing of the link.
  bool is_short_of_cpu(MachineTime now) const { return now < short_of_cpu_at_ + 1s; }
  bool waits_only_for_cpu(MachineTime now) const;              // and its path shows neither a queue nor loss
  bool has_long_lacked_cpu(MachineTime now) const;             // and was not just held up once
  bool is_overloaded() const { return is_overload(relief_); }  // so whatever it sends twice costs another frame
  bool leaves_cameras_out() const { return relief_ == Relief::cameras; }
  // As the store last said. Unlike lag, its queue shows only that too little is carried.
  const SenderFigures& figures() const { return figures_; }
  size_t take_received() { return std::exchange(received_bytes_, 0); }  // payloads and padding, since the last call
  uint64_t frame_bytes() const { return frame_bytes_; }                 // in all, without padding
  // Payloads are coming, and our requests get through, so its lag is a queue and no outage.
  bool flowing(MachineTime now) const;
  bool is_idle(MachineTime now) const;           // not even part of a frame has just come
  bool was_clear_after(MachineTime time) const;  // a message that left later met no queue
  bool has_room(MachineTime now) const;
  // It has been full for all the time that its rate covers, and its queue is long or has lasted.
  bool overloaded(Duration long_queue, MachineTime now) const;
  MachineTime last_message() const { return last_message_; }
  uint64_t asked() const { return asked_; }
  uint64_t answered() const { return answered_; }
  ClusterTime useful_from() const { return useful_from_; }        // `since`, had the link no queue
  ClusterTime answered_until() const { return answered_until_; }  // `until` of the last Advance that it answered
  ClusterTime due_when_last_asked() const;                        // of that Advance
  // What its latest notices call in time is younger than this. It may not yet have heard of a shorter delay.
  ArrivalAge in_time_below() const { return age_limits_.empty() ? kNoAge : std::ranges::max(age_limits_); }
  MachineTime last_interrupted() const { return std::max({last_outage_, last_heavy_loss_, changed_at()}); }
  bool is_shaky(MachineTime now) const;  // it has lately been interrupted while its twin was not, and may be again
  bool out_of_touch_at(ClusterTime instant) const;  // when that fell due, for longer than an ordinary outage explains
  ClusterTime horizon() const { return horizon_; }
  bool draining() const { return draining_; }
  uint64_t load() const { return load_; }

  LinkWatch watch;
  Trailing trailing;
  size_t subscriptions = 0;

  bool output_is_short = false;       // so a second copy, by whichever link, takes room from other frames
  bool output_is_tight = false;       // so there is room for one only while this link brings nothing
  bool outputs_link_is_full = false;  // so no other store could be quicker
  Duration idle_after{};
  Duration common_queue{};  // that all links wait in, where one's burst holds up every packet of another
  double padding_rate = 0;  // bytes a second to ask for
  double pace = 0;          // this and the next: as in Advance
  double recorders_pace = 0;

 private:
  static constexpr uint64_t kMaxUnanswered = 32;
  static constexpr Duration kJitter = 20ms;

  void on_up() override;
  void on_down() override { observer_.on_connection_change(*this); }
  Result<> handle(Message& message) override;
  void take_figures(const SenderFigures& figures);
  Duration since_last_packet(MachineTime now) const;
  void check_way_out(MachineTime now);

  Observer& observer_;
  Lag lag_;
  Transit transit_;
  Duration extra_transit_{};
  MachineTime short_of_cpu_since_;
  MachineTime short_of_cpu_at_ = MachineTime::min();
  Relief relief_ = Relief::none;
  Duration delay_{};  // of the output
  MachineTime last_message_;
  MachineTime last_progress_;  // an answer, or a frame that answers may be queued behind
  MachineTime last_payload_ = MachineTime::min();
  MachineTime last_asked_;
  mutable MachineTime last_packet_;
  mutable MachineTime last_looked_;
  uint64_t acknowledged_bytes_ = 0;
  MachineTime last_acknowledged_;  // by the store's kernel, or nothing was owed
  MachineTime last_cut_ = MachineTime::min();
  Duration handshake_round_trip_{};
  MachineTime last_figures_;
  MachineTime last_room_;
  MachineTime last_outage_ = MachineTime::min();
  MachineTime last_heavy_loss_ = MachineTime::min();
  SenderFigures figures_;
  RelayLag upstream_;
  size_t received_bytes_ = 0;
  uint64_t frame_bytes_ = 0;
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  ClusterTime useful_from_{};
  std::array<ClusterTime, kMaxUnanswered> asked_until_{};  // by number
  std::vector<ArrivalAge> age_limits_;  // of the credits since the one that its last notices but one answered
  ClusterTime answered_until_{};
  ClusterTime horizon_{};
  bool has_lane_ = false;
  bool draining_ = false;
  uint64_t load_ = 0;
};

}  // namespace framealign
