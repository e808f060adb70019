#include "platform/io/srt_links.h"

#include <poll.h>

#include <asio/ip/udp.hpp>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "platform/io/srt_stream.h"

namespace framealign::io {
namespace {

constexpr uint16_t kPortOffset = 1000;  // clock probes have the TCP port's own number
constexpr int kWindowPackets = 25'600;
constexpr int kBufferBytes = kWindowPackets * 1472;
constexpr int kKernelBufferBytes = 8 << 20;
constexpr int kConnectTimeoutMilliseconds = 5'000;
constexpr int kSilenceMilliseconds = 70'000;          // as long as TCP's keep-alives take
constexpr int64_t kPaceBytesPerSecond = 125'000'000;  // a lower pace is slow to take on a dead node's share
constexpr int kBacklog = 1024;
constexpr int kPollMilliseconds = 1;
constexpr Duration kAcceptInterval = 5ms;

// One thread moves the bytes of all the process's streams. libsrt adds two for each UDP socket.
class Pump {
 public:
  static Pump& get() {
    static Pump pump;
    return pump;
  }
  Pump(const Pump&) = delete;
  Pump& operator=(const Pump&) = delete;
  ~Pump() {
    thread_ = {};
    srt_cleanup();
  }

  void add(std::shared_ptr<SrtStream> stream) {
    const std::scoped_lock lock(mutex_);
    added_.push_back(std::move(stream));
  }

 private:
  Pump() {
    srt_startup();
    srt_setloglevel(LOG_CRIT);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) turn();
    });
  }

  void turn() {
    {
      const std::scoped_lock lock(mutex_);
      std::ranges::move(added_, std::back_inserter(streams_));
      added_.clear();
    }
    inputs_.clear();
    for (const auto& stream : streams_) inputs_.push_back({.fd = stream->input_handle(), .events = POLLIN});
    poll(inputs_.data(), inputs_.size(), kPollMilliseconds);
    const Duration now = raw_now();
    const bool sweeping = now >= next_sweep_;
    if (sweeping) next_sweep_ = now + kPollMilliseconds * 1ms;
    for (size_t index = 0; index < streams_.size(); ++index) {
      const bool has_input = inputs_[index].revents != 0;
      if ((has_input || sweeping) && !streams_[index]->pump(has_input, now))
        std::exchange(streams_[index], {})->close();
    }
    std::erase(streams_, nullptr);
  }

  std::mutex mutex_;
  std::vector<std::shared_ptr<SrtStream>> added_;
  std::vector<std::shared_ptr<SrtStream>> streams_;
  std::vector<pollfd> inputs_;
  Duration next_sweep_{};
  std::jthread thread_;
};

// Live mode's pacing and repair, without its timed delivery or its dropping: deadlines are decided above the link.
SRTSOCKET open_srt_socket() {
  Pump::get();
  const SRTSOCKET handle = srt_create_socket();
  const auto set = [handle](SRT_SOCKOPT name, auto value) { srt_setsockflag(handle, name, &value, sizeof value); };
  set(SRTO_TSBPDMODE, false);
  set(SRTO_TLPKTDROP, false);
  set(SRTO_RCVSYN, false);
  set(SRTO_SNDSYN, false);
  set(SRTO_PAYLOADSIZE, SRT_LIVE_MAX_PLSIZE);
  set(SRTO_FC, kWindowPackets);
  set(SRTO_SNDBUF, kBufferBytes);
  set(SRTO_RCVBUF, kBufferBytes);
  set(SRTO_UDP_SNDBUF, kKernelBufferBytes);
  set(SRTO_UDP_RCVBUF, kKernelBufferBytes);
  set(SRTO_CONNTIMEO, kConnectTimeoutMilliseconds);
  set(SRTO_PEERIDLETIMEO, kSilenceMilliseconds);
  set(SRTO_RETRANSMITALGO, 0);  // at every request, and not once a round trip
  set(SRTO_MAXBW, kPaceBytesPerSecond);
  return handle;
}

asio::ip::udp::endpoint srt_endpoint(const Endpoint& tcp) {
  asio::ip::udp::endpoint udp;
  std::memcpy(udp.data(), tcp.data(), std::min(tcp.size(), udp.capacity()));
  udp.port(static_cast<uint16_t>(udp.port() + kPortOffset));
  return udp;
}

std::string text_of(const asio::ip::udp::endpoint& endpoint) {
  return Address{endpoint.address().to_string(), endpoint.port()}.text();
}

// Takes `remote`, whatever happens.
Result<Channel> channel_over(Loop& loop, SRTSOCKET remote, std::string peer_address) {
  std::array<int, 2> ends{-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
  Descriptor pumped(ends[1]);
  Result<Socket> socket = adopt_socket(loop, Socket::protocol_type(AF_UNIX, 0), ends[0]);
  if (!socket) {
    srt_close(remote);
    return tl::unexpected(socket.error());
  }
  for (const int end : ends) set_option(end, SOL_SOCKET, SO_SNDBUF, kKernelBufferBytes);
  auto stream = std::make_shared<SrtStream>(remote, std::move(pumped));
  Pump::get().add(stream);
  Channel channel = Channel::plain(std::move(*socket), std::move(peer_address));
  channel.carrier_facts = [stream] { return stream->facts(raw_now()); };
  return channel;
}

class SrtListener final : public Listener {
 public:
  SrtListener(Loop& loop, std::function<void(Channel)> accept)
      : loop_(loop), accept_(std::move(accept)), timer_(loop.make_timer([this] { accept_waiting(); })) {}
  SrtListener(const SrtListener&) = delete;
  SrtListener& operator=(const SrtListener&) = delete;
  ~SrtListener() override { srt_close(handle_); }

  Result<> open(const asio::ip::udp::endpoint& at) {
    const int only_ipv6 = 0;
    srt_setsockflag(handle_, SRTO_IPV6ONLY, &only_ipv6, sizeof only_ipv6);
    if (srt_bind(handle_, at.data(), static_cast<int>(at.size())) != 0 || srt_listen(handle_, kBacklog) != 0) {
      return failure("cannot listen for SRT on {}: {}", text_of(at), srt_getlasterror_str());
    }
    timer_->set(loop_.now());
    return {};
  }

 private:
  void accept_waiting() {
    timer_->set(loop_.now() + kAcceptInterval);
    while (true) {
      asio::ip::udp::endpoint peer;
      auto size = static_cast<int>(peer.capacity());
      const SRTSOCKET remote = srt_accept(handle_, peer.data(), &size);
      if (remote == SRT_INVALID_SOCK) return;
      if (Result<Channel> channel = channel_over(loop_, remote, text_of(peer))) accept_(std::move(*channel));
    }
  }

  Loop& loop_;
  std::function<void(Channel)> accept_;
  std::unique_ptr<Timer> timer_;
  SRTSOCKET handle_ = open_srt_socket();
};

}  // namespace

bool links_use_srt() {
  const char* const chosen = std::getenv("FRAMEALIGN_TRANSPORT");  // NOLINT(concurrency-mt-unsafe)
  return chosen != nullptr && std::string_view(chosen) == "srt";
}

Result<Channel> dial_srt(Loop& loop, const Endpoint& to) {
  const asio::ip::udp::endpoint peer = srt_endpoint(to);
  const SRTSOCKET remote = open_srt_socket();
  if (srt_connect(remote, peer.data(), static_cast<int>(peer.size())) == SRT_ERROR) {
    const std::string reason = srt_getlasterror_str();
    srt_close(remote);
    return tl::unexpected(reason);
  }
  return channel_over(loop, remote, text_of(peer));
}

Result<std::unique_ptr<Listener>> listen_srt(Loop& loop, const Endpoint& at, std::function<void(Channel)> accept) {
  auto listener = std::make_unique<SrtListener>(loop, std::move(accept));
  return listener->open(srt_endpoint(at)).map([&]() -> std::unique_ptr<Listener> { return std::move(listener); });
}

}  // namespace framealign::io
