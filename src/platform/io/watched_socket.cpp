#include "platform/io/watched_socket.h"

namespace framealign::io {

void WatchedSocket::stop_watching() {
  if (socket_.is_open()) unwatched_ = socket_.release();
}

// If the system has no room to watch it, the link ends as if the peer had left.
void WatchedSocket::watch() {
  if (!unwatched_) return;
  asio::error_code error;
  if (socket_.assign(asio::ip::tcp::v6(), *unwatched_, error)) {
    shutdown(*unwatched_, SHUT_RDWR);
  } else {
    unwatched_.reset();
  }
}

void WatchedSocket::discard_unsent() {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(handle(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void WatchedSocket::close() {
  if (const auto handle = std::exchange(unwatched_, {})) ::close(*handle);
  asio::error_code ignored;
  ignored = socket_.close(ignored);
}

}  // namespace framealign::io
