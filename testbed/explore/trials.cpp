#include "testbed/explore/trials.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <system_error>

#include "testbed/sim/recovery_check.h"
#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

// A count of events is the same on every machine and in every build.
constexpr double kLeastEvents = 5e6;
constexpr double kEventsPerCameraSecond = 1e4;
// Nodes go on calling each other for minutes after a show, while the checker waits for a slow output.
constexpr double kEventsPerPathBetweenNodes = 3e4;
// Only CPU time can catch a handler that never returns. A limit on the whole show would fail a heavy one on a slow
// machine, so this is for one step of virtual time.
constexpr itimerval kLongestStep{.it_value = {.tv_sec = 60}};
constexpr size_t kMostDetailBytes = 2000;

Trial trial_of(const Outcome& outcome) {
  const Verdict& verdict = outcome.verdict;
  Trial trial{.picture_freeze = verdict.figures.picture_freeze,
              .worst_spread = verdict.figures.worst_spread,
              .simulated = outcome.simulated};
  for (const auto& [name, count] : outcome.rare_paths) trial.rare_paths.push_back(name);
  if (verdict.judged_nothing()) trial.rare_paths.emplace_back("no_live_frame_was_judged");
  if (outcome.clocks.outside_bound > 0) trial.rare_paths.emplace_back("clock_outside_its_bound");
  if (!verdict.violations.empty()) {
    // Breaches are listed gravest first.
    const Violation& gravest = *std::ranges::min_element(verdict.violations, {}, &Violation::breach);
    trial.symptom = kBreachNames.at(static_cast<size_t>(gravest.breach));
    trial.detail = fmt::format("at {:.3f} s, {}", to_seconds(gravest.at), gravest.detail);
  } else if (!verdict.held() && verdict.failures.empty()) {
    trial.symptom = "unjudged";
    trial.detail = "no live frame was timely";
  } else if (!verdict.held()) {
    trial.detail = verdict.failures.front();
    trial.symptom = trial.detail.starts_with(kStuckPrefix) ? "stuck" : "failed";
  }
  return trial;
}

// The child's stderr is `file`. It ends with the trial, or holds the last words of a crash.
[[noreturn]] void run_child(const Scenario& scenario, int file) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(file, STDERR_FILENO);
  const double camera_seconds = scenario.duration_s * scenario.count_of(TargetKind::camera);
  const double paths = scenario.cluster.nodes * scenario.cluster.nodes * scenario.cluster.networks;
  const auto most_events = static_cast<uint64_t>(kLeastEvents + kEventsPerCameraSecond * camera_seconds +
                                                 kEventsPerPathBetweenNodes * paths);
  const rlimit no_core{0, 0};
  setrlimit(RLIMIT_CORE, &no_core);
  const auto begin_step = [](Duration /*simulated*/) { setitimer(ITIMER_PROF, &kLongestStep, nullptr); };
  begin_step(0s);
  const Result<Outcome> outcome = simulate(scenario, {.most_events = most_events, .on_progress = begin_step});
  const std::vector<std::byte> encoded = wire::encode(outcome ? trial_of(*outcome) : Trial{"endless", outcome.error()});
  _exit(pwrite(file, encoded.data(), encoded.size(), 0) == static_cast<ssize_t>(encoded.size()) ? 0 : 1);
}

Trial collect(int file, int status) {
  std::string written(static_cast<size_t>(lseek(file, 0, SEEK_END)), '\0');
  written.resize(static_cast<size_t>(std::max<ssize_t>(pread(file, written.data(), written.size(), 0), 0)));
  close(file);
  if (WIFEXITED(status) && WEXITSTATUS(status) == 0) return wire::decode<Trial>(bytes_of(written)).value();
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF)
    return {"endless", "virtual time stood still, or the show never ended"};
  written.resize(std::min(written.find_last_not_of('\n') + 1, kMostDetailBytes));
  return {"crash", written.empty() ? fmt::format("wait status {}", status) : written};
}

class Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() {
    for (const auto& [pid, child] : children_) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
      close(child.file);
    }
  }

  size_t size() const { return children_.size(); }

  Result<> start(uint64_t number, const Scenario& scenario) {
    const int file = memfd_create("trial", 0);
    const pid_t pid = file < 0 ? -1 : fork();
    if (pid == 0) run_child(scenario, file);
    if (pid < 0) return failure("cannot start a simulation: {}", std::generic_category().message(errno));
    children_[pid] = {number, file};
    return {};
  }

  std::pair<uint64_t, Trial> wait() {
    int status = 0;
    auto found = children_.end();
    while (found == children_.end()) found = children_.find(::wait(&status));
    const Child child = found->second;
    children_.erase(found);
    return {child.number, collect(child.file, status)};
  }

 private:
  struct Child {
    uint64_t number;
    int file;
  };
  std::map<pid_t, Child> children_;
};

}  // namespace

Result<> run_trials(uint64_t count, size_t jobs, const std::function<Scenario(uint64_t)>& scenario,
                    const std::function<bool(uint64_t, const Trial&)>& report) {
  Pool pool;
  std::map<uint64_t, Trial> finished;
  uint64_t started = 0;
  for (uint64_t next = 0; next < count; ++next) {
    while (!finished.contains(next)) {
      for (; started < count && pool.size() < jobs; ++started) {
        if (Result<> outcome = pool.start(started, scenario(started)); !outcome) return outcome;
      }
      finished.insert(pool.wait());
    }
    if (!report(next, finished.extract(next).mapped())) break;
  }
  return {};
}

}  // namespace framealign::sim
