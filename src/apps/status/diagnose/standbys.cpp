#include "apps/status/diagnose/standbys.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

std::string lack_of(const StandbyStatus& pair) {
  if (pair.spare.empty()) return fmt::format("{} has only its standby, on {}", pair.camera, pair.on_air);
  return fmt::format("{} has no source to fall back on: the one on {} {}", pair.camera, pair.spare, pair.problem);
}

std::string change_of(const StandbyStatus& pair) {
  return fmt::format("{} is on air from its standby, on {}", pair.camera, pair.on_air);
}

}  // namespace

void StandbyBook::hear(const AgentReport& agent, MachineTime at) {
  const auto ago = [&](Duration span) { return at - std::clamp<Duration>(span, 0ns, kRememberAgents); };
  std::map<std::string, Source> told;
  for (const std::string& camera : agent.standby_for) told[camera] = {at, ago(agent.process.uptime), true};
  for (const ClosedCamera& camera : agent.closed)
    told.try_emplace(camera.name, Source{at}).first->second.last_frame = ago(camera.since);
  for (const CameraReport& camera : agent.cameras) {
    if (camera.condition != CameraCondition::refused)
      told[camera.name] = {at, camera.frames > 0 ? at : ago(agent.process.uptime), camera.is_standby, camera};
  }
  for (auto& [camera, source] : told) {
    if (camera_of(camera) != camera && told.contains(camera_of(camera))) continue;
    Source& known = sources_[camera].try_emplace(agent.name, source).first->second;
    if (at < known.heard) continue;
    source.last_frame = std::max(source.last_frame, known.last_frame);
    source.is_standby &= !agent.process.goodbye;
    known = std::move(source);
  }
}

std::string StandbyBook::problem_of(const Source& source, MachineTime now) {
  if (now - source.heard >= kOfflineAfter) return "is silent";
  if (!source.report || now - source.last_frame >= kOfflineAfter) return "sends no frames";
  if (!is_well_timed(source.report->condition)) return fmt::format("is not aligned ({})", source.report->reason);
  if (source.report->usual_age > kGuaranteedAge) return "buffers " + describe(source.report->usual_age);
  return {};
}

StandbyStatus StandbyBook::pair_of(const std::string& camera, const std::map<std::string, Source>& sources,
                                   MachineTime now) {
  StandbyStatus pair{.camera = camera, .problem = "is unknown"};
  const Source* on_air = nullptr;
  for (const auto& [machine, source] : sources) {
    const bool is_on_air = source.report && !source.report->stands_by && now - source.heard < kOfflineAfter;
    if (!is_on_air || (on_air != nullptr && on_air->last_frame > source.last_frame)) continue;
    on_air = &source;
    std::tie(pair.on_air, pair.is_on_standby) = std::tie(machine, source.is_standby);
  }
  pair.problem_for = kRememberAgents;
  for (const auto& [machine, source] : sources) {
    const bool is_its_partner = &source != on_air && (source.is_standby || pair.is_on_standby);
    if (!is_its_partner || (!pair.spare.empty() && now - source.last_frame >= pair.problem_for)) continue;
    std::tie(pair.spare, pair.problem, pair.problem_for) =
        std::tuple(machine, problem_of(source, now), now - source.last_frame);
  }
  return pair;
}

void StandbyBook::add_to(Overview& overview, MachineTime now) {
  // An agent that is heard, and no longer tells of a source, has been told that it has none.
  std::map<std::string_view, MachineTime> heard;
  for (const MachineStatus& machine : overview.machines) {
    if (machine.online) heard[machine.name] = now - machine.silence;
  }
  for (auto& [camera, sources] : sources_) {
    std::erase_if(sources, [&](const auto& each) {
      const auto machine = heard.find(each.first);
      return machine != heard.end() ? machine->second - each.second.heard >= kOfflineAfter && each.second.is_standby
                                    : now - each.second.heard > kRememberAgents;
    });
    if (std::ranges::any_of(sources | std::views::values, &Source::is_standby))
      overview.standbys.push_back(pair_of(camera, sources, now));
  }
  std::erase_if(sources_, [](const auto& each) { return each.second.empty(); });
  std::ranges::sort(overview.standbys, naturally_before, &StandbyStatus::camera);
}

void diagnose_standbys(const Overview& overview, ProblemList& problems) {
  for (const StandbyStatus& pair : overview.standbys) {
    if (pair.on_air.empty()) continue;  // the camera has a line of its own, unless it was stopped
    problems.about(Subject::camera, pair.camera);
    if (pair.problem.empty() && pair.is_on_standby) {
      problems.add_alike(pair.spare, Severity::warning, "on_standby", change_of(pair),
                         fmt::format("to go back, run `framealign on-air {}`", pair.spare));
    } else if (!pair.problem.empty() && !overview.is_dismissed(pair.camera, pair.problem_for)) {
      problems
          .add_alike(pair.spare, Severity::warning, "no_standby", lack_of(pair), "check that encoder, or dismiss this")
          .dismiss = {pair.camera};
    }
  }
}

Finding check_standbys(const Overview& overview) {
  const auto ready = std::ranges::count(overview.standbys, "", &StandbyStatus::problem);
  Finding finding{"standbys", fmt::format("{} of {} could take over", ready, overview.standbys.size())};
  for (const StandbyStatus& pair : overview.standbys) {
    if (!pair.problem.empty()) {
      finding.reasons.push_back(lack_of(pair));
    } else if (pair.is_on_standby) {
      finding.warnings.push_back(change_of(pair));
    }
  }
  return finding;
}

}  // namespace framealign
