#pragma once

#include <deque>
#include <memory>

#include "base/core/packet_port.h"
#include "cluster/lane/flight.h"
#include "cluster/lane/outbound_stream.h"
#include "cluster/lane/packet_size.h"
#include "cluster/lane/path_estimate.h"
#include "cluster/lane/wire_share.h"

namespace framealign::lane {

// The sending end of one direction of a lane. It cuts the stream into packets, paces them in trains, and sends again
// what reports show to be lost, with parity in the last round that can meet the deadline.
class Sender {
 public:
  Sender(PacketPort& port, std::shared_ptr<WireBudget> budget, Duration round_trip, MachineTime now)
      : port_(port), share_(std::move(budget)), path_(round_trip, now), within_limit_at_(now) {}

  void push(uint8_t type, ByteView body, Bytes payload, std::optional<Urgency> urgency, MachineTime now);
  OutboundStream give_up_stream();    // and begins another
  MachineTime send(MachineTime now);  // says when to call it again, if nothing else happens
  void send_probe(MachineTime now, size_t size = PacketHead::kBytes);
  Result<> take_report(ByteView bytes, MachineTime arrived);
  void limit_rate(std::optional<double> bytes_per_second) { limit_ = bytes_per_second; }
  // If this end dies, another sends what has not arrived whole, and needs time for that.
  void leave_time_to_stand_in() { has_stand_in_ = true; }
  void expect_pauses_of(Duration pause) { usual_pause_ = pause; }  // between its messages, at most
  void hurry() { hurried_ = true; }                                // even messages without a deadline

  size_t unsent_bytes() const { return static_cast<size_t>(stream_.end() - next_offset_); }
  bool owes_bytes() const { return stream_.confirmed() < stream_.end(); }
  std::optional<MachineTime> unanswered_since() const { return unanswered_since_; }
  bool is_stuck() const;  // reports come, but the stream's next bytes are lost each time
  bool is_behind_an_overflow(MachineTime now) const;
  Duration time_to_answer() const;  // after which a silent lane is suspect
  // By when its next packet will probably leave: `now` if one just has, or if it sends too seldom to say.
  MachineTime next_ride(MachineTime now) const;
  MachineTime last_sent() const { return last_sent_; }
  Duration peers_more_leisure() const;  // by which it may rightly be later than usual with its next report
  LinkFacts facts() const;

 private:
  bool has_more();
  double sending_rate() const;
  size_t window(MachineTime now);
  Duration head_start(MachineTime now) const;
  Duration allowed_queue(MachineTime now) const;
  bool is_held(MachineTime now);
  void send_train(MachineTime now);
  void send_piece(MachineTime now);
  void send_shard(MachineTime now);
  void launch(PacketKind kind, const auto& second_head, Flying flying);
  bool is_last_round(MachineTime now) const;
  void make_block();
  size_t packet_bytes() const;
  Piece next_piece(size_t most) const;
  void note_taken(Piece piece);
  MachineTime settle(MachineTime now);
  void learn_from(const Flying& flying, bool missing, MachineTime now);
  void note_lost(const Flying& flying);
  void send_again(Piece piece);
  Duration waited(MachineTime now) const;
  double pressure(MachineTime now) const;
  Duration probe_delay() const;
  MachineTime next_probe(MachineTime now) const;
  void launch_probe(MachineTime now, size_t size);
  bool is_far() const;
  bool is_clean(MachineTime now) const;  // it has lost nothing lately
  bool is_at_leisure(MachineTime now) const;

  PacketPort& port_;
  WireShare share_;
  PathEstimate path_;
  PacketSize size_;
  OutboundStream stream_;
  int64_t next_offset_ = 0;
  std::deque<Piece> lost_;        // by offset
  std::shared_ptr<Block> block_;  // whose shards are leaving
  Flight flight_;
  size_t window_ = 0;
  PacketHead head_;
  std::vector<ByteView> views_;
  MachineTime free_at_ = MachineTime::min();  // by the pace
  bool in_train_ = false;
  MachineTime last_sent_;
  Duration last_pause_ = Duration::max();  // before that
  Duration usual_pause_{};
  bool at_leisure_ = false;  // as of its last train
  int losses_in_a_row_ = 0;
  int probes_in_a_row_ = 0;
  Duration time_to_spare_ = Duration::max();  // the least that a message has lately had
  MachineTime time_to_spare_at_;
  std::optional<double> limit_;
  MachineTime within_limit_at_;
  bool hurried_ = false;
  bool has_stand_in_ = false;
  Report report_;  // the latest
  MachineTime reported_at_;
  double best_beside_rate_ = 0;  // of other senders, which an idle lane may have to take over from at once
  int64_t reported_end_ = 0;
  Duration beside_{};        // of the latest round trip, what other senders' packets took at the same output
  Duration report_delay_{};  // from sending its last packet until it came
  MachineTime peer_reads_in_turns_until_ = MachineTime::min();
  std::optional<MachineTime> unanswered_since_;
  uint16_t blocks_made_ = 0;
  uint64_t earlier_bytes_ = 0;  // that earlier streams delivered
  uint64_t packets_sent_ = 0;
  uint64_t packets_lost_ = 0;
  MachineTime last_loss_at_ = MachineTime::min();
};

}  // namespace framealign::lane
