#pragma once

#include <deque>
#include <memory>

#include "testbed/world/byte_ranges.h"
#include "testbed/world/computer.h"
#include "testbed/world/congestion_control.h"

namespace framealign::sim {

// Linux's TCP for one direction of a connection, on a path that is long, lossy or capped.
//
// Packets travel in bursts, as the kernel hands them to the card. The path keeps their order, so an acknowledgement of
// one burst tells the sender the fate of all before it, as selective acknowledgements would.
class TcpFlow {
 public:
  struct Ends {
    virtual ~Ends() = default;
    virtual uint64_t sendable_end() const = 0;
    virtual void on_sent(uint64_t end) = 0;
    virtual bool has_unread() const = 0;
    virtual bool is_amid_a_large_message() const = 0;  // so the real driver would not sleep
    virtual void on_packets(uint64_t in_order_end) = 0;
  };

  // The stream is whole up to `position`, and the kernel still believes in the round trip that it has seen so far.
  TcpFlow(Computer& from, Computer& to, Ends& ends, Random& random, uint64_t position, Duration least_round_trip);

  static Duration idle_round_trip(const Computer& one, const Computer& other);

  void send();
  void restart_congestion_control(bool bbr);  // or else CUBIC, which stands for Reno too
  void on_read();                             // the receiver has emptied its socket,
  void acknowledge();                         // or is sending something of its own
  void limit_pacing(std::optional<double> bytes_per_second) { pacing_limit_ = bytes_per_second; }
  void hasten(const SpeedUp& change);
  bool idle() const { return bursts_.empty() && lost_.empty(); }
  void add_to(LinkFacts& facts) const;

 private:
  struct Passage {
    TrueTime through_up{};
    TrueTime through_down{};
    Duration delay{};

    TrueTime end() const { return std::max(through_up, through_down) + delay; }
  };
  struct Burst {
    ByteRange bytes;
    uint64_t kept_end = 0;  // the rest is lost
    TrueTime sent{};
    Passage passage;
    TrueTime arrives{};  // in order
    // For measuring the rate: where delivery stood as it left.
    double delivered = 0;
    TrueTime delivered_at{};
    TrueTime last_delivered_left{};
    bool app_limited = false;
  };
  struct Ack {
    uint64_t burst = 0;
    uint64_t in_order_end = 0;
    uint64_t past_holes = 0;
    uint64_t duplicates = 0;
    Passage passage;
  };

  ByteRange next_to_send();
  double pacing_rate() const;
  uint64_t burst_limit() const;
  uint64_t launch(ByteRange bytes);
  void cross_path(Burst& burst);
  void await_arrival();
  void arrive();
  void take_ack();
  AckSample settle_up_to(uint64_t number);
  void note_round_trip(Duration sample);
  void follow_recovery(const AckSample& sample);
  Duration retransmit_wait() const;
  bool may_probe() const { return !state_.recovering && !probed_; }
  void set_timer();
  void on_timer();

  Scheduler& scheduler_;
  Computer& from_;
  Computer& to_;
  Ends& ends_;
  Random& random_;

  // The sender.
  TcpState state_;
  std::unique_ptr<CongestionControl> control_;
  std::optional<double> pacing_limit_;
  Duration round_trip_spread_;
  std::deque<Burst> bursts_;  // whose fate it does not know
  uint64_t first_burst_ = 0;
  ByteRanges lost_;
  uint64_t sent_end_;
  Ack last_ack_;
  TrueTime last_ack_at_ = scheduler_.now();
  uint64_t recovery_end_ = 0;
  bool lost_in_recovery_ = false;
  bool probed_ = false;
  int timeouts_ = 0;  // in a row
  bool ran_dry_ = true;
  double app_limited_until_ = 0;  // in packets delivered
  double window_limited_until_ = 0;
  TrueTime delivered_at_{};
  TrueTime last_delivered_left_{};
  TrueTime last_sent_;
  TrueTime next_send_{};
  uint64_t packets_sent_ = 0;
  uint64_t packets_resent_ = 0;
  uint64_t packets_lost_ = 0;  // those, less the ones that the receiver says came twice
  uint64_t duplicates_ = 0;    // at the receiver

  // The path.
  uint64_t next_to_arrive_ = 0;
  TrueTime last_departure_{};
  TrueTime last_arrival_{};
  std::deque<Ack> acks_;

  // The receiver.
  uint64_t in_order_end_;
  ByteRanges past_holes_;
  uint64_t last_arrived_ = 0;
  TrueTime last_arrived_at_{};
  TrueTime ack_due_{};
  uint64_t unacknowledged_bytes_ = 0;

  MethodEvent<TcpFlow, &TcpFlow::send> pace_;
  MethodEvent<TcpFlow, &TcpFlow::on_timer> timer_;
  MethodEvent<TcpFlow, &TcpFlow::arrive> arrive_;
  MethodEvent<TcpFlow, &TcpFlow::acknowledge> delayed_ack_;
  MethodEvent<TcpFlow, &TcpFlow::take_ack> take_ack_;
};

}  // namespace framealign::sim
