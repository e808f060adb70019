#include "apps/status/diagnose/paths.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "apps/web/loopback.h"

namespace framealign {
namespace {

constexpr double kTolerableLoss = 1e-6;
constexpr double kLeastLoss = 1e-4;
constexpr double kMostLoss = 0.9;
constexpr Duration kTimeToNoticeALoss = 50ms;  // the next frame or credit reveals it
constexpr int kRoundTripsToRecover = 6;        // fitted to the last table in journal/lane-sockets.md
constexpr size_t kMostReasons = 12;

double loss_of(const LinkReport& link) { return link.loss_ppm * 1e-6; }

// A link is judged by its latest figures: a keyframe's queue a moment ago says nothing of its size.
class PathCheck {
 public:
  explicit PathCheck(const Overview& overview) : overview_(overview) {
    for (const CameraStatus& camera : overview.cameras) {
      if (camera.state != CameraAirState::on_air) continue;
      if (camera.usual_age < kGuaranteedAge)
        slowest_on_[camera.machine] = std::max(slowest_on_[camera.machine], camera.usual_age);
      for (const size_t place : camera.watchers) {
        if (camera.usual_age < overview.outputs[place].report.delay)
          slowest_at_[place] = std::max(slowest_at_[place], camera.usual_age);
      }
    }
  }

  Finding run() {
    for (const MachineStatus& machine : overview_.machines) {
      if (!machine.online) continue;
      judge(machine, kGuaranteedAge - slowest_on_[machine.name], "mend the path, or have its encoders buffer less");
      if (!machine.uplink.one_copy) continue;
      finding_.reasons.push_back(
          fmt::format("{} has room for only one copy of its {:.0f} Mbps, so a node's death could cost it frames; give "
                      "it a link of {:.0f} Mbps",
                      machine.label, to_mbps(machine.bytes_per_second), 3 * to_mbps(machine.bytes_per_second)));
    }
    for (size_t place = 0; place < overview_.outputs.size(); ++place) {
      const OutputStatus& output = overview_.outputs[place];
      if (!output.online) continue;
      if (!output.cameras_with(Supply::shed).empty()) {
        finding_.reasons.push_back(fmt::format("the path of {} is too small for all its cameras", output.label));
      }
      judge(output, output.report.complete ? Duration::max() : output.report.delay - slowest_at_[place],
            "mend the path, or give it a longer delay");
    }
    finding_.summary = fmt::format("{} measured; at worst a round trip of {}, {:.1f}% loss and {} of queue", measured_,
                                   describe(worst_.round_trip), 100 * loss_of(worst_), describe(worst_.queue));
    if (const size_t count = finding_.reasons.size(); count > kMostReasons) {
      finding_.reasons.resize(kMostReasons);
      finding_.reasons.push_back(fmt::format("and {} more", count - kMostReasons));
    }
    return finding_;
  }

 private:
  void judge(const ProcessStatus& process, Duration in_hand, std::string_view advice) {
    if (const auto blocked = describe_blocked_udp(process))
      finding_.reasons.push_back(fmt::format("{}; {}", *blocked, kOpenUdp));
    const LinkReport* slowest = nullptr;
    for (const LinkReport& link : process.latest.links) {
      if (link.down_for > 0ns) continue;
      ++measured_;
      worst_.take_worst_of(link);
      if (slowest == nullptr || time_to_cross(link) > time_to_cross(*slowest)) slowest = &link;
    }
    if (slowest == nullptr || time_to_cross(*slowest) <= in_hand) return;
    const char* fault = slowest->queue > time_for_repairs(*slowest) ? "small" : "lossy";
    if (slowest->round_trip > std::max(slowest->queue, time_for_repairs(*slowest))) fault = "long";
    finding_.reasons.push_back(
        fmt::format("the path of {} is too {} ({}): a frame can need {} to cross it, and has {}; {}", process.label,
                    fault, describe(*slowest), describe(time_to_cross(*slowest)), describe(in_hand), advice));
  }

  const Overview& overview_;
  std::map<std::string, Duration>
      slowest_on_;  // these two: the slowest encoder that can be live, by machine and output
  std::map<size_t, Duration> slowest_at_;
  Finding finding_{"paths"};
  size_t measured_ = 0;
  LinkReport worst_;
};

std::string_view remedy_for(KernelLack lack) {
  switch (lack) {
    case KernelLack::bbr:
      return "BBR is not allowed to framealign's user, so a little loss would cut its links' speed: load tcp_bbr, and "
             "add "
             "bbr to net.ipv4.tcp_allowed_congestion_control";
    case KernelLack::socket_buffers:
      return "socket buffers are limited to under 8 MB: raise net.core.rmem_max and wmem_max to 8388608, and the last "
             "figures of net.ipv4.tcp_rmem and tcp_wmem to 33554432";
    case KernelLack::warm_idle_links:
      return "idle links start slowly, and could not take a dead node's share: set net.ipv4.tcp_slow_start_after_idle "
             "to 0";
  }
  return "the kernel lacks something that a later release needs";
}

}  // namespace

Duration time_for_repairs(const LinkReport& link) {
  const double loss = std::min(loss_of(link), kMostLoss);
  if (loss < kLeastLoss) return 0ns;
  const auto resends = static_cast<int64_t>(std::ceil(std::log(kTolerableLoss) / std::log(loss) - 1.001));
  return resends * kTimeToNoticeALoss + kRoundTripsToRecover * std::min<Duration>(link.round_trip, 1min);
}

// A queue that repairs explain is not counted twice.
Duration time_to_cross(const LinkReport& link) {
  return link.round_trip + std::max(link.queue, time_for_repairs(link));
}

std::string describe(const LinkReport& link) {
  return fmt::format("link with {}: round trip {}, {:.1f}% loss, queue {}{}", link.node, describe(link.round_trip),
                     100 * loss_of(link), describe(link.queue),
                     link.spare == LinkReport::kUnknownSpare ? "" : fmt::format(", {} ms to spare", link.spare / 1ms));
}

std::optional<std::string> describe_blocked_udp(const ProcessStatus& process) {
  std::vector<std::string> nodes;
  for (const LinkReport& link : process.latest.links) {
    if (link.udp_is_blocked) nodes.push_back(link.node);
  }
  if (nodes.empty()) return std::nullopt;
  return fmt::format("UDP is blocked between {} and {}, so live frames go by TCP, which needs a clean path",
                     process.label, fmt::join(nodes, ", "));
}

Finding check_paths(const Overview& overview) { return PathCheck(overview).run(); }

Finding check_kernels(const Overview& overview) {
  if (std::ranges::all_of(overview.nodes, [](const NodeStatus& node) { return is_loopback_name(node.address.host); })) {
    return {"kernels", "nothing is needed on loopback"};
  }
  std::map<KernelLack, std::vector<std::string>> lacking;
  size_t asked = 0;
  const auto note = [&](const std::string& name, const std::string& host, const std::vector<KernelLack>& lacks) {
    ++asked;
    for (const KernelLack lack : lacks)
      lacking[lack].push_back(host.empty() ? name : fmt::format("{} ({})", name, host));
  };
  for (const NodeStatus& node : overview.nodes) {
    if (node.state != NodeState::down) note("node " + node.name, node.address.host, node.kernel_lacks);
  }
  for (const MachineStatus& machine : overview.machines) {
    if (machine.online) note(machine.label, machine.latest.host, machine.latest.kernel_lacks);
  }
  for (const OutputStatus& output : overview.outputs) {
    if (output.online) note(output.label, output.latest.host, output.latest.kernel_lacks);
  }
  Finding finding{"kernels", fmt::format("{} nodes, agents and outputs asked", asked)};
  for (const auto& [lack, names] : lacking) {
    finding.reasons.push_back(fmt::format("on {}, {}", fmt::join(names, ", "), remedy_for(lack)));
  }
  if (!lacking.empty())
    finding.reasons.emplace_back("the package sets all of that; restart framealign there afterwards");
  return finding;
}

}  // namespace framealign
