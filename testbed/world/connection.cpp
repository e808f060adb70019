#include "testbed/world/connection.h"

#include "base/core/limits.h"
#include "testbed/world/world.h"

namespace framealign::sim {
namespace {
constexpr Duration kHandshakeTimeout = 300ms;  // doubles each time, as the real dialer's does
constexpr int kMostHandshakes = 7;

Computer& card_of(const Process& client, const Computer* server) {
  return server != nullptr ? client.computer().card_toward(*server) : client.computer();
}
}  // namespace

class Connection::Handle final : public Link {
 public:
  explicit Handle(End& end) : connection_(end.connection.shared_from_this()), end_(end) {}
  ~Handle() override { end_.shut(); }

  void send(uint8_t type, ByteView body, Bytes payload) override {
    invariant(body.size() <= kMaxBodyBytes);
    if (!end_.gone) end_.peer->incoming.write(type, body, std::move(payload));
  }
  void discard_unsent() override { end_.peer->incoming.truncate(false); }
  size_t queued_bytes() const override { return end_.peer->incoming.queued_bytes(); }
  LinkFacts facts() const override { return end_.peer->incoming.facts(); }
  void limit_rate(std::optional<double> bytes_per_second) override { end_.peer->incoming.limit_rate(bytes_per_second); }
  void read_promptly() override {
    if (end_.process != nullptr) no_gathering_ = end_.process->computer().prompt_readers;
  }
  void read_every(Duration period) override { end_.read_period = period; }
  std::unique_ptr<PacketPort> open_lane(uint64_t /*id*/, PacketPort::Handler& handler) override {
    if (end_.peer->process == nullptr || &end_.incoming.from().whole() == &end_.incoming.to().whole()) return nullptr;
    for (End* end : {&end_, end_.peer}) {
      if (end->lane) continue;
      const Random random = connection_->random_.part("lane", end == &connection_->client_ ? 0 : 1);
      end->lane =
          std::make_unique<PacketFlow>(end->incoming, *end->peer->process, *end->process, end->read_period, random);
    }
    return PacketFlow::open_port(*end_.lane, *end_.peer->lane, &end_ == &connection_->client_, handler, connection_);
  }
  const Identity& peer() const override {
    static const Identity unknown;
    return end_.peer->process != nullptr ? end_.peer->process->identity() : unknown;
  }
  std::string peer_address() const override {
    return &end_ == &connection_->client_ ? connection_->to_.text()
                                          : card_of(*end_.peer->process, connection_->server_computer_).name();
  }

 private:
  std::shared_ptr<Connection> connection_;
  End& end_;
  std::shared_ptr<const void> no_gathering_;
};

Connection::End::End(Connection& whole, Computer& here, Computer& there, const Random& random)
    : connection(whole), incoming(there, here, *this, random), wake(here.world().scheduler(), *this) {}

void Connection::End::on_readable() {
  if (gone) {
    incoming.discard();
    peer->incoming.close();  // the reset
  } else if (process->state() == RunState::paused) {
    if (!wake.scheduled()) wake.schedule(connection.world_.now());
  } else if (read_period > Duration::zero()) {
    const TrueTime before_timers = process->computer().clock.when(next_multiple(process->now(), read_period)) - 1us;
    if (!wake.scheduled()) wake.schedule(std::max(before_timers, connection.world_.now()));
  } else {
    deliver();
  }
}

void Connection::End::deliver() {
  if (handler == nullptr && !gone) connection.accept();
  for (Message message; !gone && incoming.read(message);) handler->on_message(message);
  if (gone || (!incoming.ended() && connection.failure_.empty())) return;
  shut();
  handler->on_closed(connection.failure_.empty() ? "closed by the peer" : connection.failure_);
}

void Connection::End::shut() {
  if (gone) return;
  gone = true;
  wake.cancel();
  peer->incoming.close();
  connection.release_if_unused();
}

std::unique_ptr<Link> Connection::open(Process& client, const Address& to, Link::Handler& handler) {
  World& world = client.computer().world();
  auto connection = std::make_shared<Connection>(client, world.resolve(client.computer(), to), to, handler);
  connection->place_ = world.connections_.insert(world.connections_.end(), connection);
  auto link = std::make_unique<Handle>(connection->client_);
  if (client.alive()) {
    connection->send_handshake();
  } else {
    connection->client_.shut();
  }
  return link;
}

Connection::Connection(Process& client, Computer* server, Address to, Link::Handler& handler)
    : world_(client.computer().world()),
      server_computer_(server),
      to_(std::move(to)),
      random_(client.stream_for_next_link(to_)),
      client_(*this, card_of(client, server), server != nullptr ? *server : client.computer(),
              random_.part("to the client")),
      server_(*this, server != nullptr ? *server : client.computer(), card_of(client, server),
              random_.part("to the server")),
      send_handshake_(world_.scheduler(), *this),
      finish_handshake_(world_.scheduler(), *this) {
  client_.peer = &server_;
  server_.peer = &client_;
  client_.incoming.pair_with(server_.incoming);
  client_.process = &client;
  client_.handler = &handler;
  client_.wake.set_owner(&client.state());
}

void Connection::send_handshake() {
  if (server_computer_ == nullptr || handshakes_ == kMostHandshakes) {
    fail(server_computer_ == nullptr ? "no such host" : "connection timed out");
    return;
  }
  Scheduler& scheduler = world_.scheduler();
  Computer& here = card_of(*client_.process, server_computer_);
  Computer& there = *server_computer_;
  bool lost = !here.reaches(there) || !there.reaches(here);
  Duration round_trip{};
  handshake_wait_ = {};
  if (&here != &there) {
    round_trip += here.distance_to(there) + there.distance_to(here);
    for (LinkDirection* lane :
         {&here.up_to(there), &there.down_from(here), &there.up_to(here), &here.down_from(there)}) {
      round_trip += lane->draw_delay(random_, false);
      // A computer's own queue lets a new flow go first.
      if (lane->queue_limit || lane == &here.down_from(there) || lane == &there.down_from(here))
        handshake_wait_ += lane->pass(scheduler.now(), 0) - scheduler.now();
      lost = lost || lane->loses_packet(scheduler.now(), random_) || lane->room(scheduler.now()) == 0;
    }
  }
  if (lost) {
    send_handshake_.schedule(scheduler.now() + kHandshakeTimeout * (1 << handshakes_++));
  } else {
    finish_handshake_.schedule(scheduler.now() + round_trip + handshake_wait_);
  }
}

void Connection::finish_handshake() {
  if (!card_of(*client_.process, server_computer_).reaches(*server_computer_)) {
    send_handshake();
    return;
  }
  const auto listening = server_computer_->listener_at(to_);
  if (!listening) {
    fail("connection refused");
    return;
  }
  server_.process = listening->process;
  server_.wake.set_owner(&server_.process->state());
  server_.wake.schedule(world_.now());
  server_.incoming.start(handshake_wait_);
  client_.incoming.start(handshake_wait_);
}

void Connection::accept() {
  const auto listening = server_computer_->listener_at(to_);
  if (listening) server_.handler = listening->accept(std::make_unique<Handle>(server_));
  if (server_.handler == nullptr) server_.shut();
}

void Connection::fail(std::string reason) {
  failure_ = std::move(reason);
  client_.wake.schedule(world_.now());
  server_.shut();
}

void Connection::abandon(const Process& dead, bool tell_peer) {
  tell_peer |= server_computer_ == &client_.process->computer();  // a local socket is never left half open
  for (End* end : {&client_, &server_}) {
    if (end->process != &dead || (end->gone && tell_peer)) continue;
    end->gone = true;
    end->peer->incoming.truncate(tell_peer);
    end->incoming.discard();
    if (tell_peer) end->peer->incoming.close();
  }
  release_if_unused();
}

void Connection::release_if_unused() {
  // A client that closes during a handshake that will succeed still has its messages delivered.
  const bool nobody_at_server =
      server_.gone || (server_.process == nullptr && !(finish_handshake_.scheduled() && client_.process->alive()));
  if (released_ || !client_.gone || !nobody_at_server) return;
  released_ = true;
  server_.gone = true;
  for (End* end : {&client_, &server_}) {
    end->incoming.stop();
    end->wake.cancel();
  }
  send_handshake_.cancel();
  finish_handshake_.cancel();
  world_.release_after_turn(std::move(*place_));
  world_.connections_.erase(place_);
}

}  // namespace framealign::sim
