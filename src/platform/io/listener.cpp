#include "platform/io/listener.h"

#include <sys/stat.h>

#include <asio/basic_socket_acceptor.hpp>
#include <cstring>
#include <map>

#include "platform/io/handshake.h"
#include "platform/io/local_user.h"
#include "platform/io/occasional_warning.h"
#include "platform/io/process_identity.h"
#include "platform/io/process_tuning.h"

namespace framealign::io {
namespace {

using Acceptor = asio::basic_socket_acceptor<asio::generic::stream_protocol>;

constexpr int kAcceptsPerTurn = 32;
constexpr Duration kPauseWithoutDescriptors = 20ms;
// One more pushes out the oldest. A real handshake takes milliseconds, so strangers cannot wait it out of its place.
constexpr size_t kMaxHandshakes = 2048;
constexpr mode_t kOwnerAndGroup = 0660;

std::string text_of(const Endpoint& endpoint) {
  asio::ip::tcp::endpoint ip;
  std::memcpy(ip.data(), endpoint.data(), std::min(endpoint.size(), ip.capacity()));
  return Address{ip.address().to_string(), ip.port()}.text();
}

// A socket file that refuses connections was left by a process that died.
void remove_if_stale(Loop& loop, const std::string& path, const Endpoint& endpoint) {
  asio::error_code error;
  if (!std::filesystem::is_socket(path, error)) return;
  Socket probe(loop.context());
  if (probe.open(endpoint.protocol(), error) || probe.native_non_blocking(true, error)) return;
  const auto size = static_cast<socklen_t>(endpoint.size());
  if (connect(probe.native_handle(), endpoint.data(), size) != 0 && errno == ECONNREFUSED) unlink(path.c_str());
}

class SocketListener final : public Listener {
 public:
  SocketListener(ConnectionTable& board, Address at, Accept accept)
      : board_(board),
        loop_(board.loop()),
        at_(std::move(at)),
        accept_(std::move(accept)),
        acceptor_(loop_.context()),
        pause_(loop_.make_timer([this] { wait(); })) {}
  SocketListener(const SocketListener&) = delete;
  SocketListener& operator=(const SocketListener&) = delete;

  ~SocketListener() override {
    if (owns_file_) unlink(at_.host.c_str());
  }

  Result<> open(const Endpoint& endpoint) {
    asio::error_code error;
    const auto failed = [&] { return failure("cannot listen on {}: {}", at_.text(), error.message()); };
    if (at_.is_local_socket()) remove_if_stale(loop_, at_.host, endpoint);
    if (acceptor_.open(endpoint.protocol(), error) || acceptor_.set_option(Acceptor::reuse_address(true), error) ||
        acceptor_.non_blocking(true, error) || acceptor_.bind(endpoint, error)) {
      return failed();
    }
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    prepare_stream(acceptor_.native_handle());
    owns_file_ = at_.is_local_socket();
    if (owns_file_) std::filesystem::permissions(at_.host, std::filesystem::perms{kOwnerAndGroup}, error);
    if (error || acceptor_.listen(Acceptor::max_listen_connections, error)) return failed();
    wait();
    return {};
  }

 private:
  void wait() {
    loop_.when_readable(acceptor_, lifetime_, [this] { accept_some(); });
  }

  void accept_some() {
    const auto alive = lifetime_.token();
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      // Asio's accept() would block the loop after a connection that was aborted.
      Endpoint peer;
      auto size = static_cast<socklen_t>(peer.capacity());
      const int handle = accept4(acceptor_.native_handle(), peer.data(), &size, SOCK_CLOEXEC);
      if (handle < 0 && errno == EAGAIN) break;
      if (handle < 0 && !is_out_of_resources(errno)) continue;
      Result<Socket> socket = adopt_socket(loop_, peer.protocol(), handle);
      if (!socket) {
        back_off(socket.error());
        return;
      }
      peer.resize(size);
      tune_stream(*socket, at_.is_local_socket());
      // A local peer has no address of its own, so its process tells it from the others.
      std::string from = at_.is_local_socket()
                             ? fmt::format("{}#{}", at_.text(), process_id_of_peer(socket->native_handle()))
                             : text_of(peer);
      greet(Channel::plain(std::move(*socket), std::move(from)));
      if (alive.expired()) return;
    }
    wait();
  }

  // Unproven peers give up their descriptors first.
  void back_off(const std::string& error) {
    loop_.count("accept_failed");
    shortage_.log(loop_, fmt::format("cannot accept connections on {}: {}. The process may have {} files open; raise "
                                     "that with `ulimit -n`, or LimitNOFILE under systemd",
                                     at_.text(), error, sysconf(_SC_OPEN_MAX)));
    for (int count = 0; count < kAcceptsPerTurn && !handshakes_.empty(); ++count) push_out_oldest_handshake();
    pause_->set(loop_.now() + kPauseWithoutDescriptors);
  }

  void push_out_oldest_handshake() {
    loop_.count("handshake_pushed_out");
    handshakes_.erase(handshakes_.begin());
  }

  void greet(Channel channel) {
    if (at_.is_local_socket() || (board_.tls() == nullptr && is_from_own_user(channel.socket.native_handle()))) {
      board_.admit(std::move(channel), accept_);
    } else if (board_.tls() == nullptr) {
      board_.refuse(std::move(channel),
                    "without keys, a node serves only its own user; make keys with `framealign init`");
    } else {
      shake_hands(std::move(channel));
    }
  }

  void shake_hands(Channel channel) {
    if (handshakes_.size() >= kMaxHandshakes) push_out_oldest_handshake();
    const uint64_t number = ++handshakes_started_;
    auto done = [this, number, peer = channel.peer_address](Result<Channel> proven) {
      handshakes_.erase(number);
      if (proven) {
        board_.admit(std::move(*proven), accept_);
      } else {
        loop_.count("handshake_failed");
        const std::string text = fmt::format("turned away {}: {}", peer, proven.error());
        // Such a program cannot say so itself.
        proven.error() == kNoCredential ? old_peer_.log(loop_, text) : loop_.log(Severity::debug, text);
      }
    };
    handshakes_[number] =
        std::make_unique<Handshake>(loop_, *board_.tls(), Side::accepting, std::move(channel), std::move(done));
  }

  ConnectionTable& board_;
  Loop& loop_;
  OccasionalWarning old_peer_;
  Address at_;
  Accept accept_;
  Acceptor acceptor_;
  bool owns_file_ = false;
  std::unique_ptr<Timer> pause_;
  OccasionalWarning shortage_;
  std::map<uint64_t, std::unique_ptr<Handshake>> handshakes_;  // oldest first
  uint64_t handshakes_started_ = 0;
  Lifetime lifetime_;
};

Result<Endpoint> endpoint_for(ConnectionTable& board, const Address& at) {
  if (at.is_local_socket()) return local_endpoint(at.host);
  return address_to_bind(at, board.tls() != nullptr).map([&](const asio::ip::address& address) {
    return Endpoint(asio::ip::tcp::endpoint(address, at.port));
  });
}

}  // namespace

Result<std::unique_ptr<Listener>> open_listener(ConnectionTable& board, const Address& at, Listener::Accept accept) {
  raise_open_file_limit();
  if (board.tls() == nullptr && !at.is_local_socket() && !can_tell_local_users()) {
    return failure(
        "listening at {} needs keys, since the kernel does not say which user connects; make them with `framealign "
        "init`",
        at.text());
  }
  auto listener = std::make_unique<SocketListener>(board, at, std::move(accept));
  return endpoint_for(board, at)
      .and_then([&](const Endpoint& endpoint) { return listener->open(endpoint); })
      .map([&]() -> std::unique_ptr<Listener> { return std::move(listener); });
}

}  // namespace framealign::io
