#include "testbed/world/packet_flow.h"

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

constexpr size_t kPacketBytes = 1440;
constexpr size_t kHeaderBytes = 8;           // so a full packet weighs what one of a stream does
constexpr size_t kCleanPacketBytes = 60000;  // where small ones would only slow the simulation
constexpr size_t kSocketBytes = size_t{8} << 20;
constexpr size_t kMostFlyingBytes = size_t{64} << 20;
constexpr Duration kReadTogether = 300us;

}  // namespace

class PacketFlow::Port final : public PacketPort {
 public:
  Port(PacketFlow& incoming, PacketFlow& outgoing, bool dialed, std::shared_ptr<void> owner)
      : owner_(std::move(owner)), incoming_(incoming), outgoing_(outgoing), dialed_(dialed) {}
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port() override { incoming_.handler_ = nullptr; }

  size_t largest_packet() const override {
    const size_t allowed = std::min(outgoing_.from_.up_to(outgoing_.to_).largest_packet,
                                    outgoing_.to_.down_from(outgoing_.from_).largest_packet);
    return allowed == SIZE_MAX && outgoing_.beside_.path_is_clean() ? kCleanPacketBytes : kPacketBytes;
  }
  void send(std::span<const ByteView> pieces, size_t size) override {
    if (dialed_ || incoming_.has_delivered_) outgoing_.launch(pieces, size);
  }
  void flush() override {
    if (std::exchange(outgoing_.train_delay_, {})) outgoing_.await_arrival();
  }
  bool carries_stand_ins() const override { return true; }

 private:
  std::shared_ptr<void> owner_;
  PacketFlow& incoming_;
  PacketFlow& outgoing_;
  bool dialed_;
};

PacketFlow::PacketFlow(const Stream& beside, const Process& sender, const Process& receiver,
                       const Duration& read_period, const Random& random)
    : beside_(beside),
      from_(beside.from()),
      to_(beside.to()),
      sender_(sender),
      receiver_(receiver),
      read_period_(read_period),
      random_(random),
      deliver_(from_.world().scheduler(), *this, &receiver.state()) {}

std::unique_ptr<PacketPort> PacketFlow::open_port(PacketFlow& incoming, PacketFlow& outgoing, bool dialed,
                                                  PacketPort::Handler& handler, std::shared_ptr<void> owner) {
  invariant(std::exchange(incoming.handler_, &handler) == nullptr);
  return std::make_unique<Port>(incoming, outgoing, dialed, std::move(owner));
}

bool PacketFlow::is_lost(size_t size) {
  const TrueTime now = from_.world().now();
  const auto loses = [&](LinkDirection& way) {
    return size > way.largest_packet || way.room(now) == 0 || way.loses_packet(now, random_) || way.polices(now, size);
  };
  return !from_.reaches(to_) || !receiver_.alive() || flying_bytes_ > kMostFlyingBytes || loses(from_.up_to(to_)) ||
         loses(to_.down_from(from_));
}

void PacketFlow::launch(std::span<const ByteView> pieces, size_t size) {
  if (!sender_.alive()) return;
  from_.sent.bytes += size;
  if (is_lost(size)) return;
  if (!train_delay_) train_delay_ = from_.draw_delay_to(to_, random_);
  const TrueTime now = from_.world().now();
  Flying packet{{},
                size,
                from_.up_to(to_).pass(now, size + kHeaderBytes),
                to_.down_from(from_).pass(now, size + kHeaderBytes),
                *train_delay_};
  for (const ByteView piece : pieces) packet.bytes.insert(packet.bytes.end(), piece.begin(), piece.end());
  invariant(packet.bytes.size() <= size);
  last_arrival_ = std::max(last_arrival_, std::max(packet.through_up, packet.through_down) + packet.delay);
  packet.arrives = last_arrival_ + from_.up_to(to_).draw_detour(random_) + to_.down_from(from_).draw_detour(random_);
  flying_bytes_ += size;
  if (flying_.empty() || flying_.back().arrives <= packet.arrives) return flying_.push_back(std::move(packet));
  const auto place = std::ranges::upper_bound(flying_, packet.arrives, {}, &Flying::arrives);
  flying_.insert(place, std::move(packet));
}

void PacketFlow::hasten(const SpeedUp& change) {
  if (change.lane != &from_.up_to(to_) && change.lane != &to_.down_from(from_)) return;
  last_arrival_ = {};
  for (Flying& packet : flying_) {
    change.hasten(from_.up_to(to_), packet.through_up);
    change.hasten(to_.down_from(from_), packet.through_down);
    last_arrival_ = std::max(last_arrival_, std::max(packet.through_up, packet.through_down) + packet.delay);
    packet.arrives = last_arrival_;
  }
  await_arrival();
}

void PacketFlow::await_arrival() {
  if (flying_.empty()) return;
  const TrueTime first = std::max(flying_.front().arrives, from_.world().now());
  if (read_period_ > 0ns) {
    const Crystal& clock = to_.whole().clock;
    // A read that fell due while the process was busy comes as soon as it can, as in the real driver.
    const MachineTime read_at = next_multiple(clock.at(flying_.front().arrives), read_period_);
    return deliver_.schedule(std::max(first, clock.when(read_at) - 1us));
  }
  deliver_.schedule(std::prev(std::ranges::upper_bound(flying_, first + kReadTogether, {}, &Flying::arrives))->arrives);
}

void PacketFlow::deliver() {
  const TrueTime now = to_.world().now();
  const MachineTime reading = receiver_.now();
  size_t read = 0;
  while (!flying_.empty() && flying_.front().arrives <= now) {
    const Flying packet = std::move(flying_.front());
    flying_.pop_front();
    flying_bytes_ -= packet.size;
    if (handler_ == nullptr || read >= kSocketBytes) continue;
    read += packet.size + kHeaderBytes;
    to_.received.bytes += packet.size;
    has_delivered_ = true;
    handler_->on_packet(packet.bytes, packet.size, std::min(reading, to_.whole().clock.at(packet.arrives)));
  }
  await_arrival();
  if (read > 0) handler_->on_packets_read();
}

}  // namespace framealign::sim
