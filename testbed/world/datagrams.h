#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/core/host.h"
#include "testbed/world/computer.h"

namespace framealign::sim {

// A datagram on its way. The world keeps spent ones for reuse.
class Packet final : public Event {
 public:
  explicit Packet(World& world);

  Process* sender = nullptr;
  uint16_t from_port = 0;
  Computer* to = nullptr;
  uint16_t to_port = 0;
  bool in_far_queue = false;
  MachineTime received{};
  std::vector<std::byte> bytes;

 private:
  void fire() override;
};

class DatagramPort final : public DatagramSocket {
 public:
  static Result<std::unique_ptr<DatagramSocket>> open(Process& process, Computer& card, uint16_t port, Receive receive);
  DatagramPort(Process& process, Computer& card, uint16_t port, Receive receive);
  ~DatagramPort() override;

  void send(const Address& to, ByteView bytes) override;
  static void arrive(Packet& packet);

 private:
  static void launch(Process& sender, uint16_t from_port, Computer& to, uint16_t to_port, ByteView bytes);
  void deliver(Packet& packet);
  void deliver_waiting();

  Process& process_;
  Computer& card_;
  World& world_;
  uint16_t port_;
  std::unique_ptr<Receive> receive_;
  std::deque<Packet*> waiting_;  // while the process is paused
  MethodEvent<DatagramPort, &DatagramPort::deliver_waiting> wake_;
};

}  // namespace framealign::sim
