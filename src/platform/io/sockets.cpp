#include "platform/io/sockets.h"

#include <netinet/tcp.h>
#include <sys/un.h>

#include <algorithm>
#include <asio/local/stream_protocol.hpp>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

constexpr int kLocalSendBufferBytes = 4 << 20;
constexpr int kFirstReceiveWindowBytes = 1 << 20;
constexpr int kKeepAliveIdleSeconds = 10;
constexpr int kKeepAliveGapSeconds = 5;
constexpr int kKeepAliveProbes = 12;
constexpr std::string_view kCongestionControl = "cubic";
// Linux 6.15's TCP_RTO_MIN_US and TCP_DELACK_MAX_US, which older headers lack and older kernels refuse.
constexpr int kLeastRetransmitOption = 45;
constexpr int kLongestAckDelayOption = 46;
constexpr int kLeastRetransmitMicroseconds = 24'000;
constexpr int kLongestAckDelayMicroseconds = 8'000;

}  // namespace

Channel Channel::plain(Socket socket, std::string peer_address) {
  auto transport = std::make_unique<PlainTransport>(socket.native_handle());
  return {std::move(socket), std::move(peer_address), std::move(transport)};
}

Result<Socket> adopt_socket(Loop& loop, const Socket::protocol_type& protocol, int handle) {
  if (handle < 0) return tl::unexpected(errno_text());
  Socket socket(loop.context());
  if (asio::error_code error; socket.assign(protocol, handle, error)) {
    close(handle);
    return tl::unexpected(error.message());
  }
  return socket;
}

// Where BBR is the default, it paces a link by the rate that it last carried, and is slow to take on a dead node's
// share. A link that has begun with BBR stays paced whatever replaces it. Only root may ask for an algorithm that the
// system does not list as allowed.
void choose_congestion_control(int socket) {
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
}

void tune_stream(Socket& socket, bool local) {
  const int handle = socket.native_handle();
  if (local) {
    set_option(handle, SOL_SOCKET, SO_SNDBUF, kLocalSendBufferBytes);
    return;
  }
  set_option(handle, IPPROTO_TCP, TCP_NODELAY, 1);
  // SO_RCVBUF would be cut to the system's small limit, and would end autotuning. Raising the low-water mark for a
  // moment makes room for a burst of keyframes without either.
  set_option(handle, SOL_SOCKET, SO_RCVLOWAT, kFirstReceiveWindowBytes);
  set_option(handle, SOL_SOCKET, SO_RCVLOWAT, 1);
  set_option(handle, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(handle, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_option(handle, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveGapSeconds);
  set_option(handle, IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbes);
  // A burst's last packet, if lost, would otherwise be sent again only after 200 ms.
  set_option(handle, IPPROTO_TCP, kLeastRetransmitOption, kLeastRetransmitMicroseconds);
  set_option(handle, IPPROTO_TCP, kLongestAckDelayOption, kLongestAckDelayMicroseconds);
  // Most links have only a few packets in flight, and doubling the wait after each loss would soon outlast the lead.
  set_option(handle, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

Result<Endpoint> local_endpoint(const std::string& path) {
  constexpr size_t kMaxPathBytes = sizeof(sockaddr_un::sun_path) - 1;
  if (path.empty() || path.size() > kMaxPathBytes) {
    return failure("a local socket's path needs 1 to {} bytes, unlike \"{}\"", kMaxPathBytes, path);
  }
  return Endpoint(asio::local::stream_protocol::endpoint(path));
}

Result<asio::ip::address> address_to_bind(const Address& at, bool has_keys) {
  const auto addresses = resolve_now(at.host);
  if (!addresses) return tl::unexpected(addresses.error());
  if (!has_keys && at.port != 0 && !addresses->front().is_loopback()) {
    return failure(
        "other machines could reach {}, so it needs keys: make them with `framealign init`, and name this node's key "
        "file in its settings",
        at.text());
  }
  return addresses->front();
}

}  // namespace framealign::io
