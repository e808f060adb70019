// Preloaded, this appends the path of everything that is synced to the file that $SYNC_LOG names.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
  char link[64];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  FILE* log = fopen(getenv("SYNC_LOG"), "ae");
  if (log == NULL || readlink(link, path, sizeof path - 1) < 0) abort();
  fprintf(log, "%s\n", path);
  fclose(log);
  return (int)syscall(SYS_fsync, fd);
}
