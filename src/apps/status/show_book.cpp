#include "apps/status/show_book.h"

#include "apps/status/diagnosis.h"

namespace framealign {
namespace {

void add_expected_cameras(Overview& overview) {
  std::map<std::string, size_t> places;
  std::set<std::string> heard;  // a camera may be sound alone
  for (size_t place = 0; place < overview.cameras.size(); ++place) {
    const CameraStatus& camera = overview.cameras[place];
    places[camera.name] = place;
    if (camera.state != CameraAirState::stopped) heard.insert({camera.name, camera_of(camera.name)});
  }
  for (const RunnerStatus& runner : overview.runners) {
    if (!runner.online || runner.report.runner != Runner::agent) continue;
    for (const TaskReport& task : runner.report.tasks) {
      if (task.retired || heard.contains(task.name)) continue;
      const auto [place, is_new] = places.try_emplace(task.name, overview.cameras.size());
      if (is_new) overview.cameras.push_back({.name = task.name, .silence = Duration::max(), .closed = true});
      CameraStatus& camera = overview.cameras[place->second];
      camera.machine = runner.report.name;
      camera.silence = std::min(camera.silence, task.since + runner.silence);
      if (overview.is_dismissed(task.name, camera.silence)) {
        camera.state = CameraAirState::stopped;
      } else if (camera.silence < ShowBook::kTimeToStart && task.failure.empty()) {
        camera.state = CameraAirState::starting;
        camera.reason = "waiting for its first frame";
      } else {
        camera.state = CameraAirState::offline;
      }
    }
  }
  std::ranges::sort(overview.cameras, naturally_before, &CameraStatus::name);
}

// By its gateway's restart, or by why it failed.
bool has_its_cause_named(const Problem& restart, const Overview& overview) {
  const auto explains = [&](const TaskReport& task) {
    return task.name == restart.name && (task.since < ShowBook::kTimeToStart || !task.failure.empty());
  };
  return restart.subject == Subject::output && std::ranges::any_of(overview.runners, [&](const RunnerStatus& runner) {
           return runner.online && runner.report.runner == Runner::gateway &&
                  std::ranges::any_of(runner.report.tasks, explains);
         });
}

// A spare of its name has another disk, and begins its recordings at the present.
void miss_recordings_of(const ShowReport& gateway, Overview& overview) {
  for (const OutputStatus& output : overview.outputs) {
    const auto is_its_task = [&](const TaskReport& task) { return !task.retired && task.name == output.report.name; };
    if (output.report.complete && std::ranges::any_of(gateway.tasks, is_its_task))
      overview.silent_recorders.insert(output.report.name);
  }
}

}  // namespace

void ShowBook::hear(const ShowReport& report, MachineTime at) {
  Roster<ShowReport>& roster = report.runner == Runner::agent ? agents_ : gateways_;
  if (roster.is_news(report, false)) roster.hear(report, at, false);
}

void ShowBook::add_to(Overview& overview, const std::vector<NodeAnswer>& answers, MachineTime now) {
  for (const NodeAnswer& answer : answers) {
    if (answer.report && answer.report->roll.modified > overview.roll.modified) overview.roll = answer.report->roll;
  }
  agents_.review(overview, now);  // an agent's restart is an event already
  for (const auto* gateway : gateways_.review(overview, now)) {
    Problem restart = restart_of(Subject::output, gateway_on(gateway->report.name), now - gateway->at);
    restart.concerns.clear();
    for (const TaskReport& task : gateway->report.tasks) {
      if (!task.retired) restart.concerns.emplace(Subject::output, task.name);
    }
    overview.blips.push_back(std::move(restart));
  }
  for (const auto* gateway : gateways_.all()) {
    if (gateway->replaced_elsewhere) miss_recordings_of(gateway->report, overview);
  }
  for (const Roster<ShowReport>* roster : {&agents_, &gateways_}) {
    std::map<std::string, int> uses;
    for (const auto* known : roster->all()) {
      if (!known->replaced) overview.runners.push_back({roster->status_of(*known, overview, now, uses), known->report});
    }
  }
  if (!overview.runners.empty()) add_expected_cameras(overview);
  std::erase_if(overview.blips, [&](const Problem& restart) { return has_its_cause_named(restart, overview); });
}

std::vector<Dismissal> dismissals_by_retiring(const Overview& overview) {
  std::map<std::pair<Runner, std::string>, WallTime> retired;
  for (const RunnerStatus& runner : overview.runners) {
    for (const TaskReport& task : runner.report.tasks) {
      if (task.retired) retired[{runner.report.runner, task.name}] = overview.time_of_day - runner.silence - task.since;
    }
  }
  std::vector<Dismissal> dismissals;
  const auto dismiss = [&](const std::string& name, Runner runner, const std::string& task) {
    if (const auto at = retired.find({runner, task}); at != retired.end()) dismissals.push_back({name, at->second});
  };
  for (const CameraStatus& camera : overview.cameras) {
    if (camera.state == CameraAirState::offline) dismiss(camera.name, Runner::agent, camera_of(camera.name));
  }
  for (const OutputStatus& output : overview.outputs) {
    if (output.vanished) dismiss(output.report.name, Runner::gateway, output.report.name);
  }
  return dismissals;
}

}  // namespace framealign
