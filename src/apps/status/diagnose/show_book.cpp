#include "apps/status/diagnose/show_book.h"

#include "apps/status/diagnose/diagnosis.h"
#include "base/wire/show_rolls.h"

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

ShowRoll roll_in(const std::vector<NodeAnswer>& answers) {
  std::vector<ShowRoll> rolls;
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (const ShowRoll& roll : answer.report->rolls) add_roll(rolls, roll);
    if (answer.report->rolls.empty()) add_roll(rolls, answer.report->roll);
  }
  return roll_of_all(std::move(rolls));
}

}  // namespace

void ShowBook::hear(const ShowReport& report, MachineTime at, bool from_logbook) {
  Roster<ShowReport>& roster = report.runner == Runner::agent ? agents_ : gateways_;
  if (roster.is_news(report, from_logbook)) roster.hear(report, at, from_logbook);
}

void ShowBook::hear(const Logbook& logbook, MachineTime written) {
  for (const ShowReport& runner : logbook.runners) hear(runner, written - runner.silence, true);
  if (logbook.roll.modified > roll_.modified) roll_ = logbook.roll;
}

void ShowBook::write_to(Logbook& logbook, MachineTime now) const {
  for (const Roster<ShowReport>* roster : {&gateways_, &agents_}) {
    for (const auto* known : roster->all()) {
      if (!known->online(now)) logbook.runners.push_back(outline_of(known->report, now - known->at));
    }
  }
  logbook.roll = roll_;
}

// As at a node, it outlasts its show until an agent begins one that has no file.
void ShowBook::keep_roll(Overview& overview) {
  Duration unheard_for = Duration::max();
  for (const RunnerStatus& runner : overview.runners) unheard_for = std::min(unheard_for, runner.silence);
  const auto began_since = [&](const MachineStatus& machine) {
    return machine.silence + machine.latest.uptime < unheard_for;
  };
  const bool has_lapsed = overview.runners.empty() || std::ranges::any_of(overview.machines, began_since);
  const bool is_told =
      overview.roll.modified != WallTime{} || std::ranges::any_of(overview.runners, &RunnerStatus::online);
  if (is_told || has_lapsed) roll_ = overview.roll;
  overview.roll = roll_;
}

void ShowBook::add_to(Overview& overview, const std::vector<NodeAnswer>& answers, MachineTime now) {
  overview.roll = roll_in(answers);
  agents_.review(overview, now);  // an agent's restart is an event already
  for (const auto* gateway : gateways_.review(overview, now)) {
    Problem restart = restart_of(Subject::output, gateway_on(gateway->report.name), now - gateway->at);
    restart.concerns.clear();
    for (const TaskReport& task : gateway->report.tasks) {
      if (!task.retired) restart.concerns.emplace(Subject::output, task.name);
    }
    overview.blips.push_back(std::move(restart));
  }
  for (const Roster<ShowReport>* roster : {&agents_, &gateways_}) {
    std::map<std::string, int> uses;
    for (const auto* known : roster->all()) {
      if (!known->replaced) overview.runners.push_back({roster->status_of(*known, overview, now, uses), known->report});
    }
  }
  keep_roll(overview);
  if (!overview.runners.empty()) add_expected_cameras(overview);
  std::erase_if(overview.blips, [&](const Problem& restart) { return has_its_cause_named(restart, overview); });
}

std::set<std::string> machines_that_have_not_run(const Overview& overview) {
  std::set<std::string> absent;
  for (const ShowPart& part : overview.roll.parts) {
    const auto has_run_it = [&](const RunnerStatus& runner) {
      return runner.report.runner == part.runner && runner.report.name == part.machine &&
             (part.runner == Runner::agent || runner.report.digest == part.digest) &&
             vouches_for(runner.report.process.key_cameras, part.cameras);
    };
    if (std::ranges::none_of(overview.runners, has_run_it)) absent.insert(part.machine);
  }
  return absent;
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
