#include "apps/status/diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kSlowCommit = 500ms;
constexpr Duration kSlowUplink = 100ms;
constexpr Duration kLongBacklog = 3s;
constexpr Duration kShortCoast = 1min;  // a clock that has only this left has missed a conductor for too long

// Its margin fell at a stroke, so its encoder's settings are not the cause.
bool has_stalled(const CameraStatus& camera) {
  constexpr size_t kStepsBack = 3;
  constexpr Duration kSuddenFall = 500ms;
  const auto lately = std::span(camera.margins).last(std::min(kStepsBack, camera.margins.size()));
  return std::ranges::any_of(lately, [&](const std::optional<Duration>& margin) {
    return margin > 0ns && *margin - (kGuaranteedAge - *camera.age) > kSuddenFall;
  });
}

class Diagnosis {
 public:
  explicit Diagnosis(const Overview& overview) : overview_(overview) {
    examine_cluster();
    for (const NodeStatus& node : overview.nodes) examine(node);
    if (overview.nodes_answering() == 0) return;  // then the rest only seems to be offline
    for (const MachineStatus& machine : overview.machines) examine(machine);
    for (const CameraStatus& camera : overview.cameras) examine(camera);
    for (const OutputStatus& output : overview.outputs) examine(output);
    std::ranges::stable_sort(problems_, std::greater(), &Problem::severity);
  }

  std::vector<Problem> take() { return std::move(problems_); }

 private:
  void about(Subject subject, const std::string& name) { current_ = {.subject = subject, .name = name}; }

  template <class... Args>
  void add(Severity severity, fmt::format_string<Args...> format, Args&&... args) {
    current_.severity = severity;
    current_.text = fmt::format(format, std::forward<Args>(args)...);
    problems_.push_back(current_);
  }

  void examine_cluster() {
    about(Subject::cluster, {});
    const size_t answering = overview_.nodes_answering();
    if (answering == 0) return add(Severity::error, "no node answers; start one, or check the addresses and the key");
    if (overview_.conductor.empty()) examine_election();
    if (answering < kCopies) {
      add(overview_.nodes.size() < kCopies ? Severity::warning : Severity::error,
          "only one node is running, so nothing has two copies and its failure ends the show; run three");
    } else if (const uint64_t frames = overview_.single_copy_frames(); frames > 0) {
      add(Severity::warning, "{} frames have no second copy yet, and are being repaired; keep the nodes running",
          frames);
    }
    if (const auto history = overview_.history_capacity(1); history && *history < kLeastHistory) {
      add(Severity::error,
          "recorders would lose frames if a machine were cut off for a minute: with one node down, the rings hold only "
          "{} of this show; give each node {:.0f} GB of disk, and remove or raise ring_gb",
          describe(*history), std::ceil(overview_.share_per_node(1) * to_seconds(kDefaultHistory) / 1e9));
    }
  }

  void examine_election() {
    const auto left = overview_.time_to_blackout();
    const std::string countdown = left ? fmt::format("cameras go off air in {} s: ", *left / 1s) : "";
    if (!overview_.majority_answers()) {
      add(Severity::error,
          "{}there is no conductor, since only {} of {} seats answer; start the others, or if they are gone for good, "
          "run `framealign promote` on a survivor",
          countdown, overview_.seats_answering(), overview_.seats());
    } else if (left && *left < kShortCoast) {
      add(Severity::error, "{}the seats answer, but have chosen no conductor; check the network between them",
          countdown);
    } else {
      add(Severity::warning, "the nodes are choosing a conductor; this takes seconds");
    }
  }

  void examine(const NodeStatus& node) {
    about(Subject::node, node.name);
    if (node.state == NodeState::down) {
      return add(Severity::error, "node {} is down ({}); start it again, or a new one with its name", node.name,
                 node.error);
    }
    if (node.state == NodeState::ring_lost) {
      return add(Severity::error, "node {} has lost its ring: {}; restart it once no frame lacks a second copy",
                 node.name, node.store.ring_loss);
    }
    if (node.state == NodeState::draining) return add(Severity::warning, "node {} is draining; let it end", node.name);
    if (node.state == NodeState::starting) {
      return add(Severity::warning, "node {} is starting; it is {}", node.name,
                 node.store.recovering ? "reading its ring" : "waiting for the cluster's time");
    }
    if (node.state == NodeState::catching_up) {
      add(Severity::warning, "node {} is catching up with {}, which may hold only copies; stop no other node meanwhile",
          node.name, fmt::join(node.store.catching_up_with, ", "));
    }
    if (node.cut_off)
      add(Severity::error, "the conductor cannot hear node {}; check the network between them", node.name);
    if (!node.store.saving) {
      add(Severity::error, "node {} cannot write its ring; check its disk and its log", node.name);
    } else if (node.store.commit_time > kSlowCommit) {
      add(Severity::warning, "node {} takes {} to write, which delays acknowledgements; give it a faster disk",
          node.name, describe(node.store.commit_time));
    }
  }

  void examine(const MachineStatus& machine) {
    about(Subject::machine, machine.name);
    if (!machine.online) {
      silent_machines_.insert(machine.name);
      if (machine.cameras == 0 && machine.uplink.unsaved_frames == 0) return;
      return add(Severity::error, "{} has been silent for {}, with {} cameras; check its power, network and agent",
                 machine.name, describe(machine.silence), machine.cameras);
    }
    if (!machine.clock.certified) {
      unsynced_machines_.insert(machine.name);
      add(Severity::error, "{}: {}", machine.name, describe_clock(machine.clock));
    }
    const UplinkReport& uplink = machine.uplink;
    if (!uplink.problem.empty()) {
      add(Severity::error, "{}: {}", machine.name, uplink.problem);
    } else if (uplink.lag > kSlowUplink) {
      add(Severity::warning, "{} takes {} to reach a node; lower its bit rate, or give it a faster link", machine.name,
          describe(uplink.lag));
    } else if (machine.bytes_per_second > 0 &&
               static_cast<double>(uplink.unsaved_bytes) > machine.bytes_per_second * to_seconds(kLongBacklog)) {
      add(Severity::warning, "{} has {} frames waiting to be saved; leave it running", machine.name,
          uplink.unsaved_frames);
    }
    if (uplink.dropped_frames > 0) {
      add(Severity::warning, "{} dropped {} frames when its backlog was full; raise backlog_mb", machine.name,
          uplink.dropped_frames);
    }
  }

  void examine(const CameraStatus& camera) {
    about(Subject::camera, camera.name);
    if (silent_machines_.contains(camera.machine)) return;
    if (camera.genlock_finding == GenlockFinding::contradicted) {
      add(Severity::warning, "{} {}", camera.name, contradiction_of(camera.genlock));
    }
    switch (camera.state) {
      case CameraAirState::on_air:
      case CameraAirState::late:
        if (camera.age <= kGuaranteedAge) return;
        if (has_stalled(camera)) {
          return add(Severity::error, "{} stalled, and fell {} behind; check the load on {} and its link", camera.name,
                     describe(*camera.age), camera.machine);
        }
        return add(camera.state == CameraAirState::late ? Severity::error : Severity::warning,
                   "{} buffers {}; it needs under {}, so cut its encoder's look-ahead or B-frames", camera.name,
                   describe(*camera.age), describe(kGuaranteedAge));
      case CameraAirState::offline:
        return add(Severity::error, "{} sends no frames; check its encoder on {}", camera.name, camera.machine);
      case CameraAirState::unsynced:
      case CameraAirState::starting:
        if (unsynced_machines_.contains(camera.machine)) return;
        [[fallthrough]];
      default:
        add(camera.state == CameraAirState::starting ? Severity::warning : Severity::error, "{} is {}: {}", camera.name,
            name_of(camera.state), camera.reason);
    }
  }

  void examine(const OutputStatus& output) {
    about(Subject::output, output.label);
    if (!output.online) return;
    for (const GapTotal& gap : output.recent_gaps) {
      if (gap.reason == GapReason::slow_output) {
        add(Severity::error,
            "{} has just missed {} frames by being slow; check its CPU and link, or take fewer cameras", output.label,
            gap.frames);
      } else if (gap.reason == GapReason::expired || gap.reason == GapReason::lost) {
        add(Severity::error, "{} has just been told that {} frames are {}; bring absent nodes back, and raise ring_gb",
            output.label, gap.frames, name_of(gap.reason));
      }
    }
    if (const auto history = overview_.history_capacity(0); history && output.behind > *history / 2) {
      add(Severity::warning, "{} is {} behind, and the rings hold {}; check its disk and link before frames expire",
          output.label, describe(output.behind), describe(*history));
    }
  }

  const Overview& overview_;
  Problem current_;
  std::vector<Problem> problems_;
  std::set<std::string> silent_machines_;
  std::set<std::string> unsynced_machines_;
};

}  // namespace

std::vector<Problem> diagnose(const Overview& overview) { return Diagnosis(overview).take(); }

std::string describe_clock(const ClockReport& clock) {
  return clock.problem.empty() ? "its clock is not locked yet; give it a few seconds" : clock.problem;
}

}  // namespace framealign
