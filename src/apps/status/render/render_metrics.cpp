#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

#include "apps/status/render/render.h"
#include "apps/status/survey/printable.h"

namespace framealign {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

// Past this, a series for each link would be too many.
constexpr size_t kMostNodesForEachLink = 5;

class Metrics {
 public:
  void label(Labels labels) {
    for (auto& label : labels) make_printable(label.value);  // or Prometheus would refuse the whole scrape
    labels_ = std::move(labels);
  }

  // A name that ends in _total is a counter.
  template <class Number>
  void add(std::string_view name, std::string_view help, Number value) {
    auto [place, is_new] = families_.try_emplace(name);
    prometheus::MetricFamily& family = place->second;
    if (is_new) {
      family = {fmt::format("framealign_{}", name), std::string(help),
                name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge};
    }
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = labels_;
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  std::string text() && {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  Labels labels_;
  std::map<std::string_view, prometheus::MetricFamily> families_;
};

void add_cluster(Metrics& metrics, const Overview& overview) {
  metrics.add("conductor_present", "1 while a conductor answers.", !overview.conductor.empty());
  metrics.add("history_seconds", "How far back the history reaches.", to_seconds(overview.history));
  if (const auto capacity = overview.history_capacity(0)) {
    metrics.add("history_capacity_seconds", "How much of this show the rings can hold.", to_seconds(*capacity));
  }
  metrics.add("single_copy_frames", "Saved frames with no confirmed second copy.", overview.single_copy_frames());
  if (const auto left = overview.repair_time_left())
    metrics.add("repair_seconds_left", "Until those have one, at repair's present pace.", to_seconds(*left));
  for (const Severity severity : {Severity::warning, Severity::error}) {
    metrics.label({{"severity", severity == Severity::error ? "error" : "warning"}});
    metrics.add("problems", "Lines on the status page.",
                std::ranges::count(overview.problems, severity, &Problem::severity));
  }
  for (size_t number = 0; number < kCameraAirStates; ++number) {
    const auto state = static_cast<CameraAirState>(number);
    metrics.label({{"state", std::string(name_of(state))}});
    metrics.add("cameras", "Cameras in each state.", overview.count(state));
  }
}

// These have no series of their own until they report.
void add_not_running(Metrics& metrics, const Overview& overview) {
  std::set<std::pair<Subject, std::string>> absent;
  for (const Problem& problem : overview.problems) {
    const bool stopped_in_mid_show = problem.cause == "stopped" && overview.bytes_per_second > 0;
    if (stopped_in_mid_show || problem.cause == "not_started" || problem.cause == "not_running" ||
        problem.cause == "restarting")
      absent.insert(problem.concerns.begin(), problem.concerns.end());
  }
  for (const RunnerStatus& runner : overview.runners) {
    const ShowReport& report = runner.report;
    if (runner.online && !report.problem.empty() && report.tasks.empty())
      absent.emplace(report.runner == Runner::agent ? Subject::machine : Subject::output, report.name);
  }
  metrics.label({});
  metrics.add("not_running", "Machines, cameras and outputs that the show file expects, and that do not run.",
              absent.size());
}

void add_node(Metrics& metrics, const NodeStatus& node) {
  metrics.label({{"node", node.name}});
  metrics.add("node_up", "1 while the node answers and can save frames.", node.serving());
  if (node.state == NodeState::down) return;
  metrics.add("node_catching_up", "1 while the node waits for its history.", node.state == NodeState::catching_up);
  metrics.add("node_ring_lost", "1 once the node's ring was deleted or truncated.", node.state == NodeState::ring_lost);
  metrics.add("node_saving", "1 while the node can write its ring.", node.store.saving);
  metrics.add("node_commit_seconds", "The latest write and sync.", to_seconds(node.store.commit_time));
  metrics.add("node_cpu_seconds_total", "CPU time of all its threads.", to_seconds(node.store.cpu_time));
  metrics.add("node_streams_left_out", "Live streams that it has no CPU for.", node.store.streams_left_out);
  metrics.add("node_ring_bytes", "The size of the ring.", node.store.ring_bytes);
  metrics.add("node_ring_used_bytes", "The part of the ring that holds frames.", node.store.used_bytes);
  metrics.add("node_memory_bytes", "Frames held in memory.", node.store.memory_bytes);
  metrics.add("node_received_bytes_total", "Frame bytes received.", node.store.received_bytes);
  metrics.add("node_sent_bytes_total", "Frame bytes sent.", node.store.sent_bytes);
  metrics.add("node_written_bytes_total", "Bytes written to the ring.", node.store.written_bytes);
}

void add_link(Metrics& metrics, std::string_view peer_kind, const std::string& peer, const LinkReport& link) {
  metrics.label({{"kind", std::string(peer_kind)}, {"peer", peer}, {"node", link.node}});
  metrics.add("link_up", "1 while an agent or output is connected to the node.", link.down_for == 0ns);
  metrics.add("link_round_trip_seconds", "As TCP measures it.", to_seconds(link.round_trip));
  metrics.add("link_loss_ratio", "Packets that were sent again: the most of the last 15 to 30 s.",
              link.loss_ppm * 1e-6);
  metrics.add("link_queue_seconds", "The longest wait of the last 15 to 30 s.", to_seconds(link.queue));
  if (link.spare == LinkReport::kUnknownSpare) return;
  metrics.add("link_spare_seconds", "The least time in hand for a live frame, in the last 15 to 30 s.",
              to_seconds(link.spare));
}

// In a large cluster, each peer and each node get one series, for the worst of their links. The other end is then "".
template <class Processes>
void add_links(Metrics& metrics, std::string_view kind, const Processes& processes, bool each_link) {
  std::map<std::string, LinkReport> by_node;
  for (const ProcessStatus& process : processes) {
    if (!process.online || process.links.empty()) continue;
    LinkReport worst;
    for (const LinkReport& link : process.links) {
      if (each_link) add_link(metrics, kind, process.label, link);
      worst.take_worst_of(link);
      by_node.try_emplace(link.node, link).first->second.take_worst_of(link);
    }
    if (!each_link) add_link(metrics, kind, process.label, worst);
  }
  if (each_link) return;
  for (const auto& [node, link] : by_node) add_link(metrics, kind, {}, link);
}

void add_machine(Metrics& metrics, const MachineStatus& machine) {
  if (!machine.online && !machine.vanished) return;
  metrics.label({{"machine", machine.label}});
  metrics.add("machine_up", "1 while the agent reports.", machine.online);
  if (!machine.online) return;
  metrics.add("machine_clock_certified", "1 while the clock can be vouched for.", machine.clock.certified);
  metrics.add("machine_clock_bound_seconds", "The most that the clock can be off.", to_seconds(machine.clock.bound));
  metrics.add("machine_clock_drift_ratio", "The clock's rate error.", machine.clock.drift_ppm * 1e-6);
  metrics.add("machine_lag_seconds", "How long frames take to reach a node.", to_seconds(machine.uplink.lag));
  metrics.add("machine_one_copy", "1 while its uplink has no room for two copies.", machine.uplink.one_copy);
  metrics.add("machine_unsaved_bytes", "The backlog.", machine.uplink.unsaved_bytes);
  metrics.add("machine_dropped_frames_total", "Frames dropped from a full backlog.", machine.uplink.dropped_frames);
}

void add_camera(Metrics& metrics, const CameraStatus& camera) {
  if (camera.state == CameraAirState::stopped) return;
  metrics.label({{"camera", camera.name}, {"machine", camera.machine}});
  metrics.add("camera_on_air", "1 while the camera is aligned and on time.", camera.state == CameraAirState::on_air);
  if (!camera.age) return;
  metrics.add("camera_margin_seconds", "How much later its frames could come and still be guaranteed.",
              to_seconds(kGuaranteedAge - *camera.age));
}

void add_hold(Metrics& metrics, const HoldStanding& hold) {
  metrics.label({{"output", hold.name}, {"hold", fmt::format("{:x}", hold.id)}});
  metrics.add("hold_lacked_seconds", "How much of the show the nodes keep for a recording.",
              to_seconds(hold.lacked_for));
  if (hold.time_left == kNoEndInSight) return;
  metrics.add("hold_time_left_seconds", "Until a full disk overwrites what a recording lacks.",
              to_seconds(hold.time_left));
}

// An output's own counters begin anew with each process, so an alert would miss what it is told as it starts.
void add_event_ages(Metrics& metrics, const Overview& overview) {
  std::map<std::string, WallTime> latest;
  for (const Incident& incident : overview.incidents)
    latest[incident.cause] = std::max(latest[incident.cause], incident.until);
  for (const auto& [cause, until] : latest) {
    metrics.label({{"cause", cause}});
    metrics.add("last_event_age_seconds", "Since the history last had an event of that cause.",
                to_seconds(std::max(overview.time_of_day - until, 0ns)));
  }
}

void add_output(Metrics& metrics, const OutputStatus& output) {
  if (!output.online && !output.vanished) return;
  metrics.label({{"output", output.label}});
  metrics.add("output_up", "0 from when it ends without saying goodbye, until that is dismissed.", output.online);
  if (!output.online) return;
  metrics.add("output_shed_cameras", "Cameras that its links have no room for.",
              output.cameras_with(Supply::shed).size());
  metrics.add("output_yielding", "1 while a node holds it back for more urgent traffic.",
              std::ranges::any_of(output.links, &LinkReport::yielded));
  metrics.add("output_behind_seconds", "From the output's last instant to now.", to_seconds(output.behind));
  metrics.add("output_frames_total", "Frames handed to the application.", output.report.frames);
  // Every reason starts at zero, or increase() would miss an output's first gap.
  std::map<std::string_view, uint64_t> by_reason;
  for (uint8_t reason = 0; reason < kGapReasons; ++reason) by_reason[name_of(GapReason{reason})] = 0;
  for (const GapTotal& gap : output.report.gaps) by_reason[name_of(gap.reason)] += gap.frames;
  for (const auto& [reason, frames] : by_reason) {
    metrics.label({{"output", output.label}, {"reason", std::string(reason)}});
    metrics.add("output_gap_frames_total", "Frames named in gaps.", frames);
  }
}

}  // namespace

std::string render_metrics(const Overview& overview, const EventCounts& events) {
  Metrics metrics;
  add_cluster(metrics, overview);
  add_not_running(metrics, overview);
  for (const NodeStatus& node : overview.nodes) add_node(metrics, node);
  for (const MachineStatus& machine : overview.machines) add_machine(metrics, machine);
  for (const CameraStatus& camera : overview.cameras) add_camera(metrics, camera);
  for (const OutputStatus& output : overview.outputs) add_output(metrics, output);
  for (const HoldStanding& hold : overview.holds) add_hold(metrics, hold);
  add_event_ages(metrics, overview);
  add_links(metrics, "agent", overview.machines, overview.nodes.size() <= kMostNodesForEachLink);
  add_links(metrics, "output", overview.outputs, overview.nodes.size() <= kMostNodesForEachLink);
  for (const auto& [event, count] : events) {
    metrics.label({{"event", event}});
    metrics.add("events_total", "Rare paths taken by the node that serves this.", count);
  }
  return std::move(metrics).text();
}

}  // namespace framealign
