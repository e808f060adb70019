#include "platform/io/train.h"

#include <algorithm>
#include <cstring>

#include "base/core/prefetch.h"
#include "base/core/result.h"

namespace framealign::io {
namespace {

constexpr size_t kMostDatagrams = 64;
constexpr size_t kLargestRider = UINT8_MAX;
constexpr size_t kWorthNoCopy = 256;
constexpr size_t kLoadedAhead = 1500;

bool lies_in(ByteView piece, const Bytes& payload) {
  const ByteView all = payload.view();
  return std::less_equal()(all.data(), piece.data()) &&
         std::less_equal()(piece.data() + piece.size(), all.data() + all.size());
}

}  // namespace

bool Train::make_room(size_t packet_bytes) {
  const size_t datagram = packet_bytes + kAddedBytes;
  invariant(datagram <= kMostBytes);
  if (rider_bytes_ > 0) return false;
  if (empty()) datagram_bytes_ = datagram;
  const size_t short_last = size_ % datagram_bytes_;
  if (short_last == 0 && datagram <= datagram_bytes_ &&
      size_ + datagram <= std::min(kMostBytes, kMostDatagrams * datagram_bytes_)) {
    size_ += datagram;
    return true;
  }
  const bool is_alone = size_ == datagram_bytes_;
  const size_t room = is_alone ? kSafeDatagramBytes - std::min(size_, kSafeDatagramBytes)
                               : std::min((datagram_bytes_ - short_last) % datagram_bytes_, kMostBytes - size_);
  if (packet_bytes == 0 || packet_bytes > std::min(room, kLargestRider)) return false;
  size_ += rider_bytes_ = packet_bytes;
  if (is_alone) datagram_bytes_ = size_;
  return true;
}

bool Train::add(std::span<const ByteView> pieces, size_t packet_bytes, const Bytes& payload) {
  if (!make_room(packet_bytes)) return false;
  for (const ByteView piece : pieces) {
    invariant(piece.size() <= packet_bytes);
    packet_bytes -= piece.size();
    add_piece(piece, payload);
  }
  if (packet_bytes > 0) room_to_copy(packet_bytes);
  return true;
}

void Train::add_piece(ByteView piece, const Bytes& payload) {
  const auto is_held = [&] { return !payloads_.empty() && lies_in(piece, payloads_.back()); };
  if (piece.size() >= kWorthNoCopy && !is_held() && lies_in(piece, payload)) payloads_.push_back(payload);
  if (is_held()) {
    parts_.push_back({piece.data(), piece.size()});
  } else {
    std::copy_n(piece.data(), piece.size(), room_to_copy(piece.size()));
  }
}

// Gives zeros.
std::byte* Train::room_to_copy(size_t bytes) {
  if (parts_.empty() || parts_.back().in_payload != nullptr) parts_.emplace_back();
  parts_.back().size += bytes;
  copied_.resize(copied_.size() + bytes);
  return copied_.data() + copied_.size() - bytes;
}

void Train::clear() {
  parts_.clear();
  copied_.clear();
  payloads_.clear();
  size_ = rider_bytes_ = 0;
}

void Train::seal_into(std::span<std::byte> datagrams, PacketSeal& seal) const {
  const std::byte* copied = copied_.data();
  auto next = parts_.begin();
  for (ByteView part; !datagrams.empty();) {
    const std::span<std::byte> datagram = datagrams.first(std::min(datagram_bytes_, datagrams.size()));
    datagrams = datagrams.subspan(datagram.size());
    std::span<std::byte> room = datagram.subspan(PacketSeal::kHeaderBytes, datagram.size() - kAddedBytes);
    datagram[PacketSeal::kHeaderBytes + room.size()] = static_cast<std::byte>(datagrams.empty() ? rider_bytes_ : 0);
    while (!room.empty()) {
      for (; part.empty(); ++next)
        part = {next->in_payload != nullptr ? next->in_payload : std::exchange(copied, copied + next->size),
                next->size};
      const size_t size = std::min(part.size(), room.size());
      std::memcpy(room.data(), part.data(), size);
      part = part.subspan(size);
      room = room.subspan(size);
    }
    // A node's frames have left the cache. The next packet loads while the cipher works on this one.
    for (const Part& ahead : std::span(next, parts_.end()).first(std::min<size_t>(2, parts_.end() - next))) {
      if (ahead.in_payload != nullptr) prefetch({ahead.in_payload, std::min(ahead.size, kLoadedAhead)});
    }
    seal.seal(datagram);
  }
}

}  // namespace framealign::io
