#pragma once

#include <span>
#include <vector>

#include "platform/io/packet_seal.h"

namespace framealign::io {

// Datagrams of one size, and perhaps a shorter last one. The kernel takes them in one call, and carries them as one for
// as far as it can. Payloads are not copied until the train is sealed, which any thread can do.
//
// A datagram holds a packet, then perhaps a small second one, its rider, and last one byte with the rider's size. So a
// report that follows a train needs no call of its own.
class Train {
 public:
  static constexpr size_t kMostBytes = 65000;
  static constexpr size_t kAddedBytes = PacketSeal::kAddedBytes + 1;
  static constexpr size_t kSafeDatagramBytes = 1232;  // which every IPv6 path carries

  // Calls `take(ByteView)` for the packets in an opened datagram.
  static void unpack(ByteView content, const auto& take) {
    if (content.empty()) return;
    const size_t both = content.size() - 1;
    const size_t rider = std::min(both, std::to_integer<size_t>(content.back()));
    take(content.first(both - rider));
    if (rider > 0) take(content.subspan(both - rider, rider));
  }

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  size_t datagram_bytes() const { return datagram_bytes_; }

  // False if it has no room. Pieces that lie in `payload` stay there.
  [[nodiscard]] bool add(std::span<const ByteView> pieces, size_t packet_bytes, const Bytes& payload);
  void clear();
  void seal_into(std::span<std::byte> datagrams, PacketSeal& seal) const;  // of size()

 private:
  struct Part {
    const std::byte* in_payload = nullptr;  // or else it is the next of `copied_`
    size_t size = 0;
  };

  bool make_room(size_t packet_bytes);
  void add_piece(ByteView piece, const Bytes& payload);
  std::byte* room_to_copy(size_t bytes);

  std::vector<Part> parts_;  // the packets, end to end
  std::vector<std::byte> copied_;
  std::vector<Bytes> payloads_;
  size_t size_ = 0;
  size_t datagram_bytes_ = 0;
  size_t rider_bytes_ = 0;
};

}  // namespace framealign::io
