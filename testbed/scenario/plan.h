#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "agent/uplink/agent.h"
#include "node/relay/site_relay.h"
#include "node/server/node.h"
#include "testbed/scenario/clock_model.h"
#include "testbed/scenario/place.h"
#include "testbed/scenario/scenario.h"

// A scenario with every draw made. It depends on the scenario alone, so each process can work it out for itself.
namespace framealign {

struct NodePlan {
  uint32_t index = 0;
  std::string name;
  ClockPlan clock;
  std::string rack;  // empty if the scenario has none
  bool is_arbiter = false;
  uint64_t first_ring_bytes = 0;
  uint64_t ring_bytes = 0;  // what it may grow to
  std::optional<double> link_mbps;
};

struct CameraPlan {
  uint32_t index = 0;
  uint32_t machine = 0;
  std::string name;
  uint64_t seed = 0;  // for frame sizes, jitter and timelines
  FrameRate rate;
  double mbps = 0;
  uint32_t gop_frames = 1;
  uint32_t first_gop_frames = 1;  // shorter, to spread the cameras' keyframes
  double keyframe_ratio = 1;
  uint32_t b_frames = 0;
  Phase phase = Phase::genlock;
  Genlock declared = Genlock::undeclared;
  bool pts_is_a_clock = true;
  // Exposures are at true times `exposure_offset + n * period * (1 + exposure_ppm / 1e6)`.
  Duration exposure_offset{};
  double exposure_ppm = 0;
  double encoder_drift_ppm = 0;
  std::optional<Duration> wrap_after;  // from the start of each timeline; empty: it starts anywhere
  Duration buffer{};
  Duration buffer_jitter{};
  double hiccup_share = 0;             // of its bundles
  Duration hiccup{};                   // are up to this much later still
  Duration stamp_delay{};              // a planted mistake: anchors give this much later than capture
  std::optional<uint32_t> standby_of;  // the camera whose name and exposures it shares
};

struct MachinePlan {
  uint32_t index = 0;
  std::string name;
  ClockPlan clock;
  uint32_t first_camera = 0;
  uint32_t camera_count = 0;
  Duration uplink_delay{};  // idle, one way
  Duration downlink_delay{};
  std::optional<Duration> declared_asymmetry;
  std::optional<double> link_mbps;
  CableKeys cable;
  bool can_lock = true;  // false if its round trip is too long to vouch for: capture need not wait for it
};

struct OutputPlan {
  uint32_t index = 0;
  std::string name;  // the block's
  uint64_t seed = 0;
  ClockPlan clock;
  std::vector<uint32_t> cameras;  // the first pick, in order
  Pick pick = Pick::zipf;
  OutputMode mode = OutputMode::live;
  Duration delay = kDefaultDelay;
  bool auto_delay = false;
  Duration start{};
  Duration rewind{};
  std::optional<Duration> repick_every;
  int8_t priority = 0;
  bool both_holders = false;
  bool late_references = false;
  bool through_gateway = false;
  uint32_t other_clients = 0;
  bool rehash = true;
  Duration round_trip{};
  std::optional<double> link_mbps;
  CableKeys cable;
  bool restarts = false;         // an event kills it and starts it again, so it must report its cursor
  std::optional<uint32_t> site;  // whose line the round trip, the link and the cable are
};

struct SitePlan {
  uint32_t index = 0;
  std::string name;
  Duration round_trip{};
  std::optional<double> link_mbps;
  CableKeys cable;
};

struct RelayPlan {
  uint32_t index = 0;
  std::string name;
  ClockPlan clock;

  uint32_t site() const { return index / kRelaysPerSite; }
  uint32_t partner() const { return index ^ 1; }
};

struct RecordingPlan {
  uint32_t index = 0;
  std::string name;
  ClockPlan clock;
  std::vector<uint32_t> cameras;
  bool by_pattern = false;
  Duration start{};
  Duration rewind{};
  std::optional<Duration> stop;  // empty: once the show is over and its faults have healed
  Duration round_trip{};
  std::optional<double> link_mbps;
  bool is_off = false;  // in the first show file
};

// One firing of an event, on one target.
struct PlannedEvent {
  Duration at{};                   // from the start of capture
  std::optional<Duration> length;  // empty: it never ends
  // Its target is one number (`target.first`; for add_node, the new node's), or else `timebase` or `busiest`, which
  // the driver resolves as it fires.
  Event event;
};

struct Plan {
  Scenario scenario;
  Duration duration{};
  uint32_t first_nodes = 0;  // the rest of `nodes` wait for their add_node
  std::vector<NodePlan> nodes;
  std::vector<MachinePlan> machines;
  std::vector<CameraPlan> cameras;
  std::vector<OutputPlan> outputs;
  std::vector<RecordingPlan> recordings;
  std::vector<SitePlan> sites;
  std::vector<RelayPlan> relays;
  std::vector<PlannedEvent> events;     // in order of time
  std::vector<uint32_t> by_popularity;  // all cameras but the standbys, for zipf picks

  std::span<const CameraPlan> cameras_of(const MachinePlan& machine) const {
    return std::span(cameras).subspan(machine.first_camera, machine.camera_count);
  }
};

Plan make_plan(const Scenario& scenario);
Place place_of(const Plan& plan, TargetKind kind, uint32_t index);
uint32_t seats_for(uint32_t nodes);  // how many of the first nodes vote

// An output's cameras after its repick number `step` (from 1), given those before it. Both lists are in order.
std::vector<uint32_t> repick(const Plan& plan, const OutputPlan& output, uint64_t step, std::vector<uint32_t> cameras);

// `nodes` has an address for each of Plan::nodes, and then a second one for each if the show has two networks.
std::vector<Address> known_nodes(const Plan& plan, std::span<const Address> nodes);
NodeOptions node_options(const Plan& plan, uint32_t node, std::span<const Address> nodes);
AgentOptions agent_options(const Plan& plan, uint32_t machine, std::span<const Address> nodes, const Address& encoders);
OutputOptions output_options(const Plan& plan, uint32_t output, std::span<const Address> nodes,
                             std::span<const Address> relays = {});
SiteRelayOptions relay_options(const Plan& plan, uint32_t relay, std::span<const Address> nodes,
                               std::span<const Address> relays);

}  // namespace framealign
