#include <algorithm>

#include "apps/status/diagnose/diagnosis.h"
#include "apps/status/diagnose/show_book.h"

namespace framealign {
namespace {

std::string_view name_of(Runner runner) { return runner == Runner::agent ? "agent" : "gateway"; }

class ShowDiagnosis {
 public:
  ShowDiagnosis(const Overview& overview, ProblemList& problems) : overview_(overview), problems_(problems) {
    for (const OutputStatus& output : overview.outputs) {
      if (output.online) outputs_running_.insert(output.report.name);
      if (output.vanished) outputs_missed_.insert(output.report.name);
    }
  }

  void run() {
    std::map<std::pair<Runner, std::string>, Comparison> machines;
    for (const ShowPart& part : overview_.roll.parts) machines[{part.runner, part.machine}].wanted = part.digest;
    for (const RunnerStatus& runner : overview_.runners) {
      const RunnerStatus*& latest = machines[{runner.report.runner, runner.report.name}].latest;
      if (latest == nullptr || runner.silence < latest->silence) latest = &runner;
      if (runner.online) examine(runner);
      if (runner.vanished && runner.report.runner == Runner::gateway) miss_gateway(runner);
    }
    const auto was_stopped = [](const RunnerStatus& runner) { return runner.latest.goodbye; };
    const bool is_over = !overview_.runners.empty() && std::ranges::all_of(overview_.runners, was_stopped);
    if (overview_.roll.modified == WallTime{} || is_over) return;
    for (const auto& [key, comparison] : machines) {
      if (!comparison.wanted && !comparison.latest->online) continue;
      compare({key.second, key.first, comparison.wanted.value_or(0)}, comparison.latest);
    }
  }

 private:
  // It has one or both.
  struct Comparison {
    std::optional<uint32_t> wanted;  // the digest of its part, if the newest file gives it one
    const RunnerStatus* latest = nullptr;
  };

  void about(Runner runner, const std::string& machine) {
    problems_.about(runner == Runner::agent ? Subject::machine : Subject::output, machine);
  }

  void examine(const RunnerStatus& runner) {
    const ShowReport& report = runner.report;
    if (!report.problem.empty()) {
      about(report.runner, report.name);
      Problem& problem = problems_.add_alike(
          report.problem, Severity::error, "bad_show_file",
          fmt::format("the {} on {} refused its show file: {}", name_of(report.runner), report.name, report.problem),
          "mend the file, and reload");
      if (report.runner == Runner::gateway) problem.concerns.clear();  // or the history would say that it hit an output
    }
    for (const TaskReport& task : report.tasks) {
      if (task.retired) continue;
      problems_.about(report.runner == Runner::agent ? Subject::camera : Subject::output, task.name);
      if (!task.failure.empty()) {
        name_failure(report, task);
      } else if (report.runner == Runner::gateway) {
        expect_output(runner, task);
      }
    }
  }

  void name_failure(const ShowReport& report, const TaskReport& task) {
    Problem& problem = problems_.add_alike(
        report.name, Severity::error, "restarting",
        fmt::format("{} has ended on {}, and is being started again: {}", task.name, report.name, task.failure), {});
    problem.began_ago = task.failing_for;
    if (report.runner == Runner::gateway) return problems_.leave_out("vanished", Subject::output, task.name);
    problem.off_air = {task.name};
    for (const CameraStatus& camera : overview_.cameras) {
      if (camera.name != task.name && !camera.name.starts_with(task.name + ".audio")) continue;
      problems_.leave_out("no_frames", Subject::camera, camera.name);
    }
  }

  void expect_output(const RunnerStatus& runner, const TaskReport& task) {
    if (task.since < ShowBook::kTimeToStart) return problems_.leave_out("vanished", Subject::output, task.name);
    if (outputs_running_.contains(task.name) || outputs_missed_.contains(task.name)) return;
    Duration absence = task.since + runner.silence;
    for (const OutputStatus& output : overview_.outputs) {
      if (output.report.name == task.name) absence = std::min(absence, output.silence);
    }
    if (absence < ShowBook::kTimeToStart || overview_.is_dismissed(task.name, absence)) return;
    Problem& problem = problems_.add_alike(
        runner.report.name, Severity::error, "not_running",
        fmt::format("the show file expects {} on {}, and it does not report", task.name, runner.report.name),
        "start it or read that machine's log, or dismiss this");
    problem.dismiss = {task.name};
  }

  void miss_gateway(const RunnerStatus& runner) {
    std::vector<std::string> outputs;
    for (const TaskReport& task : runner.report.tasks) {
      if (!task.retired && !outputs_running_.contains(task.name)) outputs.push_back(task.name);
    }
    problems_.about(Subject::output, gateway_on(runner.report.name));
    Problem& problem =
        problems_.add_alike("gateways", Severity::error, "vanished",
                            fmt::format("{} has been silent for {}{}", gateway_on(runner.report.name),
                                        describe(runner.silence), outputs.empty() ? "" : ", with " + some_of(outputs)),
                            "check its power, network and gateway, or dismiss this");
    problem.began_ago = runner.silence;
    problem.dismiss = {runner.report.name};
    problem.concerns.clear();
    for (const std::string& output : outputs) {
      problem.dismiss.push_back(output);
      problem.concerns.emplace(Subject::output, output);
      problems_.leave_out("vanished", Subject::output, output);
    }
  }

  void compare(const ShowPart& part, const RunnerStatus* runner) {
    about(part.runner, part.machine);
    const std::string who = fmt::format("the {} on {}", name_of(part.runner), part.machine);
    if (runner != nullptr && runner->online) {
      if (runner->report.digest == part.digest || !runner->report.problem.empty()) return;
      problems_
          .add_alike({}, Severity::warning, "old_show_file",
                     who + " runs an older show file, in which its part differs", "copy the newest there, and reload")
          .is_routine = true;
      return;
    }
    // One that went silent has a line already, or has been dismissed. One with no tasks left may stop.
    if (runner != nullptr && (!runner->latest.goodbye || part.digest == 0)) return;
    const auto has_cameras = [](const ShowPart& each) { return each.runner == Runner::agent && each.digest != 0; };
    if (part.digest == 0 && std::ranges::any_of(overview_.roll.parts, has_cameras)) return;  // it is retired
    const Duration absence = runner != nullptr ? runner->silence : overview_.time_of_day - overview_.roll.modified;
    if (overview_.is_dismissed(part.machine, absence)) return;
    Problem& problem =
        runner != nullptr
            ? problems_.add_alike({}, Severity::warning, "stopped", who + " was stopped, but is in the show file",
                                  "start it, or dismiss this")
            : problems_.add_alike({}, Severity::error, "not_started", "the show file expects " + who,
                                  "start it with that file and that name, or dismiss this");
    problem.dismiss = {part.machine};
    problem.is_routine = true;
  }

  const Overview& overview_;
  ProblemList& problems_;
  std::set<std::string_view> outputs_running_;
  std::set<std::string_view> outputs_missed_;
};

}  // namespace

void diagnose_show(const Overview& overview, ProblemList& problems) { ShowDiagnosis(overview, problems).run(); }

}  // namespace framealign
