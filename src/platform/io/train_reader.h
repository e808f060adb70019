#pragma once

#include <memory>

#include "base/core/packet_port.h"
#include "platform/io/stamp_reader.h"
#include "platform/io/train_sender.h"

namespace framealign::io {

// Reads and opens one lane's trains, on the loop or on one other thread at a time.
class TrainReader {
 public:
  struct Haul {
    size_t bytes = 0;
    size_t refused = 0;  // datagrams
    bool emptied = false;
  };

  TrainReader(std::shared_ptr<const TrainSender> socket, const Digest& secret, uint64_t id)
      : socket_(std::move(socket)), seal_(secret, id) {}

  // One turn's worth. `clock_origin` is the machine's time when the raw clock was at zero.
  void read(PacketPort::Reader& reader, MachineTime clock_origin);
  const Haul& last_haul() const { return haul_; }
  PacketSeal& seal() { return seal_; }

 private:
  void read_batch(PacketPort::Reader& reader, MachineTime clock_origin);

  std::shared_ptr<const TrainSender> socket_;  // its owner
  PacketSeal seal_;
  StampReader stamps_;
  Haul haul_;
};

}  // namespace framealign::io
