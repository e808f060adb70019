#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/files/descriptor.h"
#include "platform/io/train.h"

namespace framealign::io {

// Seals and sends one lane's trains in order, on the loop or on one other thread at a time.
class TrainSender {
 public:
  TrainSender(const Digest& secret, uint64_t id) : seal_(secret, id) {}

  void adopt(Descriptor connected, bool is_ipv4);
  int socket() const { return socket_.get(); }  // negative until then
  size_t largest_packet() const { return largest_packet_.load(std::memory_order_relaxed); }

  bool has_queue() const { return queued_bytes_.load(std::memory_order_acquire) > 0; }
  void send(const Train& train);  // only with no queue
  // Leaves `train` empty. True if it is the first, so that some thread must now call send_queue().
  [[nodiscard]] bool enqueue(Train& train);
  void send_queue();

 private:
  bool transmit(ByteView bytes, size_t packet_bytes) const;
  void measure_route();

  Descriptor socket_;
  bool is_ipv4_ = true;
  PacketSeal seal_;
  bool kernel_cuts_trains_ = true;
  std::atomic<size_t> largest_packet_ = Train::kSafeDatagramBytes;

  std::mutex mutex_;
  std::vector<Train> queue_;
  std::vector<Train> leaving_;            // only the sending thread touches it
  Train spare_;                           // empty, with the room that the last one had, which saves allocations
  std::atomic<size_t> queued_bytes_ = 0;  // with those that are being sent
};

}  // namespace framealign::io
