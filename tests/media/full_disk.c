// Preloaded, this makes a limit on the size of files look like a full disk.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int fd, const void* buf, size_t n) {
  const ssize_t written = syscall(SYS_write, fd, buf, n);
  if (written < 0 && errno == EFBIG) errno = ENOSPC;
  return written;
}
