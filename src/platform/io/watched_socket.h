#pragma once

#include <optional>

#include "platform/io/sockets.h"

namespace framealign::io {

// A connected socket that can leave Asio's hands for a time. While Asio has it, each packet wakes the loop.
class WatchedSocket {
 public:
  explicit WatchedSocket(asio::io_context& context) : socket_(context) {}
  WatchedSocket(const WatchedSocket&) = delete;
  WatchedSocket& operator=(const WatchedSocket&) = delete;
  ~WatchedSocket() { close(); }

  void adopt(Socket socket) { socket_ = std::move(socket); }
  int handle() { return unwatched_.value_or(socket_.native_handle()); }

  // Calls `ready` once the socket is, or has closed.
  template <class Ready>
  void when(Socket::wait_type wanted, Ready ready) {
    watch();
    socket_.async_wait(wanted, [ready = std::move(ready)](asio::error_code /*closed*/) { ready(); });
  }
  void stop_watching();  // until the next when(); none may be waiting

  void discard_unsent();  // when it closes
  void close();

 private:
  void watch();

  Socket socket_;
  std::optional<int> unwatched_;
};

}  // namespace framealign::io
