#include "platform/io/udp_socket.h"

#include <array>
#include <asio/ip/udp.hpp>
#include <map>
#include <set>

#include "base/core/limits.h"
#include "platform/io/datagram_gate.h"
#include "platform/io/local_user.h"
#include "platform/io/stamp_reader.h"

namespace framealign::io {
namespace {

using Udp = asio::ip::udp;

constexpr int kDatagramsPerTurn = 256;
constexpr int kReceiveBufferBytes = 2 << 20;
constexpr Duration kSenderLifetime = 2s;
constexpr size_t kAddressControlBytes = CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(in6_pktinfo));

// The address of this machine that a datagram was sent to. Other protocols' clients ignore a reply from any other.
class AskedAddress {
 public:
  static void ask_for(int socket) {
    set_option(socket, IPPROTO_IP, IP_PKTINFO, 1);
    set_option(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  }

  AskedAddress() = default;
  explicit AskedAddress(msghdr& received) {
    if (const auto v4 = attachment_of<in_pktinfo>(received, IPPROTO_IP, IP_PKTINFO)) {
      attach(IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = v4->ipi_spec_dst});
    } else if (const auto v6 = attachment_of<in6_pktinfo>(received, IPPROTO_IPV6, IPV6_PKTINFO)) {
      if (!IN6_IS_ADDR_MULTICAST(&v6->ipi6_addr))
        attach(IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = v6->ipi6_addr});
    }
  }

  void make_source_of(msghdr& reply) const {
    reply.msg_control = bytes_ > 0 ? const_cast<std::byte*>(control_.data()) : nullptr;
    reply.msg_controllen = bytes_;
  }

 private:
  template <class T>
  void attach(int level, int type, const T& value) {
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(control_.data(), &header, sizeof header);
    std::memcpy(control_.data() + CMSG_LEN(0), &value, sizeof value);
    bytes_ = CMSG_SPACE(sizeof value);
  }

  alignas(cmsghdr) std::array<std::byte, kAddressControlBytes> control_{};
  size_t bytes_ = 0;
};

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(Loop& loop, Authorizer* authorizer, LaneTable& lanes, Receive receive)
      : loop_(loop), lanes_(lanes), receive_(std::make_shared<Receive>(std::move(receive))), socket_(loop.context()) {
    if (authorizer != nullptr)
      gate_.emplace(loop, *authorizer, std::bind_front(&UdpSocket::transmit, this, AskedAddress()));
  }

  Result<> open(const DatagramOptions& options) {
    asio::error_code error;
    Udp::endpoint local(Udp::v6(), options.bind.port);
    if (!options.bind.host.empty() || options.bind.port != 0) {
      const auto address = address_to_bind(options.bind, gate_ || options.is_public);
      if (!address) return tl::unexpected(address.error());
      local.address(*address);
    } else if (Udp::socket(loop_.context()).open(Udp::v6(), error)) {
      local.address(asio::ip::address_v4::any());  // IPv6 is turned off here
    }
    if (!socket_.open(local.protocol(), error)) {
      tune(options.dscp);
      if (options.is_public) AskedAddress::ask_for(socket_.native_handle());
      error = socket_.bind(local, error);
    }
    if (error)
      return failure("cannot open a UDP socket on {}:{}: {}", options.bind.host, local.port(), error.message());
    // Lanes have sockets of their own at this port. Allowing that only now still keeps a second node from starting.
    if (options.bind.port != 0 && !options.is_public) set_option(socket_.native_handle(), SOL_SOCKET, SO_REUSEPORT, 1);
    if (!gate_ && !options.is_public && options.bind.port != 0) keyless_service_ = local;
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
    StampReader::ask_for_stamps(handle);
    set_option(handle, IPPROTO_IP, IP_TOS, dscp << 2);
    set_option(handle, IPPROTO_IPV6, IPV6_TCLASS, dscp << 2);
  }

  void send_to(const Udp::endpoint& to, ByteView bytes) {
    gate_ ? gate_->send(to, bytes) : transmit({}, to, bytes, {});
  }

  void transmit(const AskedAddress& source, Udp::endpoint to, ByteView bytes, ByteView trailer) {
    std::array<iovec, 2> slots{{{const_cast<std::byte*>(bytes.data()), bytes.size()},
                                {const_cast<std::byte*>(trailer.data()), trailer.size()}}};
    msghdr message{.msg_name = to.data(),
                   .msg_namelen = static_cast<socklen_t>(to.size()),
                   .msg_iov = slots.data(),
                   .msg_iovlen = slots.size()};
    source.make_source_of(message);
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
    std::array<std::byte, LaneTable::kLargestPacket> buffer;  // NOLINT(*-member-init)
    alignas(cmsghdr) std::array<std::byte, StampReader::kControlBytes + kAddressControlBytes> control{};
    Udp::endpoint from;
    iovec slot{buffer.data(), buffer.size()};
    msghdr message{from.data(), static_cast<socklen_t>(from.capacity()), &slot, 1, control.data(), control.size()};
    const Duration offset_before = StampReader::offset();
    const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
    if (size < 0) {
      stamps_.note_socket_empty(offset_before);
      return false;
    }
    const ByteView bytes(buffer.data(), static_cast<size_t>(size));
    const MachineTime received = loop_.machine_time(stamps_.raw_time_of(message));
    if (lanes_.take_stray(bytes, from, received)) return true;
    if (bytes.size() > kMaxDatagramBytes + (gate_ ? DatagramGate::kMostAddedBytes : 0) ||
        (keyless_service_ && !is_own_users(from))) {
      loop_.count("datagram_refused");
    } else {
      deliver(bytes, from, AskedAddress(message), received);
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

  void deliver(ByteView bytes, const Udp::endpoint& from, const AskedAddress& asked, MachineTime received) {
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
      gate_&& opened ? gate_->reply(from, opened->sender, answer) : transmit(asked, from, answer, {});
    });
    const auto receive = receive_;  // it may destroy this socket
    (*receive)(Datagram{bytes, received, sender, reply});
  }

  Loop& loop_;
  LaneTable& lanes_;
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

Result<std::unique_ptr<DatagramSocket>> open_udp_socket(Loop& loop, Authorizer* authorizer, LaneTable& lanes,
                                                        const DatagramOptions& options,
                                                        DatagramSocket::Receive receive) {
  auto socket = std::make_unique<UdpSocket>(loop, options.is_public ? nullptr : authorizer, lanes, std::move(receive));
  return socket->open(options).map([&]() -> std::unique_ptr<DatagramSocket> { return std::move(socket); });
}

}  // namespace framealign::io
