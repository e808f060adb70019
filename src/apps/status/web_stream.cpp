#include "apps/status/web_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "base/core/result.h"
#include "base/core/time.h"

namespace framealign {
namespace {

constexpr size_t kMaxRequestBytes = size_t{32} << 10;
constexpr Duration kReadWithin = 1s;
constexpr Duration kWriteWithin = 5s;

}  // namespace

WebStream::WebStream(int socket, SSL_CTX* tls, const std::atomic<bool>& stopping)
    : socket_(socket), stopping_(stopping), ssl_(nullptr, SSL_free), request_(kMaxRequestBytes, '\0') {
  uint8_t first = 0;
  if (tls == nullptr || !wait_for(POLLIN, start_ + kReadWithin) || recv(socket, &first, 1, MSG_PEEK) != 1 ||
      first != SSL3_RT_HANDSHAKE)
    return;
  ssl_.reset(SSL_new(tls));
  invariant(ssl_ != nullptr && SSL_set_fd(ssl_.get(), socket) == 1);
  SSL_set_accept_state(ssl_.get());
}

WebStream::~WebStream() {
  if (ssl_ && SSL_is_init_finished(ssl_.get()) == 1) SSL_shutdown(ssl_.get());
}

bool WebStream::is_readable() const { return wait_for(POLLIN, start_ + kReadWithin); }
bool WebStream::is_writable() const { return wait_for(POLLOUT, start_ + kWriteWithin); }

bool WebStream::wait_for(short event, SteadyTime deadline) const {
  constexpr int kSliceMs = 100;
  pollfd watched{socket_, event, 0};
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

ssize_t WebStream::receive(char* into, size_t size) {
  if (!ssl_) return is_readable() ? recv(socket_, into, size, 0) : -1;
  return through_tls(start_ + kReadWithin, [&](size_t* moved) { return SSL_read_ex(ssl_.get(), into, size, moved); });
}

ssize_t WebStream::read(char* into, size_t size) {
  if (taken_ == filled_) {
    if (filled_ == request_.size()) return -1;
    const ssize_t got = receive(&request_[filled_], request_.size() - filled_);
    if (got <= 0) return got;
    filled_ += static_cast<size_t>(got);
  }
  const size_t count = request_.copy(into, std::min(size, filled_ - taken_), taken_);
  taken_ += count;
  return static_cast<ssize_t>(count);
}

ssize_t WebStream::write(const char* from, size_t size) {
  if (!is_writable()) return -1;
  if (!ssl_) return send(socket_, from, size, MSG_NOSIGNAL);
  // httplib::Server has the process ignore SIGPIPE.
  return through_tls(start_ + kWriteWithin, [&](size_t* moved) { return SSL_write_ex(ssl_.get(), from, size, moved); });
}

}  // namespace framealign
