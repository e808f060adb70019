#include "platform/io/transport.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

// A short transfer shows that the next would block, which saves asking.
Transfer outcome(ssize_t moved, std::span<const iovec> offered) {
  if (moved < 0) {
    return errno == EAGAIN || errno == EINTR ? Transfer{0, Flow::blocked} : Transfer{0, Flow::ended, errno_text()};
  }
  size_t total = 0;
  for (const iovec& slot : offered) total += slot.iov_len;
  const auto bytes = static_cast<size_t>(moved);
  return {bytes, bytes < total ? Flow::blocked : Flow::open};
}

}  // namespace

Transfer PlainTransport::read(std::span<iovec> into) {
  msghdr message{.msg_iov = into.data(), .msg_iovlen = into.size()};
  const ssize_t moved = recvmsg(socket_, &message, MSG_DONTWAIT);
  return moved == 0 ? Transfer{0, Flow::ended, "the peer closed the connection"} : outcome(moved, into);
}

Transfer PlainTransport::write(std::span<iovec> from) {
  const msghdr message{.msg_iov = from.data(), .msg_iovlen = from.size()};
  return outcome(sendmsg(socket_, &message, MSG_DONTWAIT | MSG_NOSIGNAL), from);
}

Transfer PlainTransport::write_and_erase(std::vector<std::byte>& held) {
  if (held.empty()) return {};
  iovec slot{held.data(), held.size()};
  Transfer sent = write({&slot, 1});
  const size_t gone = sent.flow == Flow::ended ? held.size() : sent.bytes;
  held.erase(held.begin(), held.begin() + static_cast<ptrdiff_t>(gone));
  sent.bytes = 0;
  return sent;
}

}  // namespace framealign::io
