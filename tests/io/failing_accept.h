#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

// Replaces the C library's accept() in the test program. Include it in one file only.

namespace framealign::testing {

// The next connection is dropped with this error, as one that fails while it waits is.
inline std::atomic<int> next_accept_error = 0;

}  // namespace framealign::testing

// NOLINTBEGIN(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
extern "C" int accept4(int listener, sockaddr* address, socklen_t* size, int flags) {
  const auto accepted = static_cast<int>(syscall(SYS_accept4, listener, address, size, flags));
  const int error = accepted < 0 ? 0 : framealign::testing::next_accept_error.exchange(0);
  if (error == 0) return accepted;
  close(accepted);
  errno = error;
  return -1;
}

extern "C" int accept(int listener, sockaddr* address, socklen_t* size) { return accept4(listener, address, size, 0); }
// NOLINTEND(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
