#include "media/common/srt_socket.h"

#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <asio/ip/udp.hpp>
#include <utility>

namespace framealign::media {
namespace {

constexpr int kWaitingCallers = 8;
constexpr Duration kPollInterval = 50ms;

struct Library {
  Library() {
    srt_setloglevel(LOG_CRIT);
    srt_startup();
  }
  ~Library() { srt_cleanup(); }
  Library(const Library&) = delete;
  Library& operator=(const Library&) = delete;
};

asio::ip::udp::endpoint address_of(const Endpoint& endpoint) {
  return {asio::ip::make_address(endpoint.address.host), endpoint.address.port};
}

bool would_wait() {
  const int error = srt_getlasterror(nullptr);
  return error == SRT_EASYNCRCV || error == SRT_EASYNCSND;
}

}  // namespace

SrtSocket::SrtSocket(SrtSocket&& other) noexcept : handle_(std::exchange(other.handle_, kNone)) {}

SrtSocket& SrtSocket::operator=(SrtSocket&& other) noexcept {
  std::swap(handle_, other.handle_);
  return *this;
}

SrtSocket::~SrtSocket() {
  if (handle_ != kNone) srt_close(handle_);
}

Result<SrtSocket> SrtSocket::create(const Endpoint::Srt& options) {
  static const Library library;
  SrtSocket socket(srt_create_socket());
  const auto set = [&](SRT_SOCKOPT option, auto value) {
    return srt_setsockflag(socket.handle_, option, &value, sizeof value) == 0;
  };
  const std::string& secret = options.passphrase;
  const bool ready =
      socket && set(SRTO_RCVSYN, false) && set(SRTO_SNDSYN, false) && set(SRTO_IPV6ONLY, 0) &&
      set(SRTO_LATENCY, static_cast<int>(options.latency / 1ms)) &&
      srt_setsockflag(socket.handle_, SRTO_PASSPHRASE, secret.data(), static_cast<int>(secret.size())) == 0;
  if (!ready) return failure("cannot make an SRT socket: {}", srt_getlasterror_str());
  return socket;
}

Result<SrtSocket> SrtSocket::listen(const Endpoint& at) {
  Result<SrtSocket> socket = create(at.srt);
  const asio::ip::udp::endpoint address = address_of(at);
  if (socket && (srt_bind(socket->handle_, address.data(), static_cast<int>(address.size())) != 0 ||
                 srt_listen(socket->handle_, kWaitingCallers) != 0)) {
    return failure("cannot listen at {}: {}", at.url(), srt_getlasterror_str());
  }
  return socket;
}

Result<SrtSocket> SrtSocket::call(const Endpoint& to, const KeepWaiting& keep_waiting) {
  Result<SrtSocket> socket = create(to.srt);
  if (!socket) return socket;
  const asio::ip::udp::endpoint address = address_of(to);
  if (srt_connect(socket->handle_, address.data(), static_cast<int>(address.size())) == SRT_ERROR) {
    return failure("cannot call {}: {}", to.url(), srt_getlasterror_str());
  }
  while (srt_getsockstate(socket->handle_) == SRTS_CONNECTING && keep_waiting()) {
    socket->await(SRT_EPOLL_OUT, kPollInterval, {});
  }
  if (srt_getsockstate(socket->handle_) == SRTS_CONNECTED) return socket;
  return failure("cannot call {}: {}", to.url(), srt_rejectreason_str(srt_getrejectreason(socket->handle_)));
}

SrtSocket SrtSocket::accept() const { return SrtSocket(srt_accept(handle_, nullptr, nullptr)); }

Duration SrtSocket::receive_latency() const {
  int milliseconds = 0;
  int size = sizeof milliseconds;
  srt_getsockflag(handle_, SRTO_RCVLATENCY, &milliseconds, &size);
  return milliseconds * 1ms;
}

Result<size_t> SrtSocket::receive(std::span<std::byte> into) const {
  const int size = srt_recvmsg(handle_, reinterpret_cast<char*>(into.data()), static_cast<int>(into.size()));
  if (size > 0) return static_cast<size_t>(size);
  if (size < 0 && would_wait()) return 0;
  return failure("the SRT connection has ended");
}

Result<> SrtSocket::send(ByteView transport_stream, const KeepWaiting& keep_waiting) const {
  for (ByteView rest = transport_stream; !rest.empty();) {
    const size_t size = std::min<size_t>(rest.size(), SRT_LIVE_DEF_PLSIZE);
    if (srt_send(handle_, reinterpret_cast<const char*>(rest.data()), static_cast<int>(size)) >= 0) {
      rest = rest.subspan(size);
    } else if (would_wait() && keep_waiting()) {
      await(SRT_EPOLL_OUT, kPollInterval, {});
    } else {
      return failure("cannot send: {}", srt_getlasterror_str());
    }
  }
  return {};
}

bool SrtSocket::await_input(Duration most, const SrtSocket& other) const { return await(SRT_EPOLL_IN, most, other); }

bool SrtSocket::await(int events, Duration most, const SrtSocket& other) const {
  const int poller = srt_epoll_create();
  events |= SRT_EPOLL_ERR;
  for (const int handle : {handle_, other.handle_}) {
    if (handle != kNone) srt_epoll_add_usock(poller, handle, &events);
  }
  std::array<SRT_EPOLL_EVENT, 2> ready{};
  srt_epoll_uwait(poller, ready.data(), ready.size(), most / 1ms);
  srt_epoll_release(poller);
  return other && std::ranges::find(ready, other.handle_, &SRT_EPOLL_EVENT::fd) != ready.end();
}

}  // namespace framealign::media
