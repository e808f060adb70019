#include "platform/io/udp_socket.h"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>

#include <array>
#include <asio/ip/udp.hpp>
#include <cstring>
#include <map>
#include <set>

#include "base/core/limits.h"
#include "platform/io/datagram_gate.h"
#include "platform/io/local_user.h"

namespace framealign::io {
namespace {

using Udp = asio::ip::udp;

constexpr int kDatagramsPerTurn = 256;
constexpr int kReceiveBufferBytes = 2 << 20;
constexpr Duration kSenderLifetime = 2s;

// The kernel stamps a datagram with the time of day, which may have been stepped or slewed while it waited. Of the
// two offsets that could apply, this takes the one that makes it later.
class StampReader {
 public:
  void note_socket_empty(Duration offset_before) { offset_when_empty_ = offset_before; }

  // Reading in this order can only make the offset too small, and so the stamp late.
  static Duration offset() {
    const Duration day = time_of_day();
    return day - raw_now();
  }

  Duration raw_time_of(msghdr& message) const {
    const Duration offset_now = offset();
    const Duration now = raw_now();
    const cmsghdr* control = CMSG_FIRSTHDR(&message);
    if (control == nullptr || control->cmsg_level != SOL_SOCKET || control->cmsg_type != SO_TIMESTAMPING) return now;
    scm_timestamping stamps{};
    std::memcpy(&stamps, CMSG_DATA(control), sizeof stamps);
    const Duration stamp = std::chrono::seconds(stamps.ts[0].tv_sec) + Duration(stamps.ts[0].tv_nsec);
    return stamp == Duration::zero() ? now : std::min(now, stamp - std::min(offset_now, offset_when_empty_));
  }

 private:
  Duration offset_when_empty_ = offset();
};

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(Loop& loop, Authorizer* authorizer, Receive receive)
      : loop_(loop), receive_(std::make_shared<Receive>(std::move(receive))), socket_(loop.context()) {
    if (authorizer != nullptr) gate_.emplace(loop, *authorizer, std::bind_front(&UdpSocket::transmit, this));
  }

  Result<> open(const DatagramOptions& options) {
    asio::error_code error;
    Udp::endpoint local(Udp::v6(), options.bind.port);
    if (!options.bind.host.empty() || options.bind.port != 0) {
      const auto address = address_to_bind(options.bind, gate_.has_value());
      if (!address) return tl::unexpected(address.error());
      local.address(*address);
    } else if (Udp::socket(loop_.context()).open(Udp::v6(), error)) {
      local.address(asio::ip::address_v4::any());  // IPv6 is turned off here
    }
    if (!socket_.open(local.protocol(), error)) {
      tune(options.dscp);
      error = socket_.bind(local, error);
    }
    if (error)
      return failure("cannot open a UDP socket on {}:{}: {}", options.bind.host, local.port(), error.message());
    if (!gate_ && options.bind.port != 0) keyless_service_ = local;
    wait();
    return {};
  }

  void send(const Address& to, ByteView bytes) override {
    if (const auto addresses = known_addresses(loop_, to.host)) {
      send_to({addresses->front(), to.port}, bytes);
    } else if (waiting_.insert_or_assign(to, std::vector(bytes.begin(), bytes.end())).second) {
      resolve(loop_, to.host, lifetime_.guard([this, to](const Result<IpAddresses>& found) {
        const auto latest = waiting_.extract(to);
        if (found) send_to({found->front(), to.port}, latest.mapped());
      }));
    }
  }

 private:
  void tune(uint8_t dscp) {
    const int handle = socket_.native_handle();
    fcntl(handle, F_SETFD, FD_CLOEXEC);
    set_option(handle, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(handle, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
    set_option(handle, SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE);
    set_option(handle, IPPROTO_IP, IP_TOS, dscp << 2);
    set_option(handle, IPPROTO_IPV6, IPV6_TCLASS, dscp << 2);
  }

  void send_to(const Udp::endpoint& to, ByteView bytes) { gate_ ? gate_->send(to, bytes) : transmit(to, bytes, {}); }

  void transmit(Udp::endpoint to, ByteView bytes, ByteView trailer) {
    std::array<iovec, 2> slots{{{const_cast<std::byte*>(bytes.data()), bytes.size()},
                                {const_cast<std::byte*>(trailer.data()), trailer.size()}}};
    const msghdr message{.msg_name = to.data(),
                         .msg_namelen = static_cast<socklen_t>(to.size()),
                         .msg_iov = slots.data(),
                         .msg_iovlen = slots.size()};
    if (sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT) < 0) loop_.count("datagram_not_sent");
  }

  void wait() {
    loop_.when_readable(socket_, lifetime_, [this] {
      const auto alive = lifetime_.token();
      for (int count = 0; count < kDatagramsPerTurn && receive_one(); ++count) {
        if (alive.expired()) return;
      }
      wait();
    });
  }

  bool receive_one() {
    std::array<std::byte, kMaxDatagramBytes + DatagramGate::kMostAddedBytes> buffer;  // NOLINT(*-member-init)
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(scm_timestamping))> control{};
    Udp::endpoint from;
    iovec slot{buffer.data(), gate_ ? buffer.size() : kMaxDatagramBytes};
    msghdr message{from.data(), static_cast<socklen_t>(from.capacity()), &slot, 1, control.data(), control.size()};
    const Duration offset_before = StampReader::offset();
    const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
    if (size < 0) {
      stamps_.note_socket_empty(offset_before);
      return false;
    }
    if ((message.msg_flags & MSG_TRUNC) != 0 || (keyless_service_ && !is_own_users(from))) {
      loop_.count("datagram_refused");
    } else {
      deliver({buffer.data(), static_cast<size_t>(size)}, from, loop_.machine_time(stamps_.raw_time_of(message)));
    }
    return true;
  }

  // Asking the kernel costs more than the rest of a probe, so its yes is remembered for a while.
  bool is_own_users(const Udp::endpoint& sender) {
    if (loop_.now() >= own_senders_expiry_) {
      own_senders_.clear();
      own_senders_expiry_ = loop_.now() + kSenderLifetime;
    }
    return own_senders_.contains(sender) ||
           (is_from_own_user(sender, *keyless_service_) && own_senders_.insert(sender).second);
  }

  void deliver(ByteView bytes, const Udp::endpoint& from, MachineTime received) {
    std::optional<DatagramSeal::Opened> opened;
    if (gate_) {
      const auto alive = lifetime_.token();
      opened = gate_->receive(bytes, from);
      if (alive.expired() || !opened) return;
      bytes = opened->content;
    }
    // A datagram names only its key's role, so it grants no camera.
    const Identity sender = opened ? Identity{.role = role_of(opened->sender), .cameras = {}} : Identity{};
    const std::function<void(ByteView)> reply = lifetime_.guard([&](ByteView answer) {
      gate_&& opened ? gate_->reply(from, opened->sender, answer) : transmit(from, answer, {});
    });
    const auto receive = receive_;  // it may destroy this socket
    (*receive)(Datagram{bytes, received, sender, reply});
  }

  Loop& loop_;
  std::optional<DatagramGate> gate_;  // if this host has a key
  std::shared_ptr<Receive> receive_;
  StampReader stamps_;
  Udp::socket socket_;
  std::map<Address, std::vector<std::byte>> waiting_;  // the latest datagram for each name that is being looked up
  std::optional<Udp::endpoint> keyless_service_;       // its own address, if it serves with no key to check senders by
  std::set<Udp::endpoint> own_senders_;
  MachineTime own_senders_expiry_ = MachineTime::min();
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<DatagramSocket>> open_udp_socket(Loop& loop, Authorizer* authorizer,
                                                        const DatagramOptions& options,
                                                        DatagramSocket::Receive receive) {
  auto socket = std::make_unique<UdpSocket>(loop, authorizer, std::move(receive));
  return socket->open(options).map([&]() -> std::unique_ptr<DatagramSocket> { return std::move(socket); });
}

}  // namespace framealign::io
