#include <algorithm>
#include <map>
#include <utility>

#include "apps/status/diagnose/diagnosis.h"
#include "apps/status/diagnose/paths.h"
#include "cluster/links/placement.h"
#include "time/clock/assumed_round_trip.h"

namespace framealign {
namespace {

constexpr Duration kSlowUplink = 100ms;
constexpr Duration kLongBacklog = 3s;
constexpr Duration kTimeToLock = 15s;
constexpr const char* kOrDismiss = ", or dismiss this";

using Cameras = std::vector<const CameraStatus*>;

bool is_behind(const CameraStatus& camera) {
  return (camera.state == CameraAirState::on_air || camera.state == CameraAirState::late) &&
         camera.age > kGuaranteedAge;
}

// An encoder's settings delay every frame alike. What comes and goes is its machine, its link or the nodes.
bool buffers_too_long(const CameraStatus& camera) {
  return is_behind(camera) && (camera.usual_age > kGuaranteedAge || *camera.age - camera.usual_age < kSuddenFall);
}

std::string without_digits(std::string text) {
  std::erase_if(text, [](char letter) { return letter >= '0' && letter <= '9'; });
  return text;
}

template <class Test>
std::vector<std::string> names_of(const Cameras& cameras, const Test& test) {
  std::vector<std::string> names;
  for (const CameraStatus* camera : cameras) {
    if (test(*camera)) names.push_back(camera->name);
  }
  return names;
}

void takes_off_air(Problem& problem, const Cameras& cameras, CameraAirState state) {
  for (const CameraStatus* camera : cameras) {
    if (camera->state == state) problem.off_air.insert(camera->name);
  }
}

// The quickest of the links that carry its cameras, if even that has more queue than repairing its losses explains.
const LinkReport* slow_way_out(const MachineStatus& machine) {
  const LinkReport* quickest = nullptr;
  for (const LinkReport& link : machine.latest.links) {
    if (link.spare == LinkReport::kUnknownSpare) continue;
    if (link.queue <= kSlowUplink + time_for_repairs(link)) return nullptr;
    if (quickest == nullptr || link.queue < quickest->queue) quickest = &link;
  }
  return quickest;
}

class MachineDiagnosis {
 public:
  MachineDiagnosis(const Overview& overview, ProblemList& problems) : overview_(overview), problems_(problems) {
    for (const CameraStatus& camera : overview.cameras) cameras_[camera.machine].push_back(&camera);
    const auto saves = [](const NodeStatus& node) { return node.store.saving && !node.is_arbiter; };
    cluster_saves_ = std::cmp_greater_equal(std::ranges::count_if(overview.nodes, saves), kCopies);
  }

  void run() {
    for (const MachineStatus& machine : overview_.machines) {
      problems_.about(Subject::machine, machine.label);
      const Cameras& cameras = cameras_[machine.name];
      if (machine.vanished) miss(machine, cameras);
      if (!machine.online) continue;
      machines_online_.insert(machine.name);
      examine_clock(machine, cameras);
      examine_uplink(machine, cameras);
      diagnose_reach(overview_, machine, problems_);
      examine_rivals(machine);
    }
    for (const CameraStatus& camera : overview_.cameras) {
      if (!explained_.contains(camera.name)) examine(camera);
    }
  }

 private:
  void explain(const Problem& problem) { explained_.insert(problem.off_air.begin(), problem.off_air.end()); }

  void miss(const MachineStatus& machine, const Cameras& cameras) {
    Problem& problem =
        problems_.add_alike({}, Severity::error, "vanished",
                            fmt::format("{} has been silent for {}, with {} camera{}", machine.label,
                                        describe(machine.silence), machine.cameras, machine.cameras == 1 ? "" : "s"),
                            std::string("check its power, network and agent") + kOrDismiss);
    problem.began_ago = machine.silence;
    takes_off_air(problem, cameras, CameraAirState::offline);
    problem.dismiss = {machine.name};
    problem.dismiss.insert(problem.dismiss.end(), problem.off_air.begin(), problem.off_air.end());
    explain(problem);
  }

  void examine_clock(const MachineStatus& machine, const Cameras& cameras) {
    if (machine.clock.certified) {
      const std::string& risk = machine.clock.problem;
      if (!risk.empty() && risk != kRoundTripIsAssumed)
        problems_.add_alike(risk, Severity::warning, "probes", machine.label + ": " + risk, {});
      return;
    }
    const bool is_new = machine.clock.problem.empty();
    const std::string words = is_new ? "its clock is not locked yet; give it a few seconds" : machine.clock.problem;
    Problem& problem =
        problems_.add_alike(without_digits(words), Severity::error, "clock", machine.label + ": " + words, {});
    problem.is_routine = is_new || machine.latest.uptime < kTimeToLock;
    takes_off_air(problem, cameras, CameraAirState::unsynced);
    takes_off_air(problem, cameras, CameraAirState::starting);
    explain(problem);
  }

  // A slow machine shows in many ways at once, and gets the one line that says the most.
  void examine_uplink(const MachineStatus& machine, const Cameras& cameras) {
    const UplinkReport& uplink = machine.uplink;
    const auto held_up = [](const CameraStatus& camera) { return is_behind(camera) && !buffers_too_long(camera); };
    Problem* problem = nullptr;
    if (!uplink.problem.empty() && (cluster_saves_ || uplink.unsaved_frames == 0)) {
      const bool sheds = std::ranges::count(cameras, CameraAirState::shed, &CameraStatus::state) > 0;
      problem = &problems_.add_alike(sheds ? "" : without_digits(uplink.problem), Severity::error,
                                     sheds ? "uplink_too_small" : "uplink", machine.label + ": " + uplink.problem, {});
      takes_off_air(*problem, cameras, CameraAirState::shed);
    } else {
      problem = examine_pace(machine, cameras, names_of(cameras, held_up));
    }
    if (problem != nullptr) {
      for (std::string& name : names_of(cameras, held_up)) problem->off_air.insert(std::move(name));
      explain(*problem);
    }
    if (uplink.dropped_frames > 0) {
      problems_.add_alike(
          {}, Severity::warning, "backlog_overflow",
          fmt::format("{} dropped {} frames when its backlog was full", machine.label, uplink.dropped_frames),
          "raise backlog_mb");
    }
  }

  Problem* examine_pace(const MachineStatus& machine, const Cameras& cameras, const std::vector<std::string>& held_up) {
    const LinkReport* link = slow_way_out(machine);
    if (!held_up.empty()) {
      Duration age{};
      Duration at_agent{};
      Duration stall{};  // the part that came before the agent could send
      for (const CameraStatus* camera : cameras) {
        if (std::ranges::count(held_up, camera->name) == 0 || *camera->age <= age) continue;
        age = *camera->age;
        at_agent = camera->encoder_age;
        stall = at_agent - camera->usual_age;
      }
      if (stall >= kSuddenFall) {  // its links' queues then hold the same wait again
        Problem& problem = problems_.add_alike(
            {}, Severity::error, "slow_machine",
            fmt::format("{} stalled on {}, and fell {} behind", some_of(held_up), machine.label, describe(at_agent)),
            "check that machine's load");
        problem.is_first_hand = true;
        return &problem;
      }
      return &problems_.add_alike({}, Severity::error, "slow_machine",
                                  fmt::format("{} gets frames to a node only after {}{}", machine.label, describe(age),
                                              link != nullptr ? fmt::format(" ({})", describe(*link)) : ""),
                                  "check its link, and its load and the nodes'");
    }
    if (link != nullptr) {
      return &problems_.add_alike({}, Severity::warning, "slow_machine",
                                  fmt::format("{} is slow to reach any node ({})", machine.label, describe(*link)),
                                  "check its link, and its load and the nodes'");
    }
    if (cluster_saves_ && machine.bytes_per_second > 0 &&
        static_cast<double>(machine.uplink.unsaved_bytes) > machine.bytes_per_second * to_seconds(kLongBacklog)) {
      return &problems_.add_alike(
          {}, Severity::warning, "backlog",
          fmt::format("{} has {} frames waiting to be saved", machine.label, machine.uplink.unsaved_frames),
          "leave it running");
    }
    return nullptr;
  }

  void examine_rivals(const MachineStatus& machine) {
    for (const Rival& rival : machine.rivals) {
      if (overview_.is_dismissed(rival.camera, machine.silence + machine.latest.uptime)) continue;
      problems_.about(Subject::camera, rival.camera);
      Problem& problem = problems_.add_alike(
          machine.label, Severity::warning, "duplicate_name",
          fmt::format("a second {}, on {}, is refused: {}", rival.camera, machine.label, rival.reason),
          "rename one, or dismiss this if it is a spare");
      problem.dismiss = {rival.camera};
      problem.concerns.emplace(Subject::machine, machine.label);
    }
  }

  void examine(const CameraStatus& camera) {
    problems_.about(Subject::camera, camera.name);
    if (camera.genlock_finding == GenlockFinding::contradicted) {
      problems_.add_alike(camera.machine, Severity::warning, "genlock",
                          fmt::format("{} {}", camera.name, contradiction_of(camera.genlock)), {});
    }
    if (camera.genlock_finding == GenlockFinding::misses_tick) {
      problems_.add_alike(camera.machine, Severity::warning, "genlock", fmt::format("{} {}", camera.name, kMissesTick),
                          {});
    }
    Problem* problem = examine_state(camera);
    if (problem == nullptr) return;
    if (camera.state != CameraAirState::on_air) problem->off_air = {camera.name};
  }

  Problem& name_buffering(const CameraStatus& camera) {
    const Cameras& others = cameras_[camera.machine];
    const auto is_well = [](const CameraStatus& other) {
      return other.state == CameraAirState::on_air && !is_behind(other);
    };
    const bool is_most_of_machine = names_of(others, is_behind).size() > names_of(others, is_well).size();
    Problem& problem = problems_.add_alike(
        camera.machine, camera.state == CameraAirState::late ? Severity::error : Severity::warning, "buffering",
        fmt::format("{} buffers {}{}", camera.name, describe(*camera.age),
                    is_most_of_machine ? " on " + camera.machine : ""),
        fmt::format("it needs under {}, so cut its encoder's look-ahead or B-frames", describe(kGuaranteedAge)));
    problem.is_first_hand = true;
    if (is_most_of_machine) problem.concerns.emplace(Subject::machine, camera.machine);
    return problem;
  }

  // Whoever stopped it may not know who was watching.
  Problem* name_those_left_without(const CameraStatus& camera) {
    const std::string picture = camera_of(camera.name);
    const bool goes_with_its_picture =
        picture != camera.name && std::ranges::any_of(cameras_[camera.machine], [&](const CameraStatus* other) {
          return other->name == picture && other->state == CameraAirState::stopped;
        });
    if (goes_with_its_picture || overview_.is_dismissed(camera.name, camera.silence)) return nullptr;
    std::vector<std::string> outputs;
    for (const size_t place : camera.watchers) {
      const OutputStatus& output = overview_.outputs[place];
      if (!output.report.complete) outputs.push_back(output.label);
    }
    if (outputs.empty()) return nullptr;
    Problem& problem = problems_.add_alike({}, Severity::warning, "stopped",
                                           fmt::format("{} was stopped, and {} {} no picture of it", camera.name,
                                                       some_of(outputs), outputs.size() == 1 ? "has" : "have"),
                                           std::string("start it again") + kOrDismiss);
    problem.dismiss = {camera.name};
    problem.began_ago = camera.silence;
    return &problem;
  }

  Problem* examine_state(const CameraStatus& camera) {
    using enum CameraAirState;
    if (camera.state == stopped) return name_those_left_without(camera);
    if (camera.state == on_air && !is_behind(camera)) return nullptr;
    if (is_behind(camera)) return &name_buffering(camera);
    if (camera.state == offline) {
      Problem& problem = problems_.add_alike(
          camera.machine, Severity::error, "no_frames", camera.name + " sends no frames",
          fmt::format("check its encoder on {}{}", camera.machine, camera.closed ? kOrDismiss : ""));
      if (camera.closed) problem.dismiss = {camera.name};
      problem.began_ago = camera.silence;
      problem.is_first_hand = machines_online_.contains(camera.machine);
      return &problem;
    }
    const std::string state(name_of(camera.state));
    Problem& problem = problems_.add_alike(
        camera.state == starting ? camera.reason : camera.machine + without_digits(camera.reason),
        camera.state == starting ? Severity::warning : Severity::error, state,
        fmt::format("{} is {}{}{}", camera.name, state, camera.reason.empty() ? "" : ": ", camera.reason), {});
    problem.is_routine = camera.state == starting;
    return &problem;
  }

  const Overview& overview_;
  ProblemList& problems_;
  std::map<std::string, Cameras> cameras_;  // by machine
  std::set<std::string> machines_online_;
  bool cluster_saves_ = false;
  std::set<std::string> explained_;  // cameras that their machine's problem accounts for
};

}  // namespace

void diagnose_machines(const Overview& overview, ProblemList& problems) { MachineDiagnosis(overview, problems).run(); }

}  // namespace framealign
