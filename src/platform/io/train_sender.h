#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/files/descriptor.h"
#include "platform/io/packet_seal.h"

namespace framealign::io {

// Packets of one size, and perhaps a shorter last one, end to end and with room for their seals. The kernel takes them
// in one call, and carries them as one for as far as it can.
class Train {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  size_t packet_bytes() const { return packet_bytes_; }
  std::span<std::byte> bytes() const { return {buffer_.get(), size_}; }
  std::span<std::byte> packet_at(size_t offset) const;

  bool has_room_for(size_t content_bytes) const;
  void add(std::span<const ByteView> pieces, size_t content_bytes);

 private:
  std::shared_ptr<std::byte[]> buffer_;
  size_t size_ = 0;
  size_t packet_bytes_ = 0;
};

// Seals and sends one lane's trains in order, on the loop or on one other thread at a time.
class TrainSender {
 public:
  TrainSender(const Digest& secret, uint64_t id) : seal_(secret, id) {}

  void adopt(Descriptor connected, bool is_ipv4);
  int socket() const { return socket_.get(); }  // negative until then
  size_t largest_packet() const { return largest_packet_.load(std::memory_order_relaxed); }

  bool has_queue() const { return queued_bytes_.load(std::memory_order_acquire) > 0; }
  void send(const Train& train);  // only with no queue
  // True if it is the first, so that some thread must now call send_queue().
  [[nodiscard]] bool enqueue(Train train);
  void send_queue();

 private:
  static constexpr size_t kLeastPacket = 1232;  // which every IPv6 path carries

  bool transmit(ByteView bytes, size_t packet_bytes) const;
  void measure_route();

  Descriptor socket_;
  bool is_ipv4_ = true;
  PacketSeal seal_;
  bool kernel_cuts_trains_ = true;
  std::atomic<size_t> largest_packet_ = kLeastPacket;

  std::mutex mutex_;
  std::vector<Train> queue_;
  std::atomic<size_t> queued_bytes_ = 0;  // with those that are being sent
};

}  // namespace framealign::io
