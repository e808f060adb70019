#include "platform/io/sockets.h"

#include <netinet/tcp.h>
#include <sys/un.h>

#include <algorithm>
#include <asio/local/stream_protocol.hpp>
#include <cstring>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

constexpr int kLocalSendBufferBytes = 4 << 20;
// A stream holds all that follows a lost packet until it is repaired: half a second of it on a far, lossy path.
constexpr int kWindowBytes = 8 << 20;
constexpr int kLeastUsefulSendBuffer = 6 << 20;  // the kernel grows one to 4 MB by itself
constexpr int kKeepAliveIdleSeconds = 10;
constexpr int kKeepAliveGapSeconds = 5;
constexpr int kKeepAliveProbes = 12;

bool use_congestion_control(int socket, std::string_view name) {
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), static_cast<socklen_t>(name.size())) == 0;
}

// Asking for a size ends the kernel's own tuning, so it is done only where the system's limit allows a larger one.
bool allows_large_send_buffers() {
  const Descriptor trial(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  set_option(trial.get(), SOL_SOCKET, SO_SNDBUF, kWindowBytes);
  int granted = 0;
  socklen_t size = sizeof granted;
  getsockopt(trial.get(), SOL_SOCKET, SO_SNDBUF, &granted, &size);
  return granted >= kLeastUsefulSendBuffer;
}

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

void prepare_stream(int socket) {
  // A link that has begun with BBR stays paced whatever replaces it, which inside one machine only costs CPU.
  use_congestion_control(socket, "cubic");
  // SO_RCVBUF would be cut to the system's small limit, and would end autotuning. Raising the low-water mark for a
  // moment makes room without either.
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, kWindowBytes);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

// Asking for the algorithm that is in use changes nothing. Reno is allowed everywhere.
void restart_congestion_control(int socket, bool with_reno) {
  if (!use_congestion_control(socket, "bbr") || !use_congestion_control(socket, "reno")) return;
  use_congestion_control(socket, "bbr");  // which also lifts the limit on slow start
  if (with_reno) use_congestion_control(socket, "reno");
}

void limit_pacing(int socket, std::optional<double> bytes_per_second) {
  const uint64_t limit = bytes_per_second ? static_cast<uint64_t>(*bytes_per_second) : UINT64_MAX;
  setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &limit, sizeof limit);
}

bool stays_in_this_machine(const Socket& socket) {
  asio::error_code ignored;
  const Endpoint here = socket.local_endpoint(ignored);
  if (here.protocol().family() == AF_UNIX) return true;
  const auto address_of = [](const Endpoint& end) {
    asio::ip::tcp::endpoint ip;
    std::memcpy(ip.data(), end.data(), std::min(end.size(), ip.capacity()));
    return ip.address();
  };
  return address_of(here).is_loopback() || address_of(here) == address_of(socket.remote_endpoint(ignored));
}

void tune_stream(Socket& socket, bool local) {
  const int handle = socket.native_handle();
  if (local) {
    set_option(handle, SOL_SOCKET, SO_SNDBUF, kLocalSendBufferBytes);
    return;
  }
  set_option(handle, IPPROTO_TCP, TCP_NODELAY, 1);
  static const bool large_send_buffers = allows_large_send_buffers();
  if (large_send_buffers) set_option(handle, SOL_SOCKET, SO_SNDBUF, kWindowBytes);
  set_option(handle, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(handle, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_option(handle, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveGapSeconds);
  set_option(handle, IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbes);
  // Most links have only a few packets in flight, and doubling the wait after each loss would soon make frames late.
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
