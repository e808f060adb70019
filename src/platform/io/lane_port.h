#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "platform/io/lane_table.h"
#include "platform/io/stamp_reader.h"

namespace framealign::io {

// A connected UDP socket between the same two addresses as its link. The end that accepted the link shares that link's
// port number, so a firewall needs no other. Each lane has its own socket, so no backlog holds up another's packets.
class LanePort final : public PacketPort {
 public:
  using Endpoint = asio::ip::udp::endpoint;

  LanePort(LaneTable& table, const LaneOrigin& origin, uint64_t id, Handler& handler);
  LanePort(const LanePort&) = delete;
  LanePort& operator=(const LanePort&) = delete;
  ~LanePort() override;

  size_t largest_packet() const override;
  void send(std::span<const ByteView> pieces, size_t size) override;
  void flush() override;
  std::shared_ptr<std::byte[]> allocate(size_t bytes) override;

  // The handler may destroy this in either.
  void read();
  bool take_stray(ByteView packet, const Endpoint& from, MachineTime arrived);

 private:
  struct Haul {
    size_t bytes = 0;
    bool emptied = false;
  };

  void connect_to(uint16_t port);
  Haul receive_batch();
  void await_input(const Haul& last);

  LaneTable& table_;
  LaneTable::Id id_;
  Handler& handler_;
  const Duration& read_period_;
  Endpoint here_;
  Endpoint there_;
  bool dialed_;
  PacketSeal seal_;
  std::shared_ptr<TrainSender> sender_;  // it owns the socket
  Train train_;
  size_t socket_bytes_ = 0;  // that can wait to be read
  StampReader stamps_;
  asio::posix::stream_descriptor watch_;
  Lifetime lifetime_;
};

}  // namespace framealign::io
