#pragma once

#include <string>
#include <vector>

#include "base/core/limits.h"
#include "base/wire/encoder_messages.h"
#include "base/wire/hold.h"
#include "base/wire/relief.h"
#include "base/wire/show_messages.h"
#include "base/wire/view.h"

// Agents and outputs report once a second to two nodes. A status client asks every node and merges the answers.
namespace framealign {

inline constexpr Duration kRememberOffline = 10min;  // how long status still lists what has gone
inline constexpr Duration kRememberAgents = 24h;     // one that went silent may hold frames for as long as it runs

inline constexpr Duration kAgentTick = 250ms;
// With the default delay: the oldest that a frame may be at a node and still be released, whichever node fails.
inline constexpr Duration kGuaranteedAge = kDefaultDelay - 100ms;

// All that joins an agent or an output to one node. `queue` and `spare` are the worst since its last report.
struct LinkReport {
  static constexpr Duration kUnknownSpare = Duration::max();
  std::string node;
  Duration round_trip{};
  Duration queue{};
  Duration spare = kUnknownSpare;  // how much later a live frame could have crossed it
  uint32_t loss_ppm = 0;           // of packets, lately
  uint64_t carried = 0;            // bytes a second
  bool yielded = false;            // the node held it back, for more urgent traffic on its wire
  Duration down_for{};
  bool udp_is_blocked = false;  // so its live frames go by TCP
  FRAMEALIGN_FIELDS(node, round_trip, queue, spare, loss_ppm, carried, yielded, down_for, wire::kPeersOnly,
                    wire::kMayEnd, udp_is_blocked)

  void take_worst_of(const LinkReport& other);
};
inline constexpr size_t kMostLinksReported = 8;
void keep_worst_links(std::vector<LinkReport>& links);  // up to kMostLinksReported, by name

// The defaults stand for a release that does not say.
struct Build {
  std::string release;
  uint16_t newest_version = kOldestVersion;
  FRAMEALIGN_FIELDS(release, newest_version)
  auto operator<=>(const Build&) const = default;

  static Build own() { return {kRelease, kNewestVersion}; }
};

// What a machine lacks of two networks.
struct NetworkReport {
  Network silent = 0;
  Duration silent_for{};         // while the other one answers; zero if neither is silent
  std::string shared_interface;  // that it reaches both by, if any
  FRAMEALIGN_FIELDS(silent, silent_for, shared_interface)

  void note_silent(Network network, Duration span) {
    if (span > silent_for) std::tie(silent, silent_for) = std::tie(network, span);
  }
  bool lacks(Network network) const { return silent_for > 0ns && silent == network; }
};

// What agents and outputs both say of themselves.
struct ProcessReport {
  Duration uptime{};
  bool goodbye = false;  // it has ended on purpose
  std::vector<KernelLack> kernel_lacks;
  std::vector<LinkReport> links;
  std::string host;  // in a NodeReport: the address that it came from
  Build build;
  NetworkReport networks;
  std::vector<std::string> key_cameras{"*"};  // in a NodeReport: the patterns of the key that it came with
  FRAMEALIGN_FIELDS(uptime, goodbye, kernel_lacks, links, host, wire::kPeersOnly, wire::kMayEnd, build, networks,
                    wire::kMayEnd, key_cameras)
};

struct ClockReport {
  bool certified = false;
  Duration bound{};
  Duration round_trip{};
  double drift_ppm = 0;
  std::string problem;    // empty, or what is wrong and what to do; a certified clock can have one too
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
  Duration usual_age{};  // the least `worst_age` of its run, which its encoder's settings account for
  uint32_t format = 0;
  bool shed = false;  // saved later and not live, since the uplink is too small
  std::vector<std::string> holders;
  bool may_hide_loss = false;   // as in OpenCamera
  bool is_standby = false;      // by declaration
  bool stands_by = false;       // the camera's other source is on air
  bool may_be_altered = false;  // as in OpenCamera
  FRAMEALIGN_FIELDS(name, rate, condition, reason, frames, bytes, worst_age, genlock, genlock_finding, usual_age,
                    format, shed, holders, wire::kPeersOnly, may_hide_loss, wire::kMayEnd, is_standby, stands_by,
                    wire::kMayEnd, may_be_altered)
};

struct UplinkReport {
  uint64_t unsaved_bytes = 0;
  uint64_t unsaved_frames = 0;
  uint64_t dropped_frames = 0;  // as agent_overflow, since the agent started
  Duration lag{};               // how long the best store takes to confirm that it received something
  std::string problem;
  bool one_copy = false;  // it has no room to send two, so a node passes on the second
  FRAMEALIGN_FIELDS(unsaved_bytes, unsaved_frames, dropped_frames, lag, problem, one_copy)
};

struct ClosedCamera {
  std::string name;
  Duration since{};
  bool on_purpose = false;
  FRAMEALIGN_FIELDS(name, since, on_purpose)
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
  std::vector<ClosedCamera> closed;  // within kRememberAgents
  ProcessReport process;
  std::vector<std::string> standby_for;  // the cameras whose standby it is named as, whether or not they run
  FRAMEALIGN_FIELDS(name, instance, number, clock, uplink, cameras, silence, closed, process, wire::kPeersOnly,
                    wire::kMayEnd, standby_for)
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
  closed = 9,  // only in the last group of a recorder, which a gateway never sends
  unavailable = 10,
  superseded = 11,
  missed = 12,
};
inline constexpr size_t kGapReasons = 13;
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

// A time in which an output had no picture of a camera. Its ends are the times of day of capture.
struct Freeze {
  static constexpr Duration kReportedFor = 10s;  // after its end
  static constexpr size_t kMostReported = 1024;
  uint64_t number = 0;  // counts the output's freezes
  std::string camera;
  WallTime from{};
  WallTime to{};                               // so far, if it goes on
  uint64_t frames = 0;                         // that gaps named, or that a recording lacks
  GapReason reason = GapReason::source_ended;  // of the first that it missed
  FRAMEALIGN_FIELDS(number, camera, from, to, frames, reason)

  bool nothing_was_sent() const { return reason == GapReason::source_ended; }
  bool is_plausible() const { return WallTime{} <= from && from <= to && to < WallTime(Duration::max() / 2); }
};

enum class Supply : uint8_t {
  wanted = 0,
  unknown = 1,    // no store has heard of the camera
  forbidden = 2,  // the output's key does not cover it
  shed = 3,
};

struct WatchedCamera {
  std::string name;
  Supply supply = Supply::wanted;
  FRAMEALIGN_FIELDS(name, supply)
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
  int8_t priority = 0;
  bool replay = false;
  std::vector<WatchedCamera> watched;  // as many as fit, and those with trouble first
  ProcessReport process;
  bool depends_on_one_node = false;         // no other answers its clock probes
  Duration since_a_hole = Duration::max();  // since `holes` last grew
  Duration stream_latency{};                // as in OutputOptions
  std::vector<Freeze> freezes;
  FRAMEALIGN_FIELDS(name, instance, number, complete, delay, last_instant, cameras, frames, gaps, silence, holes,
                    priority, replay, watched, process, wire::kPeersOnly, depends_on_one_node, since_a_hole,
                    stream_latency, freezes)
};

// From an agent or a gateway that has a show file.
struct ShowReport {
  static constexpr auto kType = MessageType::show_report;
  std::string name;  // its machine's
  uint64_t instance = 0;
  uint64_t number = 0;
  Runner runner = Runner::agent;
  uint32_t digest = 0;  // of its share
  std::string problem;  // empty, or why its file was refused
  std::vector<TaskReport> tasks;
  ShowRoll roll;       // empty in a NodeReport, which has one for all
  Duration silence{};  // in a NodeReport: since that node heard this
  ProcessReport process;
  FRAMEALIGN_FIELDS(name, instance, number, runner, digest, problem, tasks, roll, silence, process)
};

struct RelayReport {
  static constexpr auto kType = MessageType::relay_report;
  std::string name;
  uint64_t instance = 0;
  uint64_t number = 0;
  std::string address;  // as its outputs and its partner know it
  std::string partner;  // empty if it is alone
  bool hears_partner = false;
  bool pulls = false;  // from the nodes; otherwise from its partner
  uint32_t outputs = 0;
  uint32_t cameras = 0;
  uint64_t pulled = 0;  // bytes a second, from the nodes
  std::vector<std::string> shed;
  Duration silence{};  // in a NodeReport: since that node heard this
  ProcessReport process;
  FRAMEALIGN_FIELDS(name, instance, number, address, partner, hears_partner, pulls, outputs, cameras, pulled, shed,
                    silence, process)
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
  Duration loop_time{};                       // these three are as in CpuUse
  Duration cpu_time{};
  uint32_t cores = 0;
  Relief relief = Relief::none;
  uint32_t streams_left_out = 0;
  Duration repair_time_left{};  // until those frames have their copies, at its present pace; zero if it has none
  FRAMEALIGN_FIELDS(recovering, saving, ring_bytes, used_bytes, memory_bytes, received_bytes, sent_bytes, written_bytes,
                    commit_time, oldest, horizon, single_copy_frames, cameras, all_copied_at, catching_up_with,
                    ring_loss, wire::kMayEnd, loop_time, cpu_time, cores, relief, streams_left_out, wire::kMayEnd,
                    repair_time_left)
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
  bool with_logbook = false;
  FRAMEALIGN_FIELDS(with_logbook)
};

// From a node's status page to that node, which hands it out unread: what the page has seen happen.
struct KeepLogbook {
  static constexpr auto kType = MessageType::keep_logbook;
  static constexpr size_t kMaxBytes = size_t{768} << 10;
  std::string page;  // its URL
  std::string logbook;
  FRAMEALIGN_FIELDS(page, logbook)
};

// An admin accepts that these machines, cameras or outputs are missing. CommandDone answers it.
struct Dismiss {
  static constexpr auto kType = MessageType::dismiss;
  std::vector<std::string> names;
  FRAMEALIGN_FIELDS(names)
};

struct Dismissal {
  std::string name;
  WallTime at{};
  FRAMEALIGN_FIELDS(name, at)
};
inline constexpr size_t kMaxDismissals = 4096;

// The election, as one node sees it.
struct Votes {
  uint32_t seats = 0;                   // those of retired nodes too; zero from an earlier release
  std::vector<std::string> counted;     // the seats that it hears and whose votes count, its own too
  bool awaits_admission = false;        // its disk is new, and no majority has admitted it
  std::vector<std::string> configured;  // the seats that its settings name, where new clients look for the cluster
  bool names_second_addresses = false;  // for any of those
  std::vector<std::string> unmet;       // the seats that it has not heard since it started
  FRAMEALIGN_FIELDS(seats, counted, awaits_admission, wire::kMayEnd, configured, wire::kMayEnd, names_second_addresses,
                    unmet)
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
  uint64_t ring_limit = 0;  // the bytes that its ring could grow to
  WallTime time_of_day{};   // the cluster's, or else its machine's
  std::vector<KernelLack> kernel_lacks;
  std::string page;
  std::vector<Dismissal> dismissals;  // the last minute's, unless the logbook was asked for
  std::string logbook;
  std::vector<ShowReport> shows;
  ShowRoll roll;
  Votes votes;
  std::vector<Member> namesakes;       // nodes that it ignores, since they run under the name of another
  std::vector<std::string> unreached;  // members that are up, and that it cannot send copies to
  std::vector<HoldStanding> holds;
  std::vector<ShowRoll> rolls;       // one for each kind of key; `roll` is for earlier releases
  std::vector<std::string> refused;  // machines and recordings that its catalog had no room for
  std::string catalog_problem;       // empty, or why its catalog is not being saved
  Build build;
  uint16_t protocol = kOldestVersion;  // in use, by its disk
  NetworkReport networks;
  std::vector<RelayReport> relays;
  bool lacks_keepsake = false;  // it has none, or cannot write it
  // Status has no use for the view's last four lists.
  FRAMEALIGN_FIELDS(name, ready, draining, now, view.era, view.epoch, view.version, view.conductor, view.members,
                    view.beats, view.allowance, view.day, clock, store, agents, outputs, seats, capacity, ring_limit,
                    time_of_day, kernel_lacks, page, dismissals, logbook, shows, roll, votes, namesakes, unreached,
                    holds, wire::kMayEnd, rolls, refused, catalog_problem, wire::kMayEnd, build, protocol, networks,
                    relays, view.history, lacks_keepsake)
};

enum class CommandKind : uint8_t { drain = 0, promote = 1, commit_upgrade = 2, begin = 3 };

// An admin's order to the node at the other end.
struct Command {
  static constexpr auto kType = MessageType::command;
  CommandKind kind = CommandKind::drain;
  FRAMEALIGN_FIELDS(kind)
};

// An admin wants that machine's source of a camera on air. CommandDone answers it.
struct PutOnAir {
  static constexpr auto kType = MessageType::put_on_air;
  std::string camera;
  std::string machine;
  FRAMEALIGN_FIELDS(camera, machine)
};

struct CommandDone {
  static constexpr auto kType = MessageType::command_done;
  std::string error;  // empty if it was accepted
  FRAMEALIGN_FIELDS(error)
};

}  // namespace framealign
