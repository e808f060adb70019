#include "apps/status/diagnose/diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "apps/status/diagnose/cpu.h"
#include "apps/status/diagnose/networks.h"
#include "apps/status/diagnose/paths.h"
#include "apps/status/diagnose/racks.h"
#include "apps/status/diagnose/relays.h"
#include "apps/status/diagnose/standbys.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kSlowCommit = 500ms;
constexpr Duration kShortCoast = 1min;  // a clock that has only this left has missed a conductor for too long
constexpr Duration kTimeToReconnect = 5s;

bool a_node_is_down(const Overview& overview) { return overview.nodes_answering() < overview.nodes.size(); }

void diagnose_election(const Overview& overview, ProblemList& problems) {
  const auto left = overview.time_to_blackout();
  const std::string countdown = left ? fmt::format("cameras go off air in {} s: ", *left / 1s) : "";
  if (!overview.majority_answers()) {
    std::vector<std::string> answering;
    for (const NodeStatus& node : overview.nodes) {
      if (node.seat && node.state != NodeState::down) answering.push_back(node.name);
    }
    problems.add(Severity::error, "no_majority",
                 fmt::format("{}there is no conductor, since only {} of {} seats answer ({})", countdown,
                             answering.size(), overview.seats(), some_of(answering)),
                 "start the others, or if they are gone for good, run `framealign promote` on a survivor");
  } else if (!overview.majority_can_vote()) {
    problems.add(Severity::error, "no_majority",
                 fmt::format("{}there is no conductor, and {} has a new disk, which cannot vote while a seat is down",
                             countdown, some_of(overview.blank_seats())),
                 "start the other seats, or if they are off for good, run `framealign promote` on a survivor");
  } else if (overview.awaits_founding()) {
    problems.add(Severity::error, "no_conductor", countdown + "every seat has a new disk, and none has voted yet",
                 "if the cluster has never run, run `framealign begin`; otherwise bring back a disk, or run "
                 "`framealign promote`");
  } else if (left && *left < kShortCoast) {
    problems.add(Severity::error, "no_conductor", countdown + "the seats answer, but have chosen no conductor",
                 "check the network between them");
  } else if (!a_node_is_down(overview)) {
    problems.add(Severity::warning, "election", "the nodes are choosing a conductor", "this takes seconds");
  }
}

std::string time_for_repair(const Overview& overview) {
  const Duration left = overview.repair_time_left().value_or(0ns);
  return left > 0ns ? fmt::format("; repair needs about {} more", describe(std::max<Duration>(left, 1s))) : "";
}

void diagnose_copies(const Overview& overview, ProblemList& problems) {
  const auto is_away = [](const NodeStatus& node) {
    return node.state == NodeState::down || node.state == NodeState::catching_up;
  };
  if (overview.nodes_answering() < kCopies) {
    problems
        .add(overview.nodes.size() < kCopies ? Severity::warning : Severity::error, "one_node",
             "only one node is running, so nothing has two copies and its failure ends the show", "run three")
        .is_routine = true;
  } else if (overview.single_copy_frames() > 0 && std::ranges::none_of(overview.nodes, is_away)) {
    problems.add(Severity::warning, "single_copies",
                 fmt::format("{} frames have no second copy{} yet, and are being repaired",
                             overview.single_copy_frames(), overview.has_racks() ? " in another rack" : ""),
                 "keep the nodes running" + time_for_repair(overview));
  }
  if (const auto history = overview.history_capacity(1); history && *history < kLeastHistory) {
    problems.add(Severity::error, "short_history",
                 fmt::format("recorders would lose frames if a machine were cut off for a minute: with one {} down, "
                             "the rings hold only {} of this show",
                             overview.unit_of_failure(), describe(*history)),
                 fmt::format("give each node {:.0f} GB of disk, and remove or raise ring_gb",
                             std::ceil(overview.ring_bytes_for(kDefaultHistory) / 1e9)));
  }
}

void diagnose_serving(const NodeStatus& node, bool is_alone, ProblemList& problems) {
  const std::string name = "node " + node.name;
  if (node.state == NodeState::catching_up && is_alone) {
    problems.add(Severity::warning, "node_catching_up", name + " is not ready until it has met another node",
                 "start the nodes that it had, or add one");
  } else if (node.state == NodeState::catching_up && node.store.catching_up_with == std::vector{node.name}) {
    problems.add(Severity::warning, "node_catching_up",
                 name + " is checking its ring, and that its frames have second copies",
                 "stop no other node meanwhile");
  } else if (node.state == NodeState::catching_up) {
    problems.add(Severity::warning, "node_catching_up",
                 fmt::format("{} is catching up with {}, which may hold only copies", name,
                             fmt::join(node.store.catching_up_with, ", ")),
                 "stop no other node meanwhile");
  }
  if (node.cut_off) {
    problems.add(Severity::error, "node_cut_off", "the conductor cannot hear " + name,
                 "check the network between them");
  }
  diagnose_cpu(node, problems);
  if (!node.store.saving) {
    problems.add(Severity::error, "node_not_saving", name + " cannot write its ring", "check its disk and its log");
  } else if (node.store.commit_time > kSlowCommit) {
    problems.add(
        Severity::warning, "slow_disk",
        fmt::format("{} takes {} to write, which delays acknowledgements", name, describe(node.store.commit_time)),
        "give it a faster disk");
  }
}

void diagnose_node(const Overview& overview, const NodeStatus& node, ProblemList& problems) {
  const std::string name = "node " + node.name;
  if (node.namesake) {
    const std::string_view where = *node.namesake == node.address ? "elsewhere, but claims to be at" : "at";
    problems.add(Severity::error, "node_name_clash",
                 fmt::format("a second {} runs {} {}, and is ignored", name, where, node.namesake->text()),
                 "stop it, or give it a name of its own");
  }
  if (node.state == NodeState::down) {
    std::string advice = "start it again, or a new one with its name";
    if (const uint64_t frames = overview.single_copy_frames(); frames > 0) {
      advice += fmt::format(", and keep the others running, since {} frames have no second copy yet{}", frames,
                            time_for_repair(overview));
    }
    problems.add(Severity::error, "node_down", fmt::format("{} is down ({})", name, node.error), advice).began_ago =
        node.silence;
  } else if (node.state == NodeState::ring_lost) {
    problems.add(Severity::error, "ring_lost", fmt::format("{} has lost its ring: {}", name, node.store.ring_loss),
                 "mend its disk, and restart it once no frame lacks a second copy");
  } else if (node.state == NodeState::draining) {
    problems.add(Severity::warning, "node_draining", name + " is draining", "let it end");
  } else if (node.state == NodeState::starting) {
    problems
        .add(Severity::warning, "node_starting", name + " is starting",
             node.store.recovering ? "it is reading its ring" : "it is waiting for the cluster's time")
        .is_routine = true;
  } else {
    diagnose_serving(node, overview.nodes.size() == 1, problems);
  }
}

}  // namespace

void diagnose_cluster(const Overview& overview, ProblemList& problems) {
  problems.about(Subject::cluster, {});
  if (overview.nodes_answering() == 0) {
    problems.add(Severity::error, "no_answer", "no node answers", "start one, or check the addresses and the key");
  } else {
    if (overview.conductor.empty()) diagnose_election(overview, problems);
    diagnose_copies(overview, problems);
    diagnose_racks(overview, problems);
  }
  for (const NodeStatus& node : overview.nodes) {
    problems.about(Subject::node, node.name);
    diagnose_node(overview, node, problems);
    if (!node.catalog_problem.empty() && node.store.saving)
      problems.add(
          Severity::warning, "catalog_unsaved",
          fmt::format("node {} cannot save its list of machines and recordings: {}", node.name, node.catalog_problem),
          "make room on its disk before it restarts");
  }
  diagnose_networks(overview, problems);
}

void diagnose_reach(const Overview& overview, const ProcessStatus& process, ProblemList& problems) {
  if (const auto blocked = describe_blocked_udp(process))
    problems.add_alike({}, Severity::warning, "udp_blocked", *blocked, std::string(kOpenUdp));
  std::vector<std::string> unreached;
  for (const LinkReport& link : process.latest.links) {
    const NodeStatus* node = overview.node(link.node);
    const bool is_up = node != nullptr && node->state == NodeState::up && !node->cut_off;
    if (is_up && link.down_for > kTimeToReconnect) unreached.push_back(link.node);
  }
  if (unreached.empty()) return;
  const std::string nodes = some_of(unreached);
  problems.add_alike(nodes, Severity::warning, "unreachable", fmt::format("{} cannot reach {}", process.label, nodes),
                     "check the network between them");
}

std::vector<Problem> diagnose(const Overview& overview) {
  ProblemList problems;
  diagnose_cluster(overview, problems);
  if (overview.nodes_answering() > 0) {  // or else the rest only seems to be offline
    diagnose_machines(overview, problems);
    diagnose_outputs(overview, problems);
    diagnose_holds(overview, problems);
    diagnose_standbys(overview, problems);
    diagnose_relays(overview, problems);
    diagnose_show(overview, problems);
  }
  return problems.take();
}

// It has the key of the process's silence, so one that was seen to be silent makes no second incident.
Problem restart_of(Subject subject, const std::string& name, Duration silence) {
  ProblemList problems;
  problems.about(subject, name);
  problems.add(Severity::error, "vanished", name + " ended without saying goodbye, and was started again", {})
      .began_ago = silence;
  return problems.take().front();
}

// These have the key of a camera that is offline.
std::vector<Problem> dropouts_in(const Overview& overview) {
  ProblemList problems;
  for (const CameraStatus& camera : overview.cameras) {
    if (camera.dropout == 0ns) continue;
    problems.about(Subject::camera, camera.name);
    Problem& problem = problems.add_alike(camera.machine, Severity::error, "no_frames",
                                          camera.name + " sent no frames for a moment", {});
    problem.began_ago = camera.silence + camera.dropout + 1s;  // a report covers the second before it
    problem.ended_ago = camera.silence;
    problem.off_air = {camera.name};
    problem.is_first_hand = true;
  }
  return problems.take();
}

}  // namespace framealign
