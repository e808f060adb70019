#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/limits.h"
#include "base/core/track_name.h"
#include "base/wire/reports.h"

// The whole show at one moment, merged from every node's report. Lists are in natural order of name.
namespace framealign {

inline constexpr Duration kOfflineAfter = 3s;          // reports come once a second
inline constexpr Duration kCutoffAge = kDefaultDelay;  // as kGuaranteedAge, if nothing fails
inline constexpr Duration kUsualTrail = 7s;            // the most that a recorder stays behind when nothing holds it up
inline constexpr Duration kSuddenFall = 300ms;         // behind a camera's usual age
inline constexpr Duration kMarginStep = 5s;
inline constexpr size_t kMarginSteps = 60;

enum class NodeState : uint8_t { up, catching_up, ring_lost, starting, draining, down };

// In bytes a second.
struct Traffic {
  double in = 0;
  double out = 0;
  double written = 0;
  double cores = 0;       // that this keeps busy
  double loop_cores = 0;  // the part that only one thread can do
};

struct NodeStatus {
  std::string name;
  Address address;
  std::string rack;
  NodeState state = NodeState::down;
  bool seat = false;
  Votes votes;
  std::vector<std::string> unreached;  // these two: as in NodeReport
  std::string catalog_problem;
  bool cut_off = false;             // it answers us, but the conductor does not hear it
  std::string error;                // why it is down
  Duration silence{};               // since it last answered, if it has
  std::string page;                 // the URL of its status page
  std::optional<Address> namesake;  // of a second node that runs under its name
  std::vector<KernelLack> kernel_lacks;
  ClockReport clock;
  StoreReport store;
  Capacity capacity;
  uint64_t ring_limit = 0;  // the bytes that its ring could grow to
  Traffic traffic;
  Build build;
  uint16_t protocol = 0;  // in use, by its disk
  std::optional<Address> second_address;
  bool answers_by_second = false;
  NetworkReport networks;
  bool is_arbiter = false;
  bool lacks_keepsake = false;

  const Address& address_to_call() const { return answers_by_second && second_address ? *second_address : address; }
  bool serving() const { return state == NodeState::up || state == NodeState::catching_up; }
  bool takes_frames() const { return state == NodeState::up && !is_arbiter; }
};

enum class CameraAirState : uint8_t { on_air, late, shed, unsynced, unanchored, refused, starting, offline, stopped };
inline constexpr size_t kCameraAirStates = 9;

struct CameraStatus {
  std::string name;
  std::string machine;
  CameraAirState state = CameraAirState::offline;
  std::string reason;
  Genlock genlock = Genlock::undeclared;
  GenlockFinding genlock_finding = GenlockFinding::none;
  bool may_hide_loss = false;
  bool may_be_altered = false;
  FrameRate rate;
  uint32_t format = 0;
  double bytes_per_second = 0;
  std::optional<Duration> age;  // the worst lately, from capture to a node
  Duration encoder_age{};       // and to its agent
  Duration usual_age{};         // to its agent, when nothing holds it up
  Duration silence{};           // since its last frame, or else since its agent last listed it
  Duration dropout{};           // since the last overview: a break in its frames, too short to make it offline
  bool closed = false;          // its agent no longer lists it
  std::vector<std::string> holders;
  std::vector<size_t> watchers;  // places in Overview::outputs
  // The least margin to kGuaranteedAge in each kMarginStep, oldest first. Empty where no frame came.
  std::vector<std::optional<Duration>> margins;
};

// A camera with two sources.
struct StandbyStatus {
  std::string camera;
  std::string on_air;  // the machine, if either is
  std::string spare;   // the other, if it is known
  bool is_on_standby = false;
  std::string problem;  // empty, or why the spare could not take over
  Duration problem_for{};
};

// What is known alike of agents and outputs.
struct ProcessStatus {
  std::string label;  // its name, numbered if others have it too
  bool online = false;
  bool vanished = false;  // it ended without saying goodbye, and has been neither replaced nor dismissed
  Duration silence{};
  ProcessReport latest;
  std::vector<LinkReport> links;  // the worst of the last 15 to 30 s, so that a scrape misses nothing
};

// An encoder that wants a name which another has.
struct Rival {
  std::string camera;
  std::string reason;
};

struct MachineStatus : ProcessStatus {
  std::string name;
  ClockReport clock;
  UplinkReport uplink;
  size_t cameras = 0;
  double bytes_per_second = 0;
  std::vector<Rival> rivals;
};

// Frames that an output has missed in the last few seconds, for one reason.
struct RecentGap {
  GapReason reason = GapReason::late;
  uint64_t frames = 0;
  Duration first_ago{};
  Duration last_ago{};
};

struct OutputStatus : ProcessStatus {
  OutputReport report;
  Duration behind{};  // from its last instant to the present
  // How much further it has read in each second, over the last few. Empty until it has been watched for long enough.
  std::optional<double> pace;
  uint64_t gap_frames = 0;
  std::vector<RecentGap> recent_gaps;

  const RecentGap* recent(GapReason reason) const;
  std::vector<std::string> cameras_with(Supply supply) const;
};

// An agent or a gateway, as it runs its share of the show file.
struct RunnerStatus : ProcessStatus {
  ShowReport report;
};

enum class Subject : uint8_t { cluster, node, machine, camera, output };

// One cause, however many suffer from it.
struct Problem {
  Severity severity = Severity::warning;
  Subject subject = Subject::cluster;
  std::string name;   // of the first, if it is about several
  std::string cause;  // a word for its kind
  std::string what;
  std::string text;            // what is wrong, and what to do
  std::string key;             // the same for as long as it lasts
  std::string shared_key;      // of the line that it joins once a few are alike; empty if it joins none
  std::vector<Problem> parts;  // if it is such a line
  std::set<std::pair<Subject, std::string>> concerns;
  std::set<std::string> off_air;         // the cameras whose picture it stops
  std::vector<std::string> dismiss;      // the names whose dismissal ends it; none if it cannot be dismissed
  Duration began_ago{};                  // as far as the reports tell
  Duration ended_ago{};                  // it is still shown for a few seconds after that
  Duration time_left = Duration::max();  // until it costs frames
  bool is_routine = false;               // and so not worth a place in the history
  bool is_first_hand = false;            // its own machine tells of it, so even an observer that is cut off can be sure
};

struct Hit {
  std::string output;
  uint64_t frames = 0;  // that it has named in gaps, or that its recording lacks
  Duration freeze{};    // the longest
  FRAMEALIGN_FIELDS(output, frames, freeze)
};

// A problem, as the history remembers it.
struct Incident {
  std::string key;
  std::string cause;
  Severity severity = Severity::warning;
  std::string what;
  WallTime began{};
  WallTime until{};  // when it was last seen
  uint32_t outputs_hit = 0;
  std::vector<Hit> hits;           // the worst of them
  std::vector<std::string> names;  // of all that it concerned, in order. A logbook has them apart.
  FRAMEALIGN_FIELDS(key, cause, severity, what, began, until, outputs_hit, hits)
};

struct Overview {
  ClusterTime now{};       // zero without a timebase
  WallTime time_of_day{};  // zero until a node has answered
  uint32_t era = 0;
  uint16_t protocol = 0;        // in use
  std::string conductor;        // empty unless it answers
  double bytes_per_second = 0;  // from all cameras
  Duration history{};           // how far back the cluster reaches now
  std::vector<NodeStatus> nodes;
  std::vector<MachineStatus> machines;
  std::vector<CameraStatus> cameras;
  std::vector<StandbyStatus> standbys;
  std::vector<RelayReport> relays;
  std::vector<OutputStatus> outputs;
  std::vector<OutputStatus> earlier_outputs;  // no longer listed, and only with what they lack
  std::vector<HoldStanding> holds;            // each as it stands at the node where it is worst
  std::vector<RunnerStatus> runners;
  ShowRoll roll;
  std::vector<Problem> problems;    // errors first
  std::vector<std::string> notes;   // what this layout cannot survive, or an upgrade lacks, though nothing is wrong
  std::vector<Problem> blips;       // since the last overview: what was over before it could be a problem
  std::vector<Incident> incidents;  // the latest first
  std::map<std::string, WallTime> dismissals;

  const NodeStatus* node(std::string_view name) const;
  bool is_dismissed(const std::string& name, Duration began_ago) const;
  bool is_ongoing(const Incident& incident) const { return time_of_day - incident.until < kOfflineAfter; }
  size_t cameras_expected() const { return cameras.size() - count(CameraAirState::stopped); }
  size_t nodes_answering() const;
  size_t seats() const;
  size_t seats_answering() const;
  bool awaits_founding() const;                  // every seat answers, with a blank disk, and none of them votes
  std::vector<std::string> blank_seats() const;  // that answer, but cannot vote while another seat is down
  bool majority_can_vote() const { return 2 * (seats_answering() - blank_seats().size()) > seats(); }
  bool majority_answers() const { return 2 * seats_answering() > seats(); }
  // With no conductor: until the first machine's cameras go off air. Empty if none is on air.
  std::optional<Duration> time_to_blackout() const;
  size_t count(CameraAirState state) const;
  uint64_t single_copy_frames() const;
  std::optional<Duration> repair_time_left() const;  // empty while some of those are not being copied
  bool has_racks() const;                            // more than one
  std::string_view unit_of_failure() const { return has_racks() ? "rack" : "node"; }  // which is what is "down" below
  std::map<std::string, double> shares_with_one_down() const;  // bytes a second that each serving node then stores
  std::map<std::string, double> sent_with_one_down() const;    // and sends
  double ring_bytes_for(Duration history) const;               // that the busiest of them needs
  // How much of this show the shortest ring holds once it has grown, with no node down or one. Empty without a show.
  std::optional<Duration> history_capacity(size_t nodes_down) const;
};

std::string_view name_of(NodeState state);
std::string_view name_of(CameraAirState state);
std::string_view name_of(Subject subject);

bool naturally_before(std::string_view left, std::string_view right);  // "cam2" comes before "cam10"
std::string describe(Duration span);                                   // such as "1.62 s" or "14 min"
std::string describe_format(uint32_t format);                          // such as "H.264"
std::string some_of(const std::vector<std::string>& names);            // such as "a, b, c and 4 more"
constexpr double to_mbps(double bytes_per_second) { return bytes_per_second * 8e-6; }

}  // namespace framealign
