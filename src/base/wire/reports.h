#pragma once

#include <string>
#include <vector>

#include "base/wire/encoder_messages.h"
#include "base/wire/view.h"

// Agents and outputs report once a second to two nodes. A status client asks every node and merges the answers.
namespace framealign {

inline constexpr Duration kRememberOffline = 10min;  // how long status still lists what has gone
inline constexpr Duration kRememberAgents = 24h;     // one that went silent may hold frames for as long as it runs

inline constexpr Duration kAgentTick = 250ms;

struct ClockReport {
  bool certified = false;
  Duration bound{};
  Duration round_trip{};
  double drift_ppm = 0;
  std::string problem;    // empty, or what is wrong and what to do
  Duration coasts_for{};  // how much longer it would stay certified with no conductor
  FRAMEALIGN_FIELDS(certified, bound, round_trip, drift_ppm, problem, coasts_for)
};

struct CameraReport {
  std::string name;
  FrameRate rate;
  CameraCondition condition = CameraCondition::starting;
  std::string reason;
  uint32_t frames = 0;  // this and the next two: since the last report
  uint64_t bytes = 0;
  Duration worst_age{};  // from capture until the agent could send it
  Genlock genlock = Genlock::undeclared;
  GenlockFinding genlock_finding = GenlockFinding::none;
  FRAMEALIGN_FIELDS(name, rate, condition, reason, frames, bytes, worst_age, genlock, genlock_finding)
};

struct UplinkReport {
  uint64_t unsaved_bytes = 0;
  uint64_t unsaved_frames = 0;
  uint64_t dropped_frames = 0;  // as agent_overflow, since the agent started
  Duration lag{};               // how long the best store takes to confirm that it received something
  std::string problem;
  FRAMEALIGN_FIELDS(unsaved_bytes, unsaved_frames, dropped_frames, lag, problem)
};

struct ClosedCamera {
  std::string name;
  Duration since{};
  FRAMEALIGN_FIELDS(name, since)
};

struct AgentReport {
  static constexpr auto kType = MessageType::agent_report;
  std::string name;
  uint64_t instance = 0;
  uint64_t number = 0;  // counts kAgentTicks since it started, so the newest copy can be told
  ClockReport clock;
  UplinkReport uplink;
  std::vector<CameraReport> cameras;
  Duration silence{};                // in a NodeReport: since that node heard this
  std::vector<ClosedCamera> closed;  // in a NodeReport: those that earlier reports had
  FRAMEALIGN_FIELDS(name, instance, number, clock, uplink, cameras, silence, closed)
};

enum class GapReason : uint8_t {
  late = 0,
  awaiting_keyframe = 1,
  unsynced = 2,
  slow_output = 3,
  agent_overflow = 4,
  expired = 5,
  source_ended = 6,
  lost = 7,
  shed = 8,
};
inline constexpr size_t kGapReasons = 9;
std::string_view name_of(GapReason reason);

struct GapTotal {
  std::string camera;
  GapReason reason = GapReason::late;
  uint64_t frames = 0;
  uint64_t kept = 0;       // of `frames`: those that the application got all the same, unaligned
  uint64_t open_ends = 0;  // gaps to the end of a run, whose frames nobody could count
  FRAMEALIGN_FIELDS(camera, reason, frames, kept, open_ends)
};

// Frame periods in which a recording has no picture, whatever the cause.
struct HoleTotal {
  std::string camera;
  uint64_t frames = 0;
  FRAMEALIGN_FIELDS(camera, frames)
};

struct OutputReport {
  static constexpr auto kType = MessageType::output_report;
  std::string name;
  uint64_t instance = 0;
  uint64_t number = 0;
  bool complete = false;
  Duration delay{};
  ClusterTime last_instant{};
  uint32_t cameras = 0;
  uint64_t frames = 0;  // this and `gaps`: since the output started
  std::vector<GapTotal> gaps;
  Duration silence{};  // in a NodeReport: since that node heard this
  std::vector<HoleTotal> holes;
  FRAMEALIGN_FIELDS(name, instance, number, complete, delay, last_instant, cameras, frames, gaps, silence, holes)
};

struct StoreReport {
  bool recovering = true;
  bool saving = false;
  uint64_t ring_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t received_bytes = 0;  // this and the next two: since the node started
  uint64_t sent_bytes = 0;
  uint64_t written_bytes = 0;
  Duration commit_time{};           // the latest write and sync
  ClusterTime oldest{};             // zero while the ring is empty
  ClusterTime horizon{};            // the newest capture time that the ring has overwritten
  uint64_t single_copy_frames = 0;  // held here, with no copy confirmed elsewhere
  uint32_t cameras = 0;
  ClusterTime all_copied_at{};  // when everything here was last seen to have its copies; zero if it has not now
  std::vector<std::string> catching_up_with;  // the members that it waits for, before it is ready
  std::string ring_loss;                      // empty, or how its file was lost
  FRAMEALIGN_FIELDS(recovering, saving, ring_bytes, used_bytes, memory_bytes, received_bytes, sent_bytes, written_bytes,
                    commit_time, oldest, horizon, single_copy_frames, cameras, all_copied_at, catching_up_with,
                    ring_loss)
};

// What a node's machine can carry, in bytes a second. Zero is unknown.
struct Capacity {
  uint64_t link = 0;
  uint64_t disk = 0;
  FRAMEALIGN_FIELDS(link, disk)
};

// On a link opened with Purpose::control.
struct StatusRequest {
  static constexpr auto kType = MessageType::status_request;
  FRAMEALIGN_FIELDS()
};

struct NodeReport {
  static constexpr auto kType = MessageType::node_report;
  std::string name;
  bool ready = false;
  bool draining = false;
  ClusterTime now{};  // zero without a timebase
  View view;
  ClockReport clock;
  StoreReport store;
  std::vector<AgentReport> agents;
  std::vector<OutputReport> outputs;
  std::vector<Member> seats;
  Capacity capacity;
  wire::Appended ring_limit;  // the bytes that its ring could grow to
  // Nothing can be appended in the middle of a message, so the view goes without its appended lists.
  FRAMEALIGN_FIELDS(name, ready, draining, now, view.era, view.epoch, view.version, view.conductor, view.members,
                    view.beats, view.allowance, view.day, clock, store, agents, outputs, seats, capacity, ring_limit)
};

enum class CommandKind : uint8_t { drain = 0, promote = 1 };

// An admin's order to the node at the other end.
struct Command {
  static constexpr auto kType = MessageType::command;
  CommandKind kind = CommandKind::drain;
  FRAMEALIGN_FIELDS(kind)
};

struct CommandDone {
  static constexpr auto kType = MessageType::command_done;
  std::string error;  // empty if it was accepted
  FRAMEALIGN_FIELDS(error)
};

}  // namespace framealign
