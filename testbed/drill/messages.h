#pragma once

#include <string>
#include <vector>

#include "base/wire/codec.h"
#include "testbed/check/rows.h"
#include "testbed/director/stage.h"
#include "testbed/drill/keys.h"

// Between the drill and the processes that it starts, on a local socket. Both ends are the same program.
namespace framealign::drill {

enum class PartKind : uint8_t { node, agent, generator, output, gateway, relay };
inline constexpr auto kPartKindNames =
    std::to_array<std::string_view>({"node", "agent", "generator", "output", "gateway", "relay"});

struct PartId {
  PartKind kind = PartKind::node;
  uint32_t index = 0;
  FRAMEALIGN_FIELDS(kind, index)

  std::string_view role() const { return kPartKindNames.at(static_cast<size_t>(kind)); }
  std::string text() const { return fmt::format("{} {}", role(), index); }
  Party party() const {
    if (kind == PartKind::node) return {TargetKind::node, index};
    if (kind == PartKind::relay) return {TargetKind::relay, index};
    if (kind == PartKind::gateway) return {TargetKind::output, index, true};
    return {kind == PartKind::output ? TargetKind::output : TargetKind::machine, index};
  }
  static PartId of(Party party) {
    if (party.kind == TargetKind::node) return {PartKind::node, party.index};
    if (party.kind == TargetKind::relay) return {PartKind::relay, party.index};
    if (party.gateway) return {PartKind::gateway, party.index};
    return {party.kind == TargetKind::output ? PartKind::output : PartKind::agent, party.index};
  }
  auto operator<=>(const PartId&) const = default;
};

// Relative to the workspace, where every part runs.
inline constexpr std::string_view kControlSocket = "control";
inline std::string ring_file(uint32_t node) { return fmt::format("node-{}.ring", node); }

// All that a part needs to start. It is handed over in shared memory, so no key reaches a file or a command line.
struct Briefing {
  PartId part;
  std::string scenario;
  std::vector<Address> nodes;
  std::vector<Address> status_pages;  // one for each node, or none
  bool beyond_loopback = false;
  std::string board;
  TrueTime origin{};  // of the clock models
  bool impaired_network = false;
  bool faulty_disk = false;
  bool logs = false;
  DrillKeys keys;
  TrueTime capture_start{};  // for an output
  std::vector<std::byte> cursor;
  std::vector<uint32_t> cores;  // its own, if it has any
  std::vector<Address> relays;
  FRAMEALIGN_FIELDS(part, scenario, nodes, status_pages, beyond_loopback, board, origin, impaired_network, faulty_disk,
                    logs, keys, capture_start, cursor, cores, relays)
};

enum class Control : uint8_t {
  // From a part.
  arrived = 200,
  aligned,
  node_state,
  problem,
  capture_rows,
  output_rows,
  log_line,
  // To a part.
  begin_capture,
  encoder_event,
  drain,
  close,
};

struct Arrived {
  static constexpr auto kType = Control::arrived;
  PartId part;
  FRAMEALIGN_FIELDS(part)
};

struct NodeState : NodeStanding {
  static constexpr auto kType = Control::node_state;
  FRAMEALIGN_FIELDS(leading, streams_served, left)
};

struct BeginCapture {
  static constexpr auto kType = Control::begin_capture;
  TrueTime start{};
  TrueTime end{};
  FRAMEALIGN_FIELDS(start, end)
};

template <Control Type>
struct Signal {
  static constexpr auto kType = Type;
  FRAMEALIGN_FIELDS()
};
using Aligned = Signal<Control::aligned>;
using Close = Signal<Control::close>;

template <Control Type, class T>
struct Carrying {
  static constexpr auto kType = Type;
  T value{};
  FRAMEALIGN_FIELDS(value)
};
using Problem = Carrying<Control::problem, std::string>;  // why a generator's cameras are not aligned
using Drain = Carrying<Control::drain, Departure>;
using CaptureRows = Carrying<Control::capture_rows, CaptureBatch>;
using OutputRows = Carrying<Control::output_rows, OutputBatch>;
using LogLine = Carrying<Control::log_line, std::string>;
using EncoderEvent = Carrying<Control::encoder_event, uint64_t>;  // a place in Plan::events

}  // namespace framealign::drill
