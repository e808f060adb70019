#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/result.h"

namespace framealign {

enum class EventKind : uint8_t {
  kill,
  power_loss,
  pause,
  partition,
  congest,
  throttle,
  slow_disk,
  full_disk,
  stall,
  restart_encoder,
  step_clock,
  change_drift,
  add_node,
  drain_node,
  unreadable_disk,
  unplug,
  slow_cpu,
};
inline constexpr auto kEventKindNames =
    std::to_array<std::string_view>({"kill", "power_loss", "pause", "partition", "congest", "throttle", "slow_disk",
                                     "full_disk", "stall", "restart_encoder", "step_clock", "change_drift", "add_node",
                                     "drain_node", "unreadable_disk", "unplug", "slow_cpu"});

enum class TargetKind : uint8_t { node, machine, camera, output, recording, relay, line };
inline constexpr auto kTargetKindNames =
    std::to_array<std::string_view>({"node", "machine", "camera", "output", "recording", "relay", "line"});

enum class Selection : uint8_t { numbers, any, all, timebase, busiest };

enum class DiskFate : uint8_t { kept, empty, old, corrupt };
inline constexpr auto kDiskFateNames = std::to_array<std::string_view>({"kept", "empty", "old", "corrupt"});

enum class Peers : uint8_t { all, nodes, machines, outputs };
inline constexpr auto kPeersNames = std::to_array<std::string_view>({"all", "nodes", "machines", "outputs"});

enum class Direction : uint8_t { up, down, both };  // up is toward the cluster
inline constexpr auto kDirectionNames = std::to_array<std::string_view>({"up", "down", "both"});

// "node:2", "machine:0-9", "output:any" and so on.
struct Target {
  TargetKind kind = TargetKind::node;
  Selection selection = Selection::numbers;
  uint32_t first = 0;
  uint32_t last = 0;
  bool by_rack = false;       // "rack:1" selects a rack, and stands for all its nodes
  bool with_clients = false;  // "building:1" is such a rack, with the machines and outputs that stand there
  bool by_network = false;    // "network:1" selects a network, and stands for every node's cable to it

  static Result<Target> parse(std::string_view text);
  std::string_view noun() const;
  std::string text() const;
  bool operator==(const Target&) const = default;
};

// One [[events]] block. Each field is the key of that name in scenarios/starter.toml.
struct Event {
  double at_s = 0;
  EventKind kind = EventKind::kill;  // `do`
  Target target;
  std::optional<double> for_s;  // empty: it never ends
  std::optional<double> every_s;
  DiskFate disk = DiskFate::kept;  // kill, power_loss
  double notice_s = 0;             // kill: the node starts to drain this long before, as on SIGTERM
  Peers from = Peers::all;         // partition
  bool one_way = false;
  Direction direction = Direction::up;  // congest
  double floor_ms = 0;
  double queue_ms = 0;
  double clean_share = 0;
  double loss = 0;
  double mbps = 0;       // throttle, slow_disk, slow_cpu
  double ms = 0;         // step_clock
  double ppm = 0;        // change_drift
  bool gateway = false;  // kill, pause: the gateway beside the output, and not the output itself
  bool closes = false;   // restart_encoder: it ends its take first
  uint32_t network = 0;  // unplug
  bool operator==(const Event&) const = default;
};

inline std::string_view name_of(EventKind kind) { return kEventKindNames.at(static_cast<size_t>(kind)); }
inline std::string_view name_of(TargetKind kind) { return kTargetKindNames.at(static_cast<size_t>(kind)); }
bool can_target(EventKind event, TargetKind target);

}  // namespace framealign
