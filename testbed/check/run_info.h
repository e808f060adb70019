#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "testbed/check/verdict.h"
#include "testbed/scenario/plan.h"

// What happened around the clients: the content of run.json, and all that the checker knows besides the rows.
namespace framealign {

inline constexpr int kRoundTripsToResend = 4;
inline constexpr double kOrdinaryHeadroom = 1.5;  // an ordinary link has half as much again as its traffic needs
inline constexpr double kUsableShare = 0.8;       // of a link that is too small, after headers and room for bursts

struct CameraInfo {
  uint32_t machine = 0;
  FrameRate rate;
  Phase phase = Phase::genlock;
  uint32_t gop_frames = 1;
  uint32_t b_frames = 0;
  double mbps = 0;
  double keyframe_megabits = 0;
  Duration round_trip{};
  Duration transit{};        // what a long, lossy or capped link adds to the usual time from encoder to node
  Duration burst_transit{};  // and what a capped link adds when a stall hands over 1.5 s of frames at once
  double link_mbps = 0;      // its machine's, if that is capped
  bool slow_link = false;    // its machine's link has less than half as much again as the machine's cameras need
  bool can_lock = true;      // round trips can vouch for its clock
  bool well_locked = true;   // and tightly so
  bool declared_free = false;
  std::optional<uint32_t> standby_of;
};

struct OutputInfo {
  std::string name;
  OutputMode mode = OutputMode::live;
  std::optional<Duration> delay;  // empty where it is not fixed
  Duration start{};
  Duration rewind{};
  Duration round_trip{};
  Duration transit{};      // what a long, lossy or capped link adds to the usual time from node to output
  bool slow_link = false;  // it has less than half as much again as its cameras need
  double link_mbps = 0;    // if it is capped
  bool both_holders = false;
  bool shares_link = false;  // with other clients of its gateway, which rank and shed for themselves
  int8_t priority = 0;
  std::optional<uint32_t> site;
  bool late_references = false;
};

struct EventInfo {
  Event event;  // its target is one number
  TrueTime from{};
  TrueTime until = TrueTime::max();
};

struct RunInfo {
  std::string name;
  uint64_t seed = 0;
  TrueTime start{};
  TrueTime end{};
  uint32_t nodes = 3;
  std::optional<uint32_t> racks;
  bool has_buildings = false;  // so its last rack is the arbiters' place
  uint32_t recordings = 0;
  Duration history = 60s;
  Duration timely = kDefaultTimely;
  bool needs_timely_frames = true;
  bool capped_nodes = false;
  std::vector<CameraInfo> cameras;
  std::vector<OutputInfo> outputs;
  std::vector<EventInfo> events;
  std::set<std::pair<uint32_t, RunId>> off_air_runs;  // with their cameras
  std::vector<ProcessUse> processes;
  std::vector<std::string> failures;
  std::optional<TrueTime> finished;  // when the clients stopped

  uint32_t machines() const { return cameras.empty() ? 0 : cameras.back().machine + 1; }
};

RunInfo describe_run(const Plan& plan, TrueTime capture_start);
EventInfo describe_event(const PlannedEvent& planned, uint32_t target, TrueTime now);

std::string to_json(const RunInfo& run);
Result<RunInfo> parse_run_json(std::string_view text);

}  // namespace framealign
