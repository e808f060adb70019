#include "apps/web/web_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/core/result.h"
#include "base/core/time.h"

namespace framealign {
namespace {

constexpr Duration kReadWithin = 1s;
constexpr Duration kWriteWithin = 5s;
constexpr int kMostUnsentBytes = 128 << 10;

}  // namespace

WebStream::WebStream(Descriptor socket, SSL_CTX* tls, const std::atomic<bool>& stopping)
    : socket_(std::move(socket)), stopping_(stopping), ssl_(nullptr, SSL_free) {
  uint8_t first = 0;
  if (tls == nullptr || !wait_for(POLLIN, start_ + kReadWithin) || recv(socket_.get(), &first, 1, MSG_PEEK) != 1 ||
      first != SSL3_RT_HANDSHAKE)
    return;
  ssl_.reset(SSL_new(tls));
  invariant(ssl_ != nullptr && SSL_set_fd(ssl_.get(), socket_.get()) == 1);
  SSL_set_accept_state(ssl_.get());
}

WebStream::~WebStream() {
  if (ssl_ && SSL_is_init_finished(ssl_.get()) == 1) SSL_shutdown(ssl_.get());
}

bool WebStream::wait_for(short event, SteadyTime deadline) const {
  constexpr int kSliceMs = 100;
  pollfd watched{socket_.get(), event, 0};
  while (!stopping_ && std::chrono::steady_clock::now() < deadline) {
    if (poll(&watched, 1, kSliceMs) > 0) return true;
  }
  return false;
}

// Reading and writing can each need the other, and must then be repeated with the same arguments.
template <class Call>
ssize_t WebStream::through_tls(SteadyTime deadline, const Call& call) {
  while (true) {
    ERR_clear_error();
    size_t moved = 0;
    if (call(&moved) == 1) return static_cast<ssize_t>(moved);
    const int error = SSL_get_error(ssl_.get(), 0);
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) break;
    if (!wait_for(error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, deadline)) break;
  }
  SSL_set_quiet_shutdown(ssl_.get(), 1);
  return -1;
}

size_t WebStream::read(std::span<char> into) {
  const SteadyTime deadline = start_ + kReadWithin;
  ssize_t got = 0;
  if (ssl_) {
    got =
        through_tls(deadline, [&](size_t* moved) { return SSL_read_ex(ssl_.get(), into.data(), into.size(), moved); });
  } else if (wait_for(POLLIN, deadline)) {
    got = recv(socket_.get(), into.data(), into.size(), 0);
  }
  has_spoken_ |= got > 0;
  return static_cast<size_t>(std::max<ssize_t>(got, 0));
}

void WebStream::keep_open() {
  const auto set = [this](int option, int value) {
    setsockopt(socket_.get(), IPPROTO_TCP, option, &value, sizeof value);
  };
  set(TCP_NODELAY, 1);
  set(TCP_NOTSENT_LOWAT, kMostUnsentBytes);
  set(TCP_USER_TIMEOUT, 2 * kWriteWithin / 1ms);  // a trickle to a machine that has gone would never fill the socket
}

bool WebStream::write(std::string_view text) {
  start_ = std::chrono::steady_clock::now();
  while (!text.empty()) {
    const ssize_t sent = write_some(text);
    if (sent <= 0) return false;
    text.remove_prefix(static_cast<size_t>(sent));
  }
  return true;
}

ssize_t WebStream::write_some(std::string_view text) {
  const SteadyTime deadline = start_ + kWriteWithin;
  if (!wait_for(POLLOUT, deadline)) return -1;
  if (!ssl_) return send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
  return through_tls(deadline,
                     [&](size_t* moved) { return SSL_write_ex(ssl_.get(), text.data(), text.size(), moved); });
}

}  // namespace framealign
