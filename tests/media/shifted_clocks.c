// Preloaded, this gives a process the clocks of another machine. Processes with the same settings agree.
//   RAW_PPM                       CLOCK_MONOTONIC_RAW runs this much fast
//   WALL_SHIFT_S                  the time of day is this far ahead
//   WALL_STEP_AT_S, WALL_STEP_S   and steps by this much more at that true time of day
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const int64_t kSecond = 1000000000;
static int (*true_clock)(clockid_t, struct timespec*);
static double raw_ppm;
static double wall_shift;
static double wall_step_at;
static double wall_step;

static double setting(const char* name) {
  const char* text = getenv(name);
  return text == NULL ? 0 : strtod(text, NULL);
}

__attribute__((constructor)) static void read_settings(void) {
  raw_ppm = setting("RAW_PPM");
  wall_shift = setting("WALL_SHIFT_S") * 1e9;
  wall_step_at = setting("WALL_STEP_AT_S") * 1e9;
  wall_step = setting("WALL_STEP_S") * 1e9;
  *(void**)&true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = true_clock == NULL ? (int)syscall(SYS_clock_gettime, clock, time) : true_clock(clock, time);
  if (result != 0) return result;
  int64_t ns = time->tv_sec * kSecond + time->tv_nsec;
  if (clock == CLOCK_MONOTONIC_RAW) ns += (int64_t)((double)ns * raw_ppm * 1e-6);
  if (clock == CLOCK_REALTIME) ns += (int64_t)(wall_shift + ((double)ns >= wall_step_at ? wall_step : 0));
  time->tv_sec = ns / kSecond;
  time->tv_nsec = ns % kSecond;
  return 0;
}

int gettimeofday(struct timeval* time, void* zone) {
  (void)zone;
  struct timespec now;
  const int result = clock_gettime(CLOCK_REALTIME, &now);
  time->tv_sec = now.tv_sec;
  time->tv_usec = now.tv_nsec / 1000;
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
