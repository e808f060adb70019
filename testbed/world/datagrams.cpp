#include "testbed/world/datagrams.h"

#include "base/core/limits.h"
#include "testbed/world/world.h"

namespace framealign::sim {
namespace {
constexpr size_t kHeaderBytes = 42;
constexpr size_t kMostWaiting = 256;
constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr Duration kLocalDelay = 5us;
}  // namespace

Packet::Packet(World& world) : Event(world.scheduler()) {}

void Packet::fire() { DatagramPort::arrive(*this); }

Result<std::unique_ptr<DatagramSocket>> DatagramPort::open(Process& process, Computer& card, uint16_t port,
                                                           Receive receive) {
  const auto in_use = [&ports = card.datagram_ports_](uint16_t number) {
    const auto found = ports.find(number);
    return found != ports.end() && found->second->process_.alive();
  };
  if (port != 0 && in_use(port)) return failure("cannot bind UDP port {}: the address is in use", port);
  while (port == 0 || in_use(port)) port = static_cast<uint16_t>(kFirstEphemeralPort | process.random());
  return std::make_unique<DatagramPort>(process, card, port, std::move(receive));
}

DatagramPort::DatagramPort(Process& process, Computer& card, uint16_t port, Receive receive)
    : process_(process),
      card_(card),
      world_(process.computer().world()),
      port_(port),
      receive_(std::make_unique<Receive>(std::move(receive))),
      wake_(world_.scheduler(), *this, &process.state()) {
  card.datagram_ports_[port] = this;
}

DatagramPort::~DatagramPort() {
  auto& ports = card_.datagram_ports_;
  if (const auto found = ports.find(port_); found != ports.end() && found->second == this) ports.erase(found);
  for (Packet* packet : waiting_) world_.recycle(*packet);
  world_.release_after_turn(std::move(receive_));
}

void DatagramPort::send(const Address& to, ByteView bytes) {
  Computer* computer = world_.resolve(process_.computer(), to);
  if (computer != nullptr) launch(process_, port_, *computer, to.port, bytes);
}

void DatagramPort::launch(Process& sender, uint16_t from_port, Computer& to, uint16_t to_port, ByteView bytes) {
  invariant(bytes.size() <= kMaxDatagramBytes);
  Computer& from = sender.computer().card_toward(to);
  Scheduler& scheduler = from.world().scheduler();
  if (!sender.alive() || !from.reaches(to)) return;
  TrueTime arrives = scheduler.now() + kLocalDelay;
  if (&from != &to) {
    ++from.sent.datagrams;
    from.sent.bytes += bytes.size();
    if (from.up_to(to).room(scheduler.now()) == 0) return;
    arrives = from.up_to(to).pass(scheduler.now(), bytes.size() + kHeaderBytes);
    Random& random = from.stream_for_datagrams(to);
    if (from.up_to(to).loses_packet(scheduler.now(), random) ||
        to.down_from(from).loses_packet(scheduler.now(), random))
      return;
    arrives += from.up_to(to).draw_delay(random, true) + from.distance_to(to);
    arrives += to.down_from(from).draw_delay(random, true);
  }
  Packet& packet = from.world().new_packet();
  packet.sender = &sender;
  packet.from_port = from_port;
  packet.to = &to;
  packet.to_port = to_port;
  packet.in_far_queue = &from == &to;
  packet.bytes.assign(bytes.begin(), bytes.end());
  packet.schedule(arrives);
}

void DatagramPort::arrive(Packet& packet) {
  Computer& to = *packet.to;
  const Computer& from = packet.sender->computer().card_toward(to);
  World& world = to.world();
  if (to.down_from(from).capped() && !packet.in_far_queue) {
    if (to.down_from(from).room(world.now()) == 0) return world.recycle(packet);
    packet.in_far_queue = true;
    packet.schedule(to.down_from(from).pass(world.now(), packet.bytes.size() + kHeaderBytes));
    return;
  }
  // A port that was bound to no card hears both.
  const auto& ports = (packet.to_port >= kFirstEphemeralPort ? to.whole() : to).datagram_ports_;
  const auto found = ports.find(packet.to_port);
  DatagramPort* port = found == ports.end() ? nullptr : found->second;
  if (port == nullptr || !port->process_.alive() || port->waiting_.size() == kMostWaiting) {
    world.recycle(packet);
    return;
  }
  if (&packet.sender->computer() != &to) {
    ++to.received.datagrams;
    to.received.bytes += packet.bytes.size();
  }
  packet.received = to.whole().clock.now();
  if (port->process_.state() == RunState::running && port->waiting_.empty()) {
    port->deliver(packet);
    return;
  }
  port->waiting_.push_back(&packet);
  if (!port->wake_.scheduled()) port->wake_.schedule(world.now());
}

void DatagramPort::deliver_waiting() {
  Packet& packet = *waiting_.front();
  waiting_.pop_front();
  if (!waiting_.empty()) wake_.schedule(world_.now());
  deliver(packet);
}

void DatagramPort::deliver(Packet& packet) {
  World& world = world_;  // the callback may destroy this port
  const std::function<void(ByteView)> reply = [&process = process_, &packet](ByteView bytes) {
    launch(process, packet.to_port, packet.sender->computer().card_toward(*packet.to), packet.from_port, bytes);
  };
  (*receive_)({packet.bytes, packet.received, packet.sender->identity(), reply});
  world.recycle(packet);
}

}  // namespace framealign::sim
