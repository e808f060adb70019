#pragma once

#include "platform/io/lane_table.h"
#include "platform/io/train_reader.h"

namespace framealign::io {

// A connected UDP socket between the same two addresses as its link. The end that accepted the link shares that link's
// port number, so a firewall needs no other. Each lane has its own socket, so no backlog holds up another's packets.
class LanePort final : public PacketPort {
 public:
  using Endpoint = asio::ip::udp::endpoint;

  // The first half of read(), for any thread to run once, before finish_reading(). It may outlive its port.
  struct Loan {
    LaneTable::Id lane = 0;
    std::shared_ptr<TrainReader> trains;
    std::shared_ptr<Reader> reader;
    MachineTime clock_origin;
    void read() { std::exchange(trains, nullptr)->read(*std::exchange(reader, nullptr), clock_origin); }
  };

  LanePort(LaneTable& table, const LaneOrigin& origin, uint64_t id, Handler& handler);
  LanePort(const LanePort&) = delete;
  LanePort& operator=(const LanePort&) = delete;
  ~LanePort() override;

  size_t largest_packet() const override;
  void send(std::span<const ByteView> pieces, size_t size) override;
  void share(const Bytes& payload) override;
  void flush() override;
  Allocator allocator() const override;

  // The handler may destroy this in any of the three.
  bool take_stray(ByteView datagram, const Endpoint& from, MachineTime arrived);
  void read();  // or once more after finish_reading(), if it is lent
  void finish_reading();
  std::optional<Loan> lend_reading();  // unless only the loop can read just now
  bool is_lent() const { return is_lent_; }
  size_t last_read_bytes() const { return reader_->last_haul().bytes; }  // unless it is lent

 private:
  void connect_to(uint16_t port);
  MachineTime clock_origin() const;
  void stop_watching();
  void await_input(const TrainReader::Haul& last);

  LaneTable& table_;
  LaneTable::Id id_;
  Handler& handler_;
  const Duration& read_period_;
  Endpoint here_;
  Endpoint there_;
  bool dialed_;
  std::shared_ptr<TrainSender> sender_;  // it owns the socket
  std::shared_ptr<TrainReader> reader_;
  bool is_lent_ = false;
  bool more_came_ = false;  // while it was lent
  Train train_;
  Bytes shared_;
  size_t socket_bytes_ = 0;  // that can wait to be read
  bool is_watched_ = false;
};

}  // namespace framealign::io
