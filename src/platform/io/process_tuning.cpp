#include "platform/io/process_tuning.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace framealign::io {
namespace {

// A policy that the user has chosen stays.
void change_usual_scheduling(uint32_t policy, uint64_t slice_ns) {
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.sched_policy != SCHED_NORMAL) return;
  attributes.sched_policy = policy;
  attributes.sched_runtime = slice_ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void ask_for_short_time_slices() {
  constexpr uint64_t kSliceNs = 300'000;
  change_usual_scheduling(SCHED_NORMAL, kSliceNs);
}

void wait_for_a_turn_on_waking() { change_usual_scheduling(SCHED_BATCH, 0); }

void give_way_to_other_threads() {
  constexpr int kNiceness = 10;
  [[maybe_unused]] thread_local const int niceness = nice(kNiceness);  // on Linux, each thread has its own
}

void run_only_when_idle() { change_usual_scheduling(SCHED_IDLE, 0); }

}  // namespace framealign::io
