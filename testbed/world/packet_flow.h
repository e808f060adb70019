#pragma once

#include <deque>
#include <vector>

#include "base/core/packet_port.h"
#include "testbed/world/stream.h"

namespace framealign::sim {

// One direction of a link's lane. Its packets share the queues, losses and cuts of the stream beside it, and like that
// stream's they keep their order under jitter.
class PacketFlow {
 public:
  PacketFlow(const Stream& beside, const Process& sender, const Process& receiver, const Duration& read_period,
             const Random& random);

  // `owner` keeps both flows alive.
  static std::unique_ptr<PacketPort> open_port(PacketFlow& incoming, PacketFlow& outgoing, bool dialed,
                                               PacketPort::Handler& handler, std::shared_ptr<void> owner);
  void hasten(const SpeedUp& change);

 private:
  class Port;
  struct Flying {
    std::vector<std::byte> bytes;
    size_t size = 0;
    TrueTime through_up{};
    TrueTime through_down{};
    Duration delay{};
    TrueTime arrives{};
  };

  void launch(std::span<const ByteView> pieces, size_t size);
  bool is_lost(size_t size);
  void await_arrival();
  void deliver();

  const Stream& beside_;
  Computer& from_;
  Computer& to_;
  const Process& sender_;
  const Process& receiver_;
  const Duration& read_period_;
  Random random_;
  PacketPort::Handler* handler_ = nullptr;
  bool has_delivered_ = false;
  std::optional<Duration> train_delay_;
  TrueTime last_arrival_{};
  std::deque<Flying> flying_;  // by arrival, with those that wait in the socket
  size_t flying_bytes_ = 0;
  MethodEvent<PacketFlow, &PacketFlow::deliver> deliver_;
};

}  // namespace framealign::sim
