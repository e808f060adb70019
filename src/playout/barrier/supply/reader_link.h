#pragma once

#include <array>

#include "base/wire/store_messages.h"
#include "cluster/links/node_link.h"
#include "playout/barrier/supply/link_watch.h"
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

  ReaderLink(Host& host, const Address& address, const Hello& hello, Observer& observer)
      : NodeLink(host, address, hello), observer_(observer) {}

  void maintain(MachineTime now);
  // Does nothing while too many are unanswered, so a slow link bounds its own queue.
  void advance(Advance credit, MachineTime now);

  Duration lag(MachineTime now) const { return lag_.current(now); }
  Duration extra_lag(MachineTime now) const { return lag(now) - lag_.distance(); }
  Duration distance() const {
    return std::min(handshake_round_trip_, lag_.distance() > 0ns ? lag_.distance() : Duration::max());
  }
  bool far() const { return distance() > kFarPath; }
  // How long a frame that is asked for now would take, behind those that the store already owes.
  Duration wait(MachineTime now) const { return std::max(lag(now), distance() + figures_.queue); }
  // The same by past answers alone, with time to repair losses. It does not grow while a store fails to answer.
  Duration usual_wait() const { return std::max(lag_.last_round_trip(), distance() + figures_.queue) + 2 * distance(); }
  // Whatever the store had to send us at this time has come.
  MachineTime caught_up_to() const { return lag_.answered_as_of() - figures_.queue - kJitter; }
  // It owes an answer, and not a packet has come. A link that waits for a lost packet to be resent is not silent.
  bool silent(MachineTime now) const;
  // As the store last said. Unlike lag, its queue shows only that too little is carried.
  const SenderFigures& figures() const { return figures_; }
  size_t take_received() { return std::exchange(received_bytes_, 0); }  // payloads and padding, since the last call
  uint64_t frame_bytes() const { return frame_bytes_; }                 // in all, without padding
  bool warming_up(MachineTime now) const;  // it is new, and its queue says nothing yet of what the path can carry
  void renew(MachineTime now);             // goes on by a new connection, if its path has grown longer
  bool renewing(MachineTime now) const { return now < renewed_by_; }  // so that one is still speeding up
  MachineTime last_overfilled() const { return last_overfilled_; }    // it lost more than an ordinary path does
  // Payloads are coming, and our requests get through, so its lag is a queue and no outage.
  bool flowing(MachineTime now) const;
  bool has_room(MachineTime now) const;
  // It has been full for all the time that its rate covers, and its queue is long or has lasted.
  bool overloaded(Duration long_queue, MachineTime now) const;
  // A far link needs some round trips to speed up, so cameras that could stay where they are come one at a time.
  bool takes_another_camera(MachineTime now) const;
  void note_camera_moved_here(MachineTime now) { camera_moved_at_ = now; }
  MachineTime last_message() const { return last_message_; }
  uint64_t asked() const { return asked_; }
  uint64_t answered() const { return answered_; }
  ClusterTime useful_from() const { return useful_from_; }        // `since`, had the link no queue
  ClusterTime answered_until() const { return answered_until_; }  // `until` of the last Advance that it answered
  ClusterTime due_when_last_asked() const;                        // of that Advance
  MachineTime last_interrupted() const { return std::max(last_outage_, changed_at()); }
  bool out_of_touch_at(ClusterTime instant) const;  // when that fell due, for longer than an ordinary outage explains
  ClusterTime horizon() const { return horizon_; }
  bool draining() const { return draining_; }
  uint64_t load() const { return load_; }

  LinkWatch watch;
  size_t subscriptions = 0;
  bool output_is_short = false;  // so a second copy, by whichever link, takes room from other frames
  bool in_a_hurry = false;       // a frame has just come that could not have waited for a retransmission timer
  Duration common_queue{};       // that all links wait in, where one's burst holds up every packet of another
  double padding_rate = 0;       // bytes a second to ask for
  double pace = 0;               // as in Advance

 private:
  static constexpr uint64_t kMaxUnanswered = 32;
  static constexpr Duration kJitter = 20ms;

  void on_up() override;
  void on_down() override { observer_.on_connection_change(*this); }
  Result<> handle(Message& message) override;
  void take_figures(const SenderFigures& figures);
  void check_way_out(MachineTime now);

  Observer& observer_;
  Lag lag_;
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
  MachineTime last_speeding_up_ = MachineTime::min();
  MachineTime last_overfilled_ = MachineTime::min();
  MachineTime renewed_by_ = MachineTime::min();
  MachineTime last_outage_ = MachineTime::min();
  MachineTime camera_moved_at_ = MachineTime::min();
  SenderFigures figures_;
  size_t received_bytes_ = 0;
  uint64_t frame_bytes_ = 0;
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  ClusterTime useful_from_{};
  std::array<ClusterTime, kMaxUnanswered> asked_until_{};  // by number
  ClusterTime answered_until_{};
  ClusterTime horizon_{};
  bool draining_ = false;
  uint64_t load_ = 0;
};

}  // namespace framealign
