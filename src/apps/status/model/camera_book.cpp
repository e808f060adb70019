#include "apps/status/model/camera_book.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kRecentAges = 3s;
constexpr Duration kSameMoment = 1s;    // as two observers time it
constexpr int kLeastDropoutFrames = 8;  // fewer may just be a bundle
constexpr double kBitRateSmoothing = 0.5;

int64_t step_of(MachineTime time) { return time.time_since_epoch() / kMarginStep; }

CameraAirState state_of(const CameraReport& report, bool sending, Duration age) {
  using enum CameraAirState;
  if (report.condition == CameraCondition::refused) return refused;
  if (report.condition == CameraCondition::starting) return starting;
  if (report.condition == CameraCondition::unanchored) return unanchored;
  if (!sending) return offline;
  if (!is_well_timed(report.condition)) return unsynced;
  if (report.shed) return shed;
  return age > kCutoffAge ? late : on_air;
}

// A frame is live once either holder has it, so one that dies or stalls adds nothing to its age.
Duration time_to_a_node(const CameraReport& camera, const AgentReport& agent) {
  const std::vector<LinkReport>& links = agent.process.links;
  const auto is_listed = [&](const std::string& node) {
    return std::ranges::count(links, node, &LinkReport::node) > 0;
  };
  // A report keeps its worst links, so one that it leaves out is as good as the best of those.
  const bool one_is_left_out = links.size() == kMostLinksReported && !std::ranges::all_of(camera.holders, is_listed);
  std::optional<Duration> least;
  for (const LinkReport& link : links) {
    if (one_is_left_out ? link.down_for > 0ns : std::ranges::count(camera.holders, link.node) == 0) continue;
    least = std::min(least.value_or(Duration::max()), link.queue + link.round_trip / 2);
  }
  return least.value_or(agent.uplink.lag);
}

}  // namespace

void CameraBook::hear(const AgentReport& agent, MachineTime at) {
  std::set<std::string_view> heard;  // a name comes twice if two encoders on the machine want it
  for (const CameraReport& camera : agent.cameras) {
    if (heard.insert(camera.name).second && !camera.stands_by) hear(camera, agent, at);
  }
  for (const ClosedCamera& camera : agent.closed) {
    if (!heard.contains(camera.name)) hear(camera, agent.name, agent.instance, at);
  }
}

void CameraBook::hear(const GoneCamera& gone, MachineTime at) {
  hear(gone.camera, gone.machine, 0, at);
  Memory& camera = cameras_[gone.camera.name];
  if (std::chrono::abs(at - camera.listed - gone.camera.since) > kSameMoment) return;
  camera.missed_for_good = true;
  camera.on_purpose |= gone.camera.on_purpose;
}

void CameraBook::hear(const ClosedCamera& closed, const std::string& machine, uint64_t agent, MachineTime at) {
  const MachineTime when = at - std::clamp<Duration>(closed.since, 0ns, 24h * 3650);
  Memory& camera = cameras_[closed.name];
  const bool from_its_agent = agent != 0 && agent == camera.agent;
  if (!from_its_agent && (when < camera.listed + kSameMoment || camera.sending(when))) return;
  camera.report.name = closed.name;
  camera.machine = machine;
  camera.agent = agent;
  camera.listed = when;
  camera.closed = true;
  camera.on_purpose = closed.on_purpose;
}

void CameraBook::hear(const CameraReport& report, const AgentReport& agent, MachineTime at) {
  Memory& camera = cameras_[report.name];
  // A spare, or the machine that it replaced, must not hide the one that is sending.
  if (camera.agent != agent.instance) {
    const bool has_it = !camera.gone(at) && camera.report.condition != CameraCondition::refused;
    const bool yields =
        report.condition == CameraCondition::refused ? has_it : report.frames == 0 && camera.sending(at);
    const bool takes_over = report.frames > 0 && camera.report.condition == CameraCondition::refused;
    if (yields || (at < camera.listed && !takes_over)) return;
  }

  if (camera.agent == agent.instance && !camera.closed) note_dropout(camera, report, at);
  const auto bytes = static_cast<double>(report.bytes);
  camera.bytes_per_second += (bytes - camera.bytes_per_second) * (camera.last_frame ? kBitRateSmoothing : 1);
  // Ages that went with other settings of the encoder would pass for a stall.
  if (std::chrono::abs(report.usual_age - camera.report.usual_age) >= kSuddenFall) camera.recent_ages.clear();
  camera.report = report;
  camera.machine = agent.name;
  camera.agent = agent.instance;
  camera.listed = at;
  camera.closed = camera.on_purpose = camera.missed_for_good = false;
  if (report.frames == 0) return;
  const Duration age = report.worst_age + time_to_a_node(report, agent);
  camera.last_frame = at;
  camera.recent_ages.push_back({at, report.worst_age, age});
  while (camera.recent_ages.front().at < at - kRecentAges) camera.recent_ages.pop_front();
  Duration& margin = camera.margins.try_emplace(step_of(at), Duration::max()).first->second;
  margin = std::min(margin, kGuaranteedAge - age);
  if (camera.margins.size() > kMarginSteps) camera.margins.erase(camera.margins.begin());
}

// Frames that were never sent make no gap, so no output tells of these.
void CameraBook::note_dropout(Memory& camera, const CameraReport& report, MachineTime at) {
  if (!camera.last_frame || !report.rate.valid()) return;
  if (report.frames == 0) {
    camera.last_without = at;
  } else if (const auto until = std::exchange(camera.last_without, std::nullopt)) {
    const Duration without = *until - *camera.last_frame;
    if (without > kLeastDropoutFrames * report.rate.period()) camera.dropout = without;
  }
}

// One that ended on purpose is kept for as long as an older report may still list it.
void CameraBook::review(const Overview& overview, MachineTime now) {
  for (auto& [name, camera] : cameras_) {
    if (!camera.sending(now)) camera.last_without.reset();
    if (!camera.gone(now)) continue;
    const Duration silence = now - camera.listed;
    camera.on_purpose |= overview.is_dismissed(name, silence);
    camera.missed_for_good |= silence < kRememberAgents && overview.majority_answers();
  }
  std::erase_if(cameras_, [&](const auto& entry) {
    return now - entry.second.listed > kRememberAgents && (entry.second.on_purpose || !entry.second.missed_for_good);
  });
}

CameraStatus CameraBook::status_of(const Memory& memory, MachineTime now) {
  const CameraReport& report = memory.report;
  CameraStatus camera{.name = report.name,
                      .machine = memory.machine,
                      .state = memory.on_purpose ? CameraAirState::stopped : CameraAirState::offline,
                      .rate = report.rate,
                      .format = report.format,
                      .usual_age = report.usual_age,
                      .silence = now - memory.last_frame.value_or(memory.listed),
                      .closed = memory.gone(now)};
  if (memory.sending(now)) {
    camera.bytes_per_second = memory.closed ? 0 : memory.bytes_per_second;
    for (const Ages& ages : memory.recent_ages) {
      camera.age = std::max(camera.age.value_or(ages.at_node), ages.at_node);
      camera.encoder_age = std::max(camera.encoder_age, ages.at_agent);
    }
  }
  if (!camera.closed) {
    camera.state = state_of(report, memory.sending(now), camera.age.value_or(0ns));
    camera.reason = report.reason;
    if (camera.state == CameraAirState::offline && !memory.last_frame && report.usual_age == 0ns) {
      camera.state = CameraAirState::starting;
      camera.reason = "waiting for its first frame";
    }
    camera.may_hide_loss = report.may_hide_loss;
    camera.may_be_altered = report.may_be_altered;
    camera.genlock = report.genlock;
    camera.genlock_finding = report.genlock_finding;
    camera.holders = report.holders;
  }
  const int64_t last = std::max(step_of(now - kOfflineAfter), step_of(memory.listed));
  const int64_t first = memory.margins.empty() ? last + 1 : memory.margins.begin()->first;
  for (int64_t step = std::max(first, last + 1 - int64_t{kMarginSteps}); step <= last; ++step) {
    const auto found = memory.margins.find(step);
    camera.margins.push_back(found != memory.margins.end() ? std::optional(found->second) : std::nullopt);
  }
  return camera;
}

void CameraBook::add_to(Overview& overview, MachineTime now) {
  for (auto& [name, memory] : cameras_) {
    if (memory.on_purpose && now - memory.listed > kRememberOffline) continue;
    CameraStatus& camera = overview.cameras.emplace_back(status_of(memory, now));
    camera.dropout = std::exchange(memory.dropout, 0ns);
    overview.bytes_per_second += camera.bytes_per_second;
  }
  std::ranges::sort(overview.cameras, naturally_before, &CameraStatus::name);
}

std::vector<GoneCamera> CameraBook::gone(MachineTime now) const {
  std::vector<GoneCamera> gone;
  for (const auto& [name, camera] : cameras_) {
    if (!camera.gone(now) || !(camera.on_purpose || camera.missed_for_good)) continue;
    gone.push_back({{name, now - camera.listed, camera.on_purpose}, camera.machine});
  }
  std::ranges::sort(gone, {},
                    [](const GoneCamera& each) { return std::pair(each.camera.on_purpose, each.camera.since); });
  return gone;
}

std::vector<Rival> CameraBook::rivals_in(const AgentReport& agent) const {
  std::vector<Rival> rivals;
  for (const CameraReport& report : agent.cameras) {
    const auto camera = cameras_.find(report.name);
    if (report.condition != CameraCondition::refused || camera == cameras_.end()) continue;
    if (camera->second.report.condition != CameraCondition::refused) rivals.push_back({report.name, report.reason});
  }
  return rivals;
}

}  // namespace framealign
