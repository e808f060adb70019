#include "media/common/srt_socket.h"

#include <srt/access_control.h>
#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <asio/ip/v6_only.hpp>
#include <thread>
#include <utility>

namespace framealign::media {
namespace {

constexpr int kWaitingCallers = 8;
constexpr int kWaitingReaders = 256;
constexpr int kLongestStreamId = 512;
constexpr int kReaderInputMessages = 44;    // nothing reads what a reader sends
constexpr int kBufferBytesAMessage = 1472;  // as libsrt counts them, however short the messages are
// Packets in an interface's queue count against their socket, so one reader's must not fill it for the others.
constexpr int kSharedSendBytes = 8 << 20;
// The older handshake ends before any keys are shown, so libsrt would admit a peer that has none.
constexpr int kFirstVersionWithKeysInHandshake = SRT_MAKE_VERSION_VALUE(1, 3, 0);
// SRTO_CRYPTOMODE, which only some builds of libsrt 1.5.2 and later have. Their listeners take what a caller asks for.
constexpr int kCipherOption = 62;
constexpr int kAesGcm = 2;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kTimeToRead = 500ms;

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

bool set_passphrase(int handle, const std::string& secret) {
  return srt_setsockflag(handle, SRTO_PASSPHRASE, secret.data(), static_cast<int>(secret.size())) == 0;
}

int ask_admit(void* admit, SRTSOCKET caller, int /*version*/, const sockaddr* /*from*/, const char* stream_id) {
  const auto passphrase = (*static_cast<const SrtSocket::Admit*>(admit))(stream_id != nullptr ? stream_id : "");
  if (passphrase && set_passphrase(caller, *passphrase)) return 0;
  srt_setrejectreason(caller, SRT_REJX_FORBIDDEN);
  return -1;
}

// Sockets that share one port. The first lets others share its port only once it has it, so that a port in use is still
// an error.
Result<std::vector<Descriptor>> open_port(const Endpoint& at, size_t count) try {
  using SharePort = asio::detail::socket_option::boolean<SOL_SOCKET, SO_REUSEPORT>;
  const asio::ip::udp::endpoint address = address_of(at);
  asio::io_context context;
  std::vector<Descriptor> sockets;
  while (sockets.size() < count) {
    asio::ip::udp::socket socket(context, address.protocol());
    if (address.address().is_v6()) socket.set_option(asio::ip::v6_only(false));
    socket.set_option(SharePort(!sockets.empty()));
    socket.bind(address);
    socket.set_option(SharePort(count > 1));
    sockets.emplace_back(socket.release());
  }
  return sockets;
} catch (const std::system_error& error) {
  return failure("cannot listen at {}: {}", at.url(), error.code().message());
}

Result<Descriptor> port_to_call_from(const Endpoint& to) try {
  asio::io_context context;
  asio::ip::udp::socket socket(context, asio::ip::udp::endpoint(address_of(to).protocol(), 0));
  return Descriptor(socket.release());
} catch (const std::system_error& error) {
  return failure("cannot call {}: {}", to.url(), error.code().message());
}

}  // namespace

template <class T>
bool SrtSocket::set(int option, T value) const {
  return srt_setsockflag(handle_, static_cast<SRT_SOCKOPT>(option), &value, sizeof value) == 0;
}

int SrtSocket::get(int option) const {
  int value = 0;
  int size = sizeof value;
  srt_getsockflag(handle_, static_cast<SRT_SOCKOPT>(option), &value, &size);
  return value;
}

SrtSocket::SrtSocket(SrtSocket&& other) noexcept : handle_(std::exchange(other.handle_, kNone)) {}

SrtSocket& SrtSocket::operator=(SrtSocket&& other) noexcept {
  std::swap(handle_, other.handle_);
  return *this;
}

SrtSocket::~SrtSocket() {
  if (handle_ != kNone) srt_close(handle_);
}

Result<SrtSocket> SrtSocket::create(const Endpoint::Srt& options, int messages_held) {
  static const Library library;
  SrtSocket socket(srt_create_socket());
  const bool ready = socket && socket.set(SRTO_RCVSYN, false) && socket.set(SRTO_SNDSYN, false) &&
                     socket.set(SRTO_IPV6ONLY, 0) &&
                     socket.set(SRTO_LATENCY, static_cast<int>(options.latency / 1ms)) &&
                     socket.set(SRTO_FC, std::max(messages_held, socket.get(SRTO_FC))) &&  // it caps the buffer
                     socket.set(SRTO_RCVBUF, messages_held * kBufferBytesAMessage) &&
                     set_passphrase(socket.handle_, options.passphrase);
  if (!ready) return failure("cannot make an SRT socket: {}", srt_getlasterror_str());
  return socket;
}

Result<> SrtSocket::bind(const Descriptor& port, SrtSide side, bool needs_passphrase) const {
  if (needs_passphrase) {
    if (auto filtered = admit_only_encrypted_srt(port, side); !filtered) return filtered;
  }
  const bool is_strict = !needs_passphrase || set(SRTO_MINVERSION, kFirstVersionWithKeysInHandshake);
  if (is_strict && srt_bind_acquire(handle_, dup(port.get())) == 0) return {};
  return failure("cannot give SRT its port: {}", srt_getlasterror_str());
}

Result<SrtSocket> SrtSocket::listen(const Endpoint& at, int messages_held) {
  const Result<std::vector<Descriptor>> port = open_port(at, 1);
  if (!port) return tl::unexpected(port.error());
  Result<SrtSocket> socket = create(at.srt, messages_held);
  if (!socket) return socket;
  if (auto bound = socket->bind(port->front(), SrtSide::listener, !at.srt.passphrase.empty()); !bound)
    return tl::unexpected(bound.error());
  if (srt_listen(socket->handle_, kWaitingCallers) == 0) return socket;
  return failure("cannot listen at {}: {}", at.url(), srt_getlasterror_str());
}

Result<std::vector<SrtSocket>> SrtSocket::listen_for_readers(const Endpoint& at, size_t count, const Admit& admit) {
  const Result<std::vector<Descriptor>> ports = open_port(at, count);
  if (!ports) return tl::unexpected(ports.error());
  std::vector<SrtSocket> listeners;
  for (const Descriptor& port : *ports) {
    Result<SrtSocket> socket = create(at.srt, kReaderInputMessages);
    if (!socket) return tl::unexpected(socket.error());
    socket->set(SRTO_UDP_SNDBUF, kSharedSendBytes);
    if (auto bound = socket->bind(port, SrtSide::listener, true); !bound) return tl::unexpected(bound.error());
    const bool listens = srt_listen_callback(socket->handle_, ask_admit, const_cast<Admit*>(&admit)) == 0 &&
                         srt_listen(socket->handle_, kWaitingReaders) == 0;
    if (!listens) return failure("cannot listen at {}: {}", at.url(), srt_getlasterror_str());
    listeners.push_back(std::move(*socket));
  }
  return listeners;
}

int64_t SrtSocket::now() { return srt_time_now(); }

Result<SrtSocket> SrtSocket::call(const Endpoint& to, const KeepWaiting& keep_waiting, int messages_held) {
  Result<SrtSocket> socket = create(to.srt, messages_held);
  if (socket && !to.srt.passphrase.empty() && socket->set(kCipherOption, kAesGcm)) {
    const Result<> connected = socket->connect(to, keep_waiting);
    if (connected) return socket;
    if (!keep_waiting() || srt_getrejectreason(socket->handle_) == SRT_REJ_TIMEOUT)
      return tl::unexpected(connected.error());
    socket = create(to.srt, messages_held);
  }
  if (!socket) return socket;
  return socket->connect(to, keep_waiting).map([&] { return std::move(*socket); });
}

Result<> SrtSocket::connect(const Endpoint& to, const KeepWaiting& keep_waiting) const {
  Result<> bound = port_to_call_from(to).and_then(
      [&](const Descriptor& port) { return bind(port, SrtSide::caller, !to.srt.passphrase.empty()); });
  if (!bound) return bound;
  const asio::ip::udp::endpoint address = address_of(to);
  if (srt_connect(handle_, address.data(), static_cast<int>(address.size())) == SRT_ERROR) {
    return failure("cannot call {}: {}", to.url(), srt_getlasterror_str());
  }
  while (srt_getsockstate(handle_) == SRTS_CONNECTING && keep_waiting()) await(SRT_EPOLL_OUT, kPollInterval);
  if (connected()) return {};
  return failure("cannot call {}: {}", to.url(), srt_rejectreason_str(srt_getrejectreason(handle_)));
}

SrtSocket SrtSocket::accept() const { return SrtSocket(srt_accept(handle_, nullptr, nullptr)); }

Duration SrtSocket::receive_latency() const { return get(SRTO_RCVLATENCY) * 1ms; }

size_t SrtSocket::messages_buffered() const { return static_cast<size_t>(std::max(get(SRTO_RCVDATA), 0)); }

Duration SrtSocket::round_trip() const {
  SRT_TRACEBSTATS figures{};
  srt_bstats(handle_, &figures, 0);
  return from_ms(figures.msRTT);
}

int64_t SrtSocket::packets_missed() const {
  SRT_TRACEBSTATS figures{};
  srt_bstats(handle_, &figures, 0);
  return figures.pktRcvLossTotal;
}

bool SrtSocket::connected() const { return srt_getsockstate(handle_) == SRTS_CONNECTED; }

bool SrtSocket::encrypted() const { return get(SRTO_SNDKMSTATE) == SRT_KM_S_SECURED; }

bool SrtSocket::is_authenticated() const { return encrypted() && get(kCipherOption) == kAesGcm; }

void SrtSocket::await_delivery(const KeepWaiting& keep_waiting) const {
  while (connected() && get(SRTO_SNDDATA) > 0 && keep_waiting()) std::this_thread::sleep_for(kPollInterval);
  std::this_thread::sleep_for(get(SRTO_PEERLATENCY) * 1ms + kTimeToRead);
}

std::string SrtSocket::stream_id() const {
  std::array<char, kLongestStreamId + 1> text{};
  int size = text.size();
  return srt_getsockflag(handle_, SRTO_STREAMID, text.data(), &size) == 0 ? text.data() : "";
}

std::string SrtSocket::peer() const {
  asio::ip::udp::endpoint address;
  int size = static_cast<int>(address.capacity());
  srt_getpeername(handle_, address.data(), &size);
  return Address{address.address().to_string(), address.port()}.text();
}

Result<SrtSocket::Received> SrtSocket::receive(std::span<std::byte> into) const {
  SRT_MSGCTRL control = srt_msgctrl_default;
  const int size = srt_recvmsg2(handle_, reinterpret_cast<char*>(into.data()), static_cast<int>(into.size()), &control);
  // A sender may have turned timed delivery off.
  const int64_t waited_us = control.srctime == 0 ? 0 : std::max<int64_t>(now() - control.srctime, 0);
  if (size > 0) return Received{static_cast<size_t>(size), waited_us * 1us, control.pktseq};
  if (size < 0 && would_wait()) return Received{};
  return failure("the SRT connection has ended");
}

Result<> SrtSocket::send(ByteView transport_stream, const KeepWaiting& keep_waiting) const {
  for (ByteView rest = transport_stream;; await(SRT_EPOLL_OUT, kPollInterval)) {
    const Result<size_t> sent = send_some(rest);
    if (!sent) return tl::unexpected(sent.error());
    rest = rest.subspan(*sent);
    if (rest.empty()) return {};
    if (!keep_waiting()) return failure("cannot send: there is no room");
  }
}

Result<size_t> SrtSocket::send_some(ByteView transport_stream, int64_t sent_at) const {
  size_t sent = 0;
  while (sent < transport_stream.size()) {
    const size_t size = std::min<size_t>(transport_stream.size() - sent, SRT_LIVE_DEF_PLSIZE);
    const char* data = reinterpret_cast<const char*>(transport_stream.data()) + sent;
    SRT_MSGCTRL control = srt_msgctrl_default;
    control.srctime = sent_at;
    if (srt_sendmsg2(handle_, data, static_cast<int>(size), &control) < 0) {
      if (would_wait()) break;
      return failure("cannot send: {}", srt_getlasterror_str());
    }
    sent += size;
  }
  return sent;
}

void SrtSocket::await_input(Duration most) const { await(SRT_EPOLL_IN, most); }

// libsrt 1.5.1 does not report a caller that was waiting before this call, so accept() must be tried anyway.
void SrtSocket::await(int events, Duration most) const {
  const int poller = srt_epoll_create();
  events |= SRT_EPOLL_ERR;
  srt_epoll_add_usock(poller, handle_, &events);
  SRT_EPOLL_EVENT ready{};
  srt_epoll_uwait(poller, &ready, 1, most / 1ms);
  srt_epoll_release(poller);
}

}  // namespace framealign::media
