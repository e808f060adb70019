#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"
#include "base/wire/session.h"
#include "cluster/links/message_backlog.h"

namespace framealign {

// A link that can go on by a spare TCP connection. Its messages still arrive once each, and in order.
//
// After a lost resend or an outage, TCP waits for a timer of 200 ms or more, which stock kernels let no program
// shorten. A side that is stuck moves to a newer connection, and sends again what the peer's kernel has not
// acknowledged. Neither side ever moves back, so each can tell by itself when a connection is done with.
class PairedLink final : public Link {
 public:
  PairedLink(Host& host, Handler& handler);
  ~PairedLink() override;

  // The side that dials. After a resumable Hello, it opens a spare whenever it is stuck.
  void connect(const Address& to);
  void ask_for_spare();  // to have one ready; it does nothing where that would not help
  // BBR starves on a path that has grown longer, and Reno on one that loses packets. A new connection suits both, so
  // this dials one for whichever side has a queue, and says whether it does.
  bool renew_if_path_has_grown();

  // The side that accepts.
  Handler& accept(std::unique_ptr<Link> connection);
  void offer_spares();  // before anything else is sent
  bool awaits(const PairedLink& spare, uint64_t ticket) const;
  void adopt(PairedLink& spare, uint64_t ticket);  // `spare` is then good for nothing
  size_t early_bytes() const;                      // of messages that wait for others that they have overtaken

  void send(uint8_t type, ByteView body, Bytes payload) override;
  size_t queued_bytes() const override { return sending_->link->queued_bytes(); }
  LinkFacts facts() const override;
  const Identity& peer() const override { return sending_->link->peer(); }
  std::string peer_address() const override { return sending_->link->peer_address(); }
  void read_promptly() override { sending_->link->read_promptly(); }
  void read_every(Duration period) override;
  void limit_messages(size_t bytes) override;
  void limit_rate(std::optional<double> bytes_per_second) override;

 private:
  struct Connection : Handler {
    explicit Connection(PairedLink& pair) : pair(&pair) {}
    void on_message(Message& message) override { pair->receive(*this, message); }
    void on_closed(const std::string& reason) override { pair->on_closed(*this, reason); }

    PairedLink* pair;
    std::unique_ptr<Link> link;
    uint64_t ordinal = 0;                 // among the link's connections
    std::optional<uint64_t> next_number;  // of the next message that comes by it, once the peer has moved to it
    MessageBacklog early;                 // messages that have overtaken others
    MachineTime dialed_at;
  };

  Connection& newest() const { return *connections_.rbegin()->second; }
  void add(std::unique_ptr<Connection> connection, uint64_t ordinal);
  void remove(Connection& connection);
  void receive(Connection& from, Message& message);
  void take(Connection& from, Message& message);
  void take_early_messages();
  void on_closed(Connection& connection, const std::string& reason);
  void look_soon();
  void look();
  void forget_confirmed(size_t owed);
  void dial_spare(const LinkFacts& path, MachineTime now);
  void move_to(Connection& connection);
  void drop_finished_connections();

  Host& host_;
  Handler& handler_;
  std::optional<Address> dialed_;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;  // by ordinal
  Connection* sending_;
  uint64_t token_ = 0;                               // none: the link lasts as long as its first connection
  std::deque<std::unique_ptr<Connection>> dialing_;  // the first to open becomes the spare
  MachineTime dial_until_ = MachineTime::min();
  MachineTime next_dial_ = MachineTime::min();
  MachineTime renew_until_ = MachineTime::min();
  uint64_t spares_dialed_ = 0;
  bool closing_ = false;
  Duration read_period_{};
  size_t message_limit_ = SIZE_MAX;
  std::optional<double> rate_limit_;
  LinkFacts past_;     // the totals of connections that are gone
  uint64_t sent_ = 0;  // messages
  uint64_t received_ = 0;
  MessageBacklog unconfirmed_;  // the last that were sent
  uint64_t delivered_bytes_ = 0;
  MachineTime moving_at_;  // when the connection in use last had no queue, or delivered something
  MachineTime look_at_ = MachineTime::max();
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
