// Preloaded, this appends the path of everything that is synced to the file that $SYNC_LOG names.
// Each sync then takes $SYNC_DELAY_MS longer, if that is set.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
  char entry[64];
  char target[PATH_MAX] = {0};
  snprintf(entry, sizeof entry, "/proc/self/fd/%d", fd);
  const char* name = getenv("SYNC_LOG");
  FILE* log = name != NULL ? fopen(name, "ae") : NULL;
  if (log == NULL || readlink(entry, target, sizeof target - 1) < 0) abort();
  fprintf(log, "%s\n", target);
  fclose(log);
  const char* delay = getenv("SYNC_DELAY_MS");
  if (delay != NULL) usleep(1000 * (useconds_t)strtol(delay, NULL, 10));
  return (int)syscall(SYS_fsync, fd);
}
