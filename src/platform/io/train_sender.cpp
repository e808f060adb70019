#include "platform/io/train_sender.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "platform/io/payload_pool.h"

namespace framealign::io {
namespace {

constexpr size_t kMostTrainBytes = 65000;
constexpr size_t kMostTrainPackets = 64;
constexpr size_t kMostQueuedBytes = size_t{8} << 20;
constexpr size_t kIpv4Headers = 28;
constexpr size_t kIpv6Headers = 48;

}  // namespace

std::span<std::byte> Train::packet_at(size_t offset) const {
  return bytes().subspan(offset, std::min(packet_bytes_, size_ - offset));
}

bool Train::has_room_for(size_t content_bytes) const {
  const size_t packet = content_bytes + PacketSeal::kAddedBytes;
  return empty() || (packet <= packet_bytes_ && size_ % packet_bytes_ == 0 &&
                     size_ + packet <= std::min(kMostTrainBytes, kMostTrainPackets * packet_bytes_));
}

void Train::add(std::span<const ByteView> pieces, size_t content_bytes) {
  const size_t packet = content_bytes + PacketSeal::kAddedBytes;
  invariant(size_ + packet <= kMostTrainBytes);
  if (empty()) {
    buffer_ = allocate_payload(kMostTrainBytes);
    packet_bytes_ = packet;
  }
  std::span<std::byte> room(buffer_.get() + size_ + PacketSeal::kHeaderBytes, content_bytes);
  for (const ByteView piece : pieces) {
    invariant(piece.size() <= room.size());
    std::copy_n(piece.data(), piece.size(), room.data());
    room = room.subspan(piece.size());
  }
  std::memset(room.data(), 0, room.size());
  size_ += packet;
}

void TrainSender::adopt(Descriptor connected, bool is_ipv4) {
  socket_ = std::move(connected);
  is_ipv4_ = is_ipv4;
  measure_route();
}

void TrainSender::measure_route() {
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (getsockopt(socket(), is_ipv4_ ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4_ ? IP_MTU : IPV6_MTU, &mtu, &size) == 0)
    largest_packet_ = static_cast<size_t>(mtu) - (is_ipv4_ ? kIpv4Headers : kIpv6Headers);
}

bool TrainSender::transmit(ByteView bytes, size_t packet_bytes) const {
  iovec slot{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &slot, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(uint16_t))> control{};
  if (bytes.size() > packet_bytes) {
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    const auto cut = static_cast<uint16_t>(packet_bytes);
    std::memcpy(control.data(), &header, sizeof header);
    std::memcpy(&control[CMSG_LEN(0)], &cut, sizeof cut);
    message.msg_control = control.data();
    message.msg_controllen = control.size();
  }
  return sendmsg(socket(), &message, MSG_DONTWAIT) >= 0;
}

void TrainSender::send(const Train& train) {
  for (size_t at = 0; at < train.size(); at += train.packet_bytes()) seal_.seal(train.packet_at(at));
  if (kernel_cuts_trains_) {
    if (transmit(train.bytes(), train.packet_bytes()) || (errno != EIO && errno != EINVAL && errno != EMSGSIZE)) return;
    kernel_cuts_trains_ = errno != EIO;  // as through IPsec, or a card that makes no checksums
  }
  for (size_t at = 0; at < train.size(); at += train.packet_bytes()) {
    if (!transmit(train.packet_at(at), train.packet_bytes()) && errno == EMSGSIZE) measure_route();
  }
}

bool TrainSender::enqueue(Train train) {
  const std::scoped_lock lock(mutex_);
  if (queued_bytes_ > kMostQueuedBytes) return false;
  return queued_bytes_.fetch_add(queue_.emplace_back(std::move(train)).size()) == 0;
}

void TrainSender::send_queue() {
  std::unique_lock lock(mutex_);
  for (std::vector<Train> taken; !queue_.empty();) {
    taken.swap(queue_);
    const size_t bytes = queued_bytes_;
    lock.unlock();
    for (const Train& train : taken) send(train);
    taken.clear();
    lock.lock();
    queued_bytes_ -= bytes;
  }
}

}  // namespace framealign::io
