#include "apps/status/diagnose/preshow.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "apps/status/diagnose/cpu.h"
#include "apps/status/diagnose/networks.h"
#include "apps/status/diagnose/paths.h"
#include "apps/status/diagnose/racks.h"
#include "apps/status/diagnose/relays.h"
#include "apps/status/diagnose/releases.h"
#include "apps/status/diagnose/standbys.h"
#include "cluster/links/placement.h"
#include "time/clock/assumed_round_trip.h"

namespace framealign {
namespace {

constexpr double kMostLoad = 0.8;  // of a link or disk: keyframes and repair need the rest

void add_problems(Finding& finding, const Overview& overview, std::initializer_list<Subject> subjects) {
  for (const Problem& problem : overview.problems) {
    const bool is_past = problem.cause == "holes";
    if (!is_past && !is_about_networks(problem) && std::ranges::count(subjects, problem.subject) > 0)
      finding.reasons.push_back(problem.text);
  }
}

size_t nodes_up(const Overview& overview) {
  return static_cast<size_t>(std::ranges::count(overview.nodes, NodeState::up, &NodeStatus::state));
}

size_t stores_up(const Overview& overview) {
  return static_cast<size_t>(std::ranges::count_if(overview.nodes, &NodeStatus::takes_frames));
}

Finding check_nodes(const Overview& overview) {
  Finding finding{"nodes", fmt::format("{} of {} up", nodes_up(overview), overview.nodes.size())};
  add_problems(finding, overview, {Subject::cluster, Subject::node});
  for (const NodeStatus& node : overview.nodes) {
    if (node.clock.problem == kRoundTripIsAssumed)
      finding.reasons.push_back(fmt::format("node {}: {}", node.name, kRoundTripIsAssumed));
    if (!node.lacks_keepsake) continue;
    finding.warnings.push_back(fmt::format(
        "node {} has no keepsake, so it forgets the cluster with its data folder; set keys.keepsakes to a folder that "
        "it can write, on another disk",
        node.name));
  }
  return finding;
}

Finding check_machines(const Overview& overview) {
  size_t locked = 0;
  Duration widest{};
  for (const MachineStatus& machine : overview.machines) {
    if (!machine.online || !machine.clock.certified) continue;
    ++locked;
    widest = std::max(widest, machine.clock.bound);
  }
  Finding finding{"clocks, uplinks",
                  fmt::format("{} of {} machines locked, to within {}", locked,
                              std::ranges::count_if(overview.machines,
                                                    [](const auto& each) { return each.online || each.vanished; }),
                              describe(widest))};
  add_problems(finding, overview, {Subject::machine});
  for (const MachineStatus& machine : overview.machines) {
    if (machine.online && machine.clock.problem == kRoundTripIsAssumed)
      finding.reasons.push_back(fmt::format("{}: {}", machine.label, kRoundTripIsAssumed));
  }
  return finding;
}

// Empty if there is none.
std::string names_of(const Overview& overview, const std::function<bool(const CameraStatus&)>& is_chosen) {
  constexpr size_t kMostNamed = 8;
  std::string names;
  size_t chosen = 0;
  for (const CameraStatus& camera : overview.cameras) {
    if (is_chosen(camera) && ++chosen <= kMostNamed) names += (names.empty() ? "" : ", ") + camera.name;
  }
  return chosen > kMostNamed ? fmt::format("{} and {} more", names, chosen - kMostNamed) : names;
}

Finding check_cameras(const Overview& overview, size_t wanted) {
  const size_t on_air = overview.count(CameraAirState::on_air);
  Duration slowest{};
  for (const CameraStatus& camera : overview.cameras) slowest = std::max(slowest, camera.age.value_or(0ns));
  Finding finding{"cameras", fmt::format("{} of {} anchored and on air; the slowest buffers {}", on_air,
                                         overview.cameras_expected(), describe(slowest))};
  if (const std::string names = names_of(overview, &CameraStatus::may_hide_loss); !names.empty()) {
    finding.summary += fmt::format("; bare UDP can hide lost packets of {}, where RTP or SRT would show them", names);
  }
  if (const std::string names = names_of(overview, &CameraStatus::may_be_altered); !names.empty()) {
    finding.summary += fmt::format("; SRT without AES-GCM would not show altered packets of {}", names);
  }
  add_problems(finding, overview, {Subject::camera});
  std::set<std::string> sources;  // a camera's sound is no further camera
  for (const CameraStatus& camera : overview.cameras) {
    if (camera.state == CameraAirState::on_air) sources.insert(camera_of(camera.name));
  }
  if (sources.size() < wanted) {
    finding.reasons.push_back(fmt::format("{} cameras are on air, and the show needs {}", sources.size(), wanted));
  }
  return finding;
}

// Only here, and not among the problems of a running show: the guess is mostly right.
Finding check_genlock(const Overview& overview) {
  const auto count = [&](Genlock genlock) {
    return std::ranges::count(overview.cameras, genlock, &CameraStatus::genlock);
  };
  Finding finding{"genlock",
                  fmt::format("{} declared genlocked, {} free-running, {} undeclared", count(Genlock::genlocked),
                              count(Genlock::free_running), count(Genlock::undeclared))};
  // Cameras that keep step by chance send just what genlocked ones do.
  if (count(Genlock::undeclared) > 1) finding.summary += ", whose exposures are kept together only by a guess";
  const std::string names =
      names_of(overview, [](const CameraStatus& camera) { return camera.genlock_finding == GenlockFinding::in_doubt; });
  if (!names.empty()) {
    finding.reasons.push_back(fmt::format(
        "the stamps leave genlock in doubt for {}; declare each, as with `ingest --genlocked` or `--free-running`",
        names));
  }
  return finding;
}

Finding check_outputs(const Overview& overview) {
  Finding finding{"outputs",
                  fmt::format("{} connected", std::ranges::count(overview.outputs, true, &OutputStatus::online))};
  add_problems(finding, overview, {Subject::output});
  for (const OutputStatus& output : overview.outputs) {
    const bool is_recording = output.online && output.report.complete && !output.report.replay;
    if (!is_recording || output.behind < kUsualTrail || output.pace.value_or(1) >= 1) continue;
    finding.reasons.push_back(fmt::format(
        "recorder {} is {} behind, and takes the show at only {:.0f}% of its speed; check its disk, CPU and link",
        output.label, describe(output.behind), std::floor(100 * *output.pace)));
  }
  return finding;
}

struct Resource {
  std::string_view name;
  uint64_t Capacity::* capacity;
  std::string_view setting;
  std::string_view unit;
  double bytes_per_unit;
};

// A node needs its share of the cameras, or its `least_needs` in bytes a second.
Finding check_headroom(const Overview& overview, const Resource& resource, std::map<std::string, double> least_needs) {
  Finding finding{fmt::format("{} headroom", resource.name)};
  std::map<std::string, double> shares = overview.shares_with_one_down();
  double worst = 0;
  double most_needed = 0;
  for (const NodeStatus& node : overview.nodes) {
    if (!node.takes_frames()) continue;
    const double need = std::max(shares[node.name], least_needs[node.name]);
    most_needed = std::max(most_needed, need);
    const auto capacity = static_cast<double>(node.capacity.*resource.capacity);
    if (capacity == 0) {
      finding.reasons.push_back(
          fmt::format("node {} cannot tell its {}'s speed; set {}", node.name, resource.name, resource.setting));
      continue;
    }
    worst = std::max(worst, need / capacity);
    if (need <= capacity * kMostLoad) continue;
    finding.reasons.push_back(
        fmt::format("with one {5} down, node {0} needs {1:.0f} {2} of its {3}'s {4:.0f}; add a "
                    "node, or give it a faster {3}",
                    node.name, need / resource.bytes_per_unit, resource.unit, resource.name,
                    capacity / resource.bytes_per_unit, overview.unit_of_failure()));
  }
  finding.summary =
      fmt::format("with one {} down, {:.0f} {} a node, or {:.0f}% of the slowest", overview.unit_of_failure(),
                  most_needed / resource.bytes_per_unit, resource.unit, 100 * worst);
  return finding;
}

Finding check_links(const Overview& overview) {
  double out = 0;
  for (const NodeStatus& node : overview.nodes) out += node.traffic.out;
  out /= static_cast<double>(std::max<size_t>(stores_up(overview), 2) - 1);
  std::map<std::string, double> sent = overview.sent_with_one_down();
  for (auto& [node, rate] : sent) rate = std::max(rate, out);
  return check_headroom(overview, {"link", &Capacity::link, "link_mbps", "Mbps", 1e6 / 8}, std::move(sent));
}

Finding check_disks(const Overview& overview) {
  return check_headroom(overview, {"disk", &Capacity::disk, "disk_mb_per_s", "MB/s", 1e6}, {});
}

Finding check_history(const Overview& overview, Duration wanted) {
  const std::optional<Duration> history = overview.history_capacity(1);
  if (!history) return {"history", "unknown", {"no frames are coming in; start the encoders first"}};
  Finding finding{"history", fmt::format("{} with one {} down", describe(*history), overview.unit_of_failure())};
  if (*history < wanted) {
    finding.reasons.push_back(
        fmt::format("for {}, set ring_gb to {:.0f} or more on every node, and make room for that on its disk",
                    describe(wanted), std::ceil(overview.ring_bytes_for(wanted) / 1e9)));
  }
  return finding;
}

bool has_vote(const NodeStatus& node) { return node.seat && node.state == NodeState::up; }

// A node of an earlier release does not say whom it hears.
bool hears(const NodeStatus& node, const NodeStatus& voter) {
  return node.votes.seats == 0 || std::ranges::count(node.votes.counted, voter.name) > 0;
}

bool can_elect_without(const Overview& overview, const NodeStatus& failed) {
  auto left = overview.nodes | std::views::filter([&](const auto& node) { return has_vote(node) && &node != &failed; });
  return std::ranges::any_of(left, [&](const NodeStatus& candidate) {
    const auto votes = std::ranges::count_if(left, [&](const NodeStatus& voter) { return hears(candidate, voter); });
    return 2 * static_cast<size_t>(votes) > overview.seats();
  });
}

Finding check_survival(const Overview& overview) {
  const size_t seats = overview.seats();
  const auto voting = static_cast<size_t>(std::ranges::count_if(overview.nodes, has_vote));
  const size_t left = std::max<size_t>(stores_up(overview), 1) - 1;
  const size_t votes = std::max<size_t>(voting, 1) - 1;
  Finding finding{"one node down", fmt::format("would leave {} running, with {} of {} seats", left, votes, seats)};
  if (left < kCopies) finding.reasons.emplace_back("nothing could then be saved twice; run at least three nodes");
  if (2 * votes <= seats) {
    finding.reasons.emplace_back(
        "no conductor could then be chosen; have three or five seats, and all of them up, and add a node for each that "
        "was retired");
    return finding;
  }
  for (const NodeStatus& node : overview.nodes) {
    for (const NodeStatus& other : overview.nodes) {
      if (other.state != NodeState::up || std::ranges::count(node.unreached, other.name) == 0) continue;
      finding.reasons.push_back(fmt::format(
          "node {} cannot send copies to node {}; let TCP pass between all nodes' ports", node.name, other.name));
    }
    if (!has_vote(node) || can_elect_without(overview, node)) continue;
    finding.reasons.push_back(fmt::format(
        "without node {}, too few seats hear each other to choose a conductor; let UDP pass between all nodes' ports",
        node.name));
  }
  return finding;
}

}  // namespace

std::vector<Finding> check_preshow(const Overview& overview, const PreshowOptions& options) {
  if (overview.nodes_answering() == 0) return {check_nodes(overview)};
  std::vector<Finding> findings{check_nodes(overview),
                                check_machines(overview),
                                check_cameras(overview, options.cameras),
                                check_genlock(overview),
                                check_outputs(overview),
                                check_paths(overview),
                                check_kernels(overview),
                                check_links(overview),
                                check_disks(overview),
                                check_cpu(overview, kMostLoad),
                                check_history(overview, options.history),
                                check_survival(overview),
                                check_racks(overview),
                                check_releases(overview)};
  if (has_two_networks(overview)) findings.push_back(check_networks(overview));
  if (!overview.standbys.empty()) findings.push_back(check_standbys(overview));
  if (!overview.relays.empty()) findings.push_back(check_relays(overview));
  return findings;
}

}  // namespace framealign
