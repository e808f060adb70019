#pragma once

#include <asio/ip/udp.hpp>
#include <map>
#include <unordered_map>
#include <vector>

#include "platform/io/loop.h"
#include "platform/io/ready_set.h"
#include "platform/io/train_sender.h"
#include "platform/io/worker_pool.h"

namespace framealign::io {

class LanePort;

// What a lane takes from the link beside it.
struct LaneOrigin {
  int stream = -1;
  bool dialed = false;
  LaneSecrets secrets;
  const Duration* read_period = nullptr;
};

// All of a host's lanes, and which of them have work in the next turn.
class LaneTable {
 public:
  using Id = PacketSeal::LaneId;
  static constexpr size_t kLargestPacket = 9000;

  LaneTable(Loop& loop, WorkerPool& workers, const HostOptions& options)
      : loop_(loop), workers_(workers), punctual_(options.punctual), within_machine_(options.lanes_within_machine) {}

  bool opens_within_machine() const { return within_machine_; }
  std::unique_ptr<PacketPort> open(const LaneOrigin& origin, uint64_t id, PacketPort::Handler& handler);
  // Until a lane knows its peer's port, its packets come to the socket that serves this host's. False if this is not
  // one.
  bool take_stray(ByteView packet, const asio::ip::udp::endpoint& from, MachineTime arrived);

  void read_all();
  void write_all();
  MachineTime next_work() const;

  // For ports.
  Loop& loop() { return loop_; }
  ReadySet& ready() { return ready_; }
  void read_at(MachineTime time, Id lane) { to_read_[time].push_back(lane); }
  void send(const std::shared_ptr<TrainSender>& sender, Train& train);  // which it leaves empty
  void forget(Id lane) { ports_.erase(lane); }

 private:
  // Senders with queues that no thread has yet.
  struct Batch {
    std::vector<std::shared_ptr<TrainSender>> senders;
    size_t weight = 0;
  };

  void hand_off(Batch& batch);
  LanePort* find(Id lane) const;
  size_t helpers_for_reading() const;
  void read_here();
  void read_with(size_t helpers);

  Loop& loop_;
  WorkerPool& workers_;
  bool punctual_;
  bool within_machine_;
  std::unordered_map<Id, LanePort*> ports_;
  std::map<MachineTime, std::vector<Id>> to_read_;
  std::vector<Id> due_;
  ReadySet ready_{loop_};
  Batch light_;
  Batch heavy_;
};

}  // namespace framealign::io
