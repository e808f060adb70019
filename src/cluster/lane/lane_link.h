#pragma once

#include <memory>
#include <optional>

#include "base/core/lifetime.h"
#include "base/wire/session.h"
#include "cluster/lane/wire_budget.h"

namespace framealign {

// A link whose messages go by a lane of packets beside its TCP connection, and by that connection while no packets get
// through. They arrive once each and in order either way. Each direction chooses for itself.
class LaneLink final : public Link, private Link::Handler, private PacketPort::Handler {
 public:
  using Handler = Link::Handler;

  LaneLink(Host& host, Handler& handler, std::shared_ptr<lane::WireBudget> budget = nullptr);
  ~LaneLink() override;

  void connect(const Address& to) { connection_ = host_.connect(to, *this); }
  Handler& accept(std::unique_ptr<Link> connection);
  void offer_lane();                             // before anything else is sent
  size_t waiting_bytes() const;                  // that have come out of turn
  void expect_answers_every(Duration interval);  // from this end, so its lane's reports can wait to ride with them

  void send(uint8_t type, ByteView body, Bytes payload) override;
  void set_urgency(std::optional<Urgency> urgency) override { connection_->set_urgency(urgency_ = urgency); }
  size_t queued_bytes() const override;
  LinkFacts facts() const override;
  const Identity& peer() const override { return connection_->peer(); }
  std::string peer_address() const override { return connection_->peer_address(); }
  void read_promptly() override;
  void read_every(Duration period) override { connection_->read_every(period); }
  void limit_messages(size_t bytes) override;
  void limit_rate(std::optional<double> bytes_per_second) override;

 private:
  enum class Way : uint8_t {
    tcp,
    both,  // until the first packet comes
    lane,
  };
  struct Lane;

  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;
  void on_packet(ByteView bytes, size_t size, MachineTime arrived) override;
  void on_packets_read() override;
  std::shared_ptr<PacketPort::Reader> lend_reader() override;

  void begin_lane(uint64_t id);
  void take_check(const LaneCheck& check);
  void take(uint64_t& next_number, Message& message);
  void collect_batch();
  void take_from_lane();
  void work();
  MachineTime report(MachineTime now);
  void compare_with_tcp(MachineTime now);
  MachineTime watch_lane(MachineTime now);
  MachineTime look_for_lane(MachineTime now);
  void begin_stream(MachineTime now);
  void move_to_tcp();
  void wake_by(MachineTime time);

  Host& host_;
  Handler& handler_;
  std::shared_ptr<lane::WireBudget> budget_;
  std::unique_ptr<Link> connection_;
  std::unique_ptr<Lane> lane_;
  Way way_ = Way::tcp;
  bool accepted_ = false;
  bool closed_ = false;
  std::optional<Urgency> urgency_;
  Duration more_leisure_{};  // that its reports take
  uint64_t sent_ = 0;        // messages
  uint64_t received_ = 0;
  uint64_t next_by_tcp_ = 0;
  Lifetime lifetime_;
};

}  // namespace framealign
