#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "testbed/drill/vantage.h"

namespace framealign::drill {

// One end of a real connection, made to act as TCP would on the scenario's network. It holds each message until it
// would have arrived, and only then hands it to the socket, so the bytes still make just one hop.
class ImpairedStream : public Link::Handler {
 public:
  ImpairedStream(Vantage& vantage, Address to, StationId peer);  // connects
  ImpairedStream(Vantage& vantage, std::unique_ptr<Link> accepted);

  void report_to(Link::Handler* handler) { handler_ = handler; }
  void send(uint8_t type, ByteView body, Bytes payload);
  size_t queued_bytes() const;
  LinkFacts facts() const;
  void limit_rate(std::optional<double> bytes_per_second) {
    if (socket_) socket_->limit_rate(bytes_per_second);
  }
  void set_urgency(std::optional<Urgency> urgency) {
    if (socket_) socket_->set_urgency(urgency);
  }
  void read_promptly() {
    if (socket_) socket_->read_promptly();
  }
  void read_every(Duration period) {
    if (socket_) socket_->read_every(period);
  }
  std::unique_ptr<PacketPort> open_lane(uint64_t id, PacketPort::Handler& handler);
  const Identity& peer() const;
  std::string peer_address() const;
  // The owner has let go. `finished` is called once the rest has been delivered, or never will be.
  void linger(std::function<void()> finished);

  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;

 private:
  struct Held {
    uint8_t type = 0;
    std::vector<std::byte> body;
    Bytes payload;
    size_t unsent_bytes = 0;
    Duration arrival{};
  };

  void pump();
  std::optional<Duration> advance(Duration now);  // each of these gives the time at which to go on
  std::optional<Duration> transmit(const Path& path, Duration now);
  std::optional<Duration> release(Duration now);
  std::optional<Duration> hear_close(Duration now);
  Duration back_off(Duration now);
  void dial();
  bool holding() const { return !waiting_.empty() || !in_flight_.empty(); }

  Vantage& vantage_;
  Address to_;
  std::optional<StationId> peer_;  // nothing for a stranger, whose traffic is left alone
  uint32_t peer_power_losses_ = 0;
  std::optional<uint64_t> clear_at_version_;
  Link::Handler* handler_ = nullptr;
  std::function<void()> finished_;
  Duration linger_until_{};
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Link> socket_;
  std::optional<std::string> closed_;  // the socket's own news, which may not have crossed the network yet
  bool over_ = false;

  std::deque<Held> waiting_;
  size_t waiting_bytes_ = 0;
  std::deque<Held> in_flight_;
  Duration earlier_burst_leaves_{};
  Duration last_burst_leaves_{};
  Duration last_arrival_{};
  Duration quiet_until_{};           // a handshake or a retransmission timeout
  size_t unacknowledged_bytes_ = 0;  // sent since the way back was cut
  int retries_ = 0;
  bool pump_due_ = false;
};

}  // namespace framealign::drill
