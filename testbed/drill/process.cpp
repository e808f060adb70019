#include "testbed/drill/process.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <fstream>
#include <limits>
#include <system_error>

namespace framealign::drill {
namespace {

constexpr int kCannotRun = 127;
constexpr uint64_t kKiB = 1024;
constexpr int kFieldsFromNameToKernelTime = 12;

Duration duration_of(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

// Runs between fork and exec, so it makes system calls and nothing else.
[[noreturn]] void become(const char* program, char* const* arguments, const char* directory, int network,
                         pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kCannotRun);
  if (network >= 0 && setns(network, CLONE_NEWNET) != 0) _exit(kCannotRun);
  // Linux shares the cores between sessions first, so a build in the same terminal cannot starve the show.
  setsid();
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  if (chdir(directory) == 0) execv(program, arguments);
  _exit(kCannotRun);
}

}  // namespace

Result<std::unique_ptr<Process>> Process::start(const std::filesystem::path& program,
                                                const std::vector<std::string>& arguments,
                                                const std::filesystem::path& directory, int network) {
  std::vector<std::string> words = arguments;
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);

  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return failure("cannot start a process: {}", std::generic_category().message(errno));
  if (child == 0) become(program.c_str(), pointers.data(), directory.c_str(), network, parent);
  return std::make_unique<Process>(child);
}

Process::~Process() {
  kill();
  reap(0);
}

void Process::pause() { signal(SIGSTOP); }
void Process::resume() { signal(SIGCONT); }

void Process::kill() {
  known_peak_rss_bytes_ = peak_rss_bytes();
  signal(SIGKILL);
}

const std::optional<std::string>& Process::ending() {
  reap(WNOHANG);
  return ending_;
}

Duration Process::cpu_time() const {
  clockid_t clock{};
  timespec used{};
  if (ending_ || clock_getcpuclockid(id_, &clock) != 0 || clock_gettime(clock, &used) != 0) return final_cpu_time_;
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

// The kernel's rusage would also count the parent's memory, which the child shared until exec.
uint64_t Process::peak_rss_bytes() const {
  if (ending_) return known_peak_rss_bytes_;
  std::ifstream status(fmt::format("/proc/{}/status", id_));
  uint64_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:" && status >> kib) break;
  }
  return std::max(known_peak_rss_bytes_, kib * kKiB);
}

std::optional<Effort> Process::effort() const {
  if (ending_) return std::nullopt;
  int64_t loop_ns = 0;
  int64_t wait_ns = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", id_)) >> loop_ns >> wait_ns;
  std::ifstream stat(fmt::format("/proc/{}/stat", id_));
  stat.ignore(std::numeric_limits<std::streamsize>::max(), ')');
  std::string skipped;
  for (int field = 0; field < kFieldsFromNameToKernelTime; ++field) stat >> skipped;
  int64_t kernel_ticks = 0;
  if (!(stat >> kernel_ticks)) return std::nullopt;
  return Effort{id_, cpu_time(), Duration(1s) * kernel_ticks / sysconf(_SC_CLK_TCK), Duration(loop_ns),
                Duration(wait_ns)};
}

void Process::signal(int number) const {
  if (!ending_) ::kill(id_, number);
}

void Process::reap(int options) {
  if (ending_) return;
  int status = 0;
  rusage usage{};
  pid_t reaped = -1;
  while ((reaped = wait4(id_, &status, options, &usage)) < 0 && errno == EINTR) continue;
  if (reaped != id_) return;
  final_cpu_time_ = duration_of(usage.ru_utime) + duration_of(usage.ru_stime);
  ending_ = WIFSIGNALED(status) ? fmt::format("was ended by signal {}", WTERMSIG(status))
                                : fmt::format("exited with status {}", WEXITSTATUS(status));
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace framealign::drill
