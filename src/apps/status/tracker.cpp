#include "apps/status/tracker.h"

#include <algorithm>

#include "apps/status/diagnosis.h"

namespace framealign {
namespace {

constexpr Duration kOfflineAfter = 3s;  // reports come once a second
constexpr Duration kRecentAges = 3s;
constexpr Duration kRecentGaps = 10s;
constexpr Duration kLeastRateSpan = 500ms;
constexpr double kBitRateSmoothing = 0.5;

int64_t step_of(MachineTime time) { return time.time_since_epoch() / kMarginStep; }

NodeState state_of(const NodeReport& report) {
  if (!report.store.ring_loss.empty()) return NodeState::ring_lost;
  if (report.draining) return NodeState::draining;
  if (report.ready) return NodeState::up;
  const bool serves = !report.store.recovering && report.now != ClusterTime{};
  return serves && !report.store.catching_up_with.empty() ? NodeState::catching_up : NodeState::starting;
}

CameraAirState state_of(CameraCondition condition, bool sending, Duration age) {
  using enum CameraAirState;
  if (condition == CameraCondition::refused) return refused;
  if (condition == CameraCondition::starting) return starting;
  if (condition == CameraCondition::unanchored) return unanchored;
  if (!sending) return offline;
  if (condition != CameraCondition::aligned) return unsynced;
  return age > kCutoffAge ? late : on_air;
}

// Rings wrap at different times, and history is whole only back to the latest of their horizons.
Duration history_of(const Overview& overview) {
  ClusterTime oldest = overview.now;
  ClusterTime horizon{};
  for (const NodeStatus& node : overview.nodes) {
    if (node.store.oldest != ClusterTime{}) oldest = std::min(oldest, node.store.oldest);
    horizon = std::max(horizon, node.store.horizon);
  }
  return std::max(overview.now - std::max(oldest, horizon), 0ns);
}

std::map<GapReason, uint64_t> totals_by_reason(const OutputReport& report) {
  std::map<GapReason, uint64_t> totals;
  for (const GapTotal& gap : report.gaps) totals[gap.reason] += gap.frames;
  return totals;
}

template <class Samples>
void drop_before(Samples& samples, MachineTime limit) {
  while (!samples.empty() && samples.front().first < limit) samples.pop_front();
}

bool may_have_started_after(MachineTime time, const AgentReport& report, MachineTime at) {
  return std::cmp_less_equal(report.number, (at - time + kOfflineAfter) / kAgentTick);
}
bool may_have_started_after(MachineTime /*time*/, const OutputReport& /*report*/, MachineTime /*at*/) { return true; }

// Whether a later process has the name of this silent one, as after a restart. Cloned machines share a host name too,
// but run side by side.
template <class Processes, class Process>
bool is_replaced(const Processes& processes, const Process& process, MachineTime now) {
  return now - process.at > kOfflineAfter && std::ranges::any_of(processes, [&](const auto& other) {
           return other.second.report.name == process.report.name && other.second.at > process.at &&
                  may_have_started_after(process.at, other.second.report, other.second.at);
         });
}

// Processes that share a name get "name #2" and so on.
std::string numbered(std::map<std::string, int>& uses, const std::string& name) {
  const int number = ++uses[name];
  return number == 1 ? name : fmt::format("{} #{}", name, number);
}

}  // namespace

Overview Tracker::update(const std::vector<NodeAnswer>& answers, MachineTime now) {
  Overview overview;
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    const NodeReport& report = *answer.report;
    if (!view_.newer_than(report.view)) view_ = report.view;
    seats_ = report.seats;
    for (const AgentReport& agent : report.agents) hear(agent, answer.received - agent.silence);
    for (const OutputReport& output : report.outputs) hear(output, answer.received - output.silence);
  }
  forget_old(now);
  add_nodes(answers, now, overview);
  add_cameras(now, overview);
  add_machines(now, overview);
  add_outputs(now, overview);
  overview.history = history_of(overview);
  overview.problems = diagnose(overview);
  return overview;
}

void Tracker::add_nodes(const std::vector<NodeAnswer>& answers, MachineTime now, Overview& overview) {
  std::map<std::string, NodeStatus> nodes;
  for (const Member& member : view_.members) {
    const auto answer = std::ranges::find(answers, member.address, &NodeAnswer::address);
    nodes[member.name] = {.address = member.address,
                          .cut_off = member.state == MemberState::absent,
                          .error = answer != answers.end() ? answer->error : "no answer"};
  }
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) {
      if (view_.members.empty()) nodes[answer.address.text()] = {.address = answer.address, .error = answer.error};
      continue;
    }
    const NodeReport& report = *answer.report;
    NodeStatus& node = nodes.try_emplace(report.name, NodeStatus{.address = answer.address}).first->second;
    node.state = state_of(report);
    node.error.clear();
    node.clock = report.clock;
    node.store = report.store;
    node.capacity = report.capacity;
    node.ring_limit = report.ring_limit.value;
    measure_rates(answer, node);
    if (report.view.era == view_.era && report.now != ClusterTime{}) {
      overview.now = std::max(overview.now, report.now + (now - answer.received));
    }
    if (report.name == view_.conductor && report.view.conductor == report.name) overview.conductor = report.name;
  }
  overview.era = view_.era;
  std::erase_if(nodes_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (auto& [name, node] : nodes) {
    node.name = name;
    node.seat = std::ranges::count(seats_, name, &Member::name) > 0;
    overview.nodes.push_back(std::move(node));
  }
  std::ranges::sort(overview.nodes, naturally_before, &NodeStatus::name);
}

void Tracker::measure_rates(const NodeAnswer& answer, NodeStatus& node) {
  const auto [place, is_new] = nodes_.try_emplace(answer.report->name, NodeMemory{node.store, answer.received});
  NodeMemory& memory = place->second;
  if (const Duration span = answer.received - memory.received; span >= kLeastRateSpan) {
    const auto rate = [&](uint64_t StoreReport::* total) {
      const uint64_t before = std::min(memory.store.*total, node.store.*total);  // a restart starts them again
      return static_cast<double>(node.store.*total - before) / to_seconds(span);
    };
    const Traffic traffic{rate(&StoreReport::received_bytes), rate(&StoreReport::sent_bytes),
                          rate(&StoreReport::written_bytes)};
    memory = {node.store, answer.received, traffic};
  }
  node.traffic = memory.traffic;
}

void Tracker::hear(const AgentReport& report, MachineTime at) {
  const auto [place, is_new] = agents_.try_emplace(report.instance);
  if (!is_new && report.number <= place->second.report.number) return;
  place->second = {report, at};
  for (const CameraReport& camera : report.cameras) hear(camera, report, at);
  for (const ClosedCamera& camera : report.closed) {
    cameras_.try_emplace(camera.name,
                         CameraMemory{.machine = report.name, .listed = at - camera.since, .closed = true});
  }
}

void Tracker::hear(const CameraReport& report, const AgentReport& agent, MachineTime at) {
  const auto [place, is_new] = cameras_.try_emplace(report.name);
  CameraMemory& camera = place->second;
  // A spare, or the machine that it replaced, must not hide the one that is sending.
  const bool sent_elsewhere =
      camera.machine != agent.name && camera.last_frame && at - *camera.last_frame < kOfflineAfter;
  if (!is_new && (at < camera.listed || (report.frames == 0 && sent_elsewhere))) return;

  const auto bytes = static_cast<double>(report.bytes);
  camera.bytes_per_second += (bytes - camera.bytes_per_second) * (camera.last_frame ? kBitRateSmoothing : 1);
  camera.report = report;
  camera.machine = agent.name;
  camera.listed = at;
  camera.closed = false;
  if (report.frames == 0) return;
  const Duration age = report.worst_age + agent.uplink.lag;
  camera.last_frame = at;
  camera.recent_ages.emplace_back(at, age);
  drop_before(camera.recent_ages, at - kRecentAges);
  Duration& margin = camera.margins.try_emplace(step_of(at), Duration::max()).first->second;
  margin = std::min(margin, kGuaranteedAge - age);
  if (camera.margins.size() > kMarginSteps) camera.margins.erase(camera.margins.begin());
}

void Tracker::hear(const OutputReport& report, MachineTime at) {
  const auto [place, is_new] = outputs_.try_emplace(report.instance);
  OutputMemory& output = place->second;
  if (!is_new && report.number <= output.report.number) return;
  auto before = totals_by_reason(is_new ? report : output.report);
  for (const auto& [reason, frames] : totals_by_reason(report)) {
    if (frames > before[reason]) output.increases[reason].emplace_back(at, frames - before[reason]);
  }
  output.report = report;
  output.at = at;
}

void Tracker::forget_old(MachineTime now) {
  std::erase_if(agents_, [&](const auto& entry) { return now - entry.second.at > kRememberAgents; });
  std::erase_if(cameras_, [&](const auto& entry) { return now - entry.second.listed > kRememberOffline; });
  std::erase_if(outputs_, [&](const auto& entry) { return now - entry.second.at > kRememberOffline; });
  for (auto& [instance, output] : outputs_) {
    for (auto& [reason, increases] : output.increases) drop_before(increases, now - kRecentGaps);
  }
}

void Tracker::add_cameras(MachineTime now, Overview& overview) const {
  for (const auto& [name, memory] : cameras_) {
    CameraStatus camera{.name = name, .machine = memory.machine, .rate = memory.report.rate};
    const bool sending = memory.last_frame && now - *memory.last_frame < kOfflineAfter;
    if (sending) {
      camera.bytes_per_second = memory.bytes_per_second;
      for (const auto& [at, age] : memory.recent_ages) camera.age = std::max(camera.age.value_or(age), age);
    }
    if (!memory.closed && now - memory.listed < kOfflineAfter) {
      camera.state = state_of(memory.report.condition, sending, camera.age.value_or(0ns));
      camera.reason = memory.report.reason;
      camera.genlock = memory.report.genlock;
      camera.genlock_finding = memory.report.genlock_finding;
    }
    const int64_t last = std::max(step_of(now - kOfflineAfter), step_of(memory.listed));
    const int64_t first = memory.margins.empty() ? last + 1 : memory.margins.begin()->first;
    for (int64_t step = std::max(first, last + 1 - int64_t{kMarginSteps}); step <= last; ++step) {
      const auto found = memory.margins.find(step);
      camera.margins.push_back(found != memory.margins.end() ? std::optional(found->second) : std::nullopt);
    }
    overview.bytes_per_second += camera.bytes_per_second;
    overview.cameras.push_back(std::move(camera));
  }
  std::ranges::sort(overview.cameras, naturally_before, &CameraStatus::name);
}

void Tracker::add_machines(MachineTime now, Overview& overview) const {
  std::map<std::string, int> uses;
  for (const auto& [instance, agent] : agents_) {
    if (is_replaced(agents_, agent, now)) continue;
    const AgentReport& report = agent.report;
    if (now - agent.at >= kOfflineAfter && (!report.cameras.empty() || report.uplink.unsaved_frames > 0)) {
      overview.went_silent.insert(report.name);
    }
    if (now - agent.at > kRememberOffline) continue;
    MachineStatus machine{.name = numbered(uses, report.name),
                          .online = now - agent.at < kOfflineAfter,
                          .silence = now - agent.at,
                          .clock = report.clock,
                          .uplink = report.uplink,
                          .cameras = report.cameras.size()};
    for (const CameraReport& camera : report.cameras) {
      if (machine.online) machine.bytes_per_second += static_cast<double>(camera.bytes);
    }
    overview.machines.push_back(std::move(machine));
  }
  std::ranges::sort(overview.machines, naturally_before, &MachineStatus::name);
}

void Tracker::add_outputs(MachineTime now, Overview& overview) const {
  std::map<std::string, int> uses;
  for (const auto& [instance, memory] : outputs_) {
    if (memory.report.gaps.empty() && memory.report.holes.empty() && is_replaced(outputs_, memory, now)) continue;
    OutputStatus output{.report = memory.report,
                        .label = numbered(uses, memory.report.name),
                        .online = now - memory.at < kOfflineAfter};
    if (output.online && memory.report.last_instant != ClusterTime{}) {
      output.behind = std::max(overview.now - (now - memory.at) - memory.report.last_instant, 0ns);
    }
    for (const GapTotal& gap : memory.report.gaps) output.gap_frames += gap.frames;
    for (const auto& [reason, increases] : memory.increases) {
      GapTotal recent{.reason = reason};
      for (const auto& [at, frames] : increases) recent.frames += frames;
      if (recent.frames > 0) output.recent_gaps.push_back(recent);
    }
    overview.outputs.push_back(std::move(output));
  }
  std::ranges::sort(overview.outputs, naturally_before, &OutputStatus::label);
}

}  // namespace framealign
