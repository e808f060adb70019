#include "platform/io/train_sender.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace framealign::io {
namespace {

constexpr size_t kMostQueuedBytes = size_t{8} << 20;
constexpr size_t kIpv4Headers = 28;
constexpr size_t kIpv6Headers = 48;

}  // namespace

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
  thread_local std::vector<std::byte> workspace(Train::kMostBytes);  // warm in the cache
  const std::span<std::byte> all = std::span(workspace).first(train.size());
  const size_t each = train.datagram_bytes();
  train.seal_into(all, seal_);
  if (kernel_cuts_trains_) {
    if (transmit(all, each) || (errno != EIO && errno != EINVAL && errno != EMSGSIZE)) return;
    kernel_cuts_trains_ = errno != EIO;  // as through IPsec, or a card that makes no checksums
  }
  for (size_t at = 0; at < all.size(); at += each) {
    if (!transmit(all.subspan(at, std::min(each, all.size() - at)), each) && errno == EMSGSIZE) measure_route();
  }
}

bool TrainSender::enqueue(Train& train) {
  const std::scoped_lock lock(mutex_);
  if (queued_bytes_ > kMostQueuedBytes) {
    train.clear();
    return false;
  }
  queue_.push_back(std::exchange(train, std::exchange(spare_, {})));
  return queued_bytes_.fetch_add(queue_.back().size()) == 0;
}

void TrainSender::send_queue() {
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) {
    leaving_.swap(queue_);
    const size_t bytes = queued_bytes_;
    lock.unlock();
    for (const Train& train : leaving_) send(train);
    Train spare = std::move(leaving_.back());
    spare.clear();
    leaving_.clear();
    lock.lock();
    spare_ = std::move(spare);
    queued_bytes_ -= bytes;
  }
}

}  // namespace framealign::io
