#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"
#include "base/wire/session.h"

namespace framealign {

// A link that can take a second TCP connection as a spare. Its messages still arrive once each, and in order.
//
// When a resent packet is lost too, TCP may send nothing for 200 ms, and stock kernels let no program shorten that.
// Each side then moves to the other connection, and sends again whatever the peer's kernel has not acknowledged.
class PairedLink final : public Link {
 public:
  PairedLink(Host& host, Handler& handler);
  ~PairedLink() override;

  // The side that dials.
  void connect(const Address& to);
  void ask_for_spare();  // once the peer has answered the Hello; it does nothing where a spare would not help

  // The side that accepts.
  Handler& accept(std::unique_ptr<Link> connection);
  bool awaits(const PairedLink& spare, uint64_t token) const;
  void adopt(PairedLink& spare);  // which is then good for nothing

  void send(uint8_t type, ByteView body, Bytes payload) override;
  size_t queued_bytes() const override { return sending_->link->queued_bytes(); }
  LinkFacts facts() const override;
  const Identity& peer() const override { return first_->link->peer(); }
  std::string peer_address() const override { return first_->link->peer_address(); }
  void read_promptly() override { first_->link->read_promptly(); }
  void read_every(Duration period) override;
  void limit_rate(std::optional<double> bytes_per_second) override;

 private:
  struct Kept {
    uint8_t type = 0;
    std::vector<std::byte> body;
    Bytes payload;
    size_t size() const { return kEnvelopeBytes + body.size() + payload.size(); }
  };
  struct Backlog {
    std::deque<Kept> messages;
    size_t bytes = 0;
    void push(uint8_t type, ByteView body, Bytes payload);
    Kept pop();
  };
  struct Connection : Handler {
    explicit Connection(PairedLink& pair) : pair(&pair) {}
    void on_message(Message& message) override { pair->receive(*this, message); }
    void on_closed(const std::string& reason) override { pair->on_closed(*this, reason); }

    PairedLink* pair;
    std::unique_ptr<Link> link;
    uint64_t next_number = 0;  // of the next message that comes by it
    Backlog early;             // messages that have overtaken others, each after the Resume that numbers it
    bool closed = false;
  };

  Connection& other_than(const Connection& one) const { return &one == first_.get() ? *second_ : *first_; }
  void receive(Connection& from, Message& message);
  bool take(Connection& from, Message& message);  // false if it is too early
  void take_early_messages();
  void on_spare(Connection& from, const Spare& spare);
  void on_closed(Connection& connection, const std::string& reason);
  void begin_pair();
  void look();
  void move_to(Connection& connection);

  Host& host_;
  Handler& handler_;
  std::optional<Address> dialed_;
  std::unique_ptr<Connection> first_;
  std::unique_ptr<Connection> second_;
  Connection* sending_;
  bool paired_ = false;
  uint64_t token_ = 0;
  MachineTime next_request_ = MachineTime::min();
  Duration read_period_{};
  std::optional<double> rate_limit_;
  uint64_t sent_ = 0;  // messages
  uint64_t received_ = 0;
  Backlog unconfirmed_;  // the last that were sent
  uint64_t delivered_bytes_ = 0;
  MachineTime moving_at_;  // when the connection in use last had no queue, or delivered something
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
