#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/limits.h"
#include "base/wire/reports.h"

// The whole show at one moment, merged from every node's report. Lists are in natural order of name.
namespace framealign {

// With the default delay: the oldest that a frame may be at a node and still be released, whichever node fails.
inline constexpr Duration kGuaranteedAge = kDefaultDelay - 100ms;
inline constexpr Duration kCutoffAge = kDefaultDelay;  // and if nothing fails
inline constexpr Duration kMarginStep = 5s;
inline constexpr size_t kMarginSteps = 60;

enum class NodeState : uint8_t { up, catching_up, ring_lost, starting, draining, down };

// In bytes a second.
struct Traffic {
  double in = 0;
  double out = 0;
  double written = 0;
};

struct NodeStatus {
  std::string name;
  Address address;
  NodeState state = NodeState::down;
  bool seat = false;
  bool cut_off = false;  // it answers us, but the conductor does not hear it
  std::string error;     // why it is down
  ClockReport clock;
  StoreReport store;
  Capacity capacity;
  uint64_t ring_limit = 0;  // the bytes that its ring could grow to
  Traffic traffic;

  bool serving() const { return state == NodeState::up || state == NodeState::catching_up; }
};

enum class CameraAirState : uint8_t { on_air, late, unsynced, unanchored, refused, starting, offline };
inline constexpr size_t kCameraAirStates = 7;

struct CameraStatus {
  std::string name;
  std::string machine;
  CameraAirState state = CameraAirState::offline;
  std::string reason;
  Genlock genlock = Genlock::undeclared;
  GenlockFinding genlock_finding = GenlockFinding::none;
  FrameRate rate;
  double bytes_per_second = 0;
  std::optional<Duration> age;  // the worst lately, from capture to a node
  // The least margin to kGuaranteedAge in each kMarginStep, oldest first. Empty where no frame came.
  std::vector<std::optional<Duration>> margins;
};

struct MachineStatus {
  std::string name;
  bool online = false;
  Duration silence{};
  ClockReport clock;
  UplinkReport uplink;
  size_t cameras = 0;
  double bytes_per_second = 0;
};

struct OutputStatus {
  OutputReport report;
  std::string label;  // its name, numbered if others have it too
  bool online = false;
  Duration behind{};  // from its last instant to the present
  uint64_t gap_frames = 0;
  std::vector<GapTotal> recent_gaps;  // what the last few seconds added, by reason alone
};

enum class Subject : uint8_t { cluster, node, machine, camera, output };

struct Problem {
  Severity severity = Severity::warning;
  Subject subject = Subject::cluster;
  std::string name;
  std::string text;  // what is wrong, and what to do
};

struct Overview {
  ClusterTime now{};  // zero without a timebase
  uint32_t era = 0;
  std::string conductor;        // empty unless it answers
  double bytes_per_second = 0;  // from all cameras
  Duration history{};           // how far back the cluster reaches now
  std::vector<NodeStatus> nodes;
  std::vector<MachineStatus> machines;
  std::set<std::string> went_silent;  // machines, in mid-show; also those that are no longer listed
  std::vector<CameraStatus> cameras;
  std::vector<OutputStatus> outputs;
  std::vector<Problem> problems;  // errors first

  size_t nodes_answering() const;
  size_t seats() const;
  size_t seats_answering() const;
  bool majority_answers() const { return 2 * seats_answering() > seats(); }
  // With no conductor: until the first machine's cameras go off air. Empty if none is on air.
  std::optional<Duration> time_to_blackout() const;
  size_t count(CameraAirState state) const;
  uint64_t single_copy_frames() const;
  // Bytes a second that each serving node stores of this show, with so many of them down.
  double share_per_node(size_t nodes_down) const;
  // How much of this show the smallest ring then holds, once it has grown. Empty without a show or a node.
  std::optional<Duration> history_capacity(size_t nodes_down) const;
};

std::string_view name_of(NodeState state);
std::string_view name_of(CameraAirState state);
std::string_view name_of(Subject subject);

bool naturally_before(std::string_view left, std::string_view right);  // "cam2" comes before "cam10"
std::string describe(Duration span);                                   // such as "1.62 s" or "14 min"
constexpr double to_mbps(double bytes_per_second) { return bytes_per_second * 8e-6; }

}  // namespace framealign
