#pragma once

#include <map>
#include <vector>

#include "testbed/check/narrow_link.h"
#include "testbed/check/run_info.h"
#include "testbed/check/shortages.h"
#include "testbed/check/spans.h"

// When each part of a show was at fault. These spans are the only excuses that the checker accepts.
namespace framealign::checking {

// How long a fault's effects may outlast it.
inline constexpr Duration kMachineRecovery = 5s;  // to reconnect, and to lock a clock again
inline constexpr Duration kTimeToResume = 2s;     // as promised, for a machine or an output
inline constexpr Duration kNodeRecovery = 3s;     // until a node that has returned can stand in for another
inline constexpr Duration kClusterRecovery = 2s;  // the promise for resuming, once enough nodes are ready again
inline constexpr Duration kBeatRecovery = 10s;    // for a new era's beats to settle
inline constexpr Duration kWaitForFirstBeat = 1200ms;

// A machine that is cut off for this long loses nothing.
inline constexpr Duration kSurvivableCut = 60s;

struct MachineFaults {
  Spans trouble;    // it was stopped or cut off, or its clock changed too fast to follow: frames may be unsynced
  Spans stoppages;  // it was stopped or cut off, and had yet to resume: frames may be late
  NarrowLink link;
  Shortages shortages;
  Traffic traffic;  // one copy of its cameras
  Spans drifts;
  Spans outages;  // its frames may be unable to reach the cluster
  Spans deaths;   // its agent was not running; no time is added for recovery

  bool too_small(Span span) const { return shortages.too_small(span, traffic.mbps); }
};

struct CameraFaults {
  double ranked_mbps = 0;  // of it and those of its machine whose names sort earlier, which are more important
  Spans stalls;
  Spans silences;  // its encoder was not running
  Spans openings;  // word of a new take had yet to reach the outputs
};

struct OutputFaults {
  Spans trouble;
  Spans stoppages;  // its trouble, apart from shortages
  Shortages shortages;
  NarrowLink link;
  Spans pause_starts;
  Spans halts;                  // its process or its gateway's was paused or dead; no time is added for recovery
  Spans site_trouble;           // live: the part of its trouble that was its line's or its relays', which it cannot see
  Spans restarts;               // from its death until it has resumed
  TrueTime dead_from = kNever;  // killed, with no restart
};

// Where there are several racks, all the nodes of one count as one node here.
struct ClusterFaults {
  Spans one_node;      // excuses nothing; it is when failover is measured
  Spans narrow_node;   // a node's link was congested or throttled; it too excuses no frame
  Spans short_of_cpu;  // a node was, or had yet to take all cameras back
  Spans trouble;       // more than one node was down, or one of fewer than three
  Spans crowded;       // more than one node was down or had an ordinary queue or loss, which frames may have to cross
  Spans unsettled;     // the same, until beats have settled
  Spans cannot_save;   // the same, with bad disks counted too
  Spans copies_lost;   // two nodes lost their disks with no time for repair in between
  std::map<uint32_t, NarrowLink> queues;      // the ordinary ones, by node
  std::map<uint32_t, Spans> deaths;           // by node
  std::map<uint32_t, TrueTime> disk_lost_at;  // the last time, by node
  std::map<uint32_t, TrueTime> rack_lost_disk_at;
  Spans fewer_racks;  // two were at fault, so a frame may have had both copies in a third

  size_t disks_lost_since(TrueTime time) const;
  Duration hold_up(Span span) const;  // on the way in to a node and out of it, where no node need be clear
};

bool hinders_traffic(EventKind kind);  // by both networks, if there are two

// And until repair has had time to spread the copies again.
Spans with_two_racks_at_fault(std::span<const EventInfo> events, std::optional<uint32_t> racks);

class Faults {
 public:
  explicit Faults(const RunInfo& run);
  void update(size_t event);  // after RunInfo::events[event] was added or changed

  const MachineFaults& machine(uint32_t index) const { return machines_[index]; }
  const CameraFaults& camera(uint32_t index) const { return cameras_[index]; }
  const OutputFaults& output(uint32_t index) const { return outputs_[index]; }
  const ClusterFaults& cluster() const { return cluster_; }

  // Whether the nodes lacked CPU, and this is not one of the live outputs to which others must give way.
  bool may_yield_cpu(const OutputInfo& output, Span span) const;
  // Whether, at some point of `span`, this camera's frames had been unable to be saved for longer than `limit`.
  bool cut_off_too_long(uint32_t camera, Span span, Duration limit) const;
  // Whether no camera of that family of rates had run in a new era before this take, or its beat may be dormant.
  bool may_lack_a_beat(uint32_t camera, TrueTime take_began) const;
  // Whether a queue on the camera's machine has hidden the time for longer than its clock could coast.
  bool coasted_too_long(uint32_t camera, Span span) const;
  Duration floor_at_every_node(TrueTime time) const;
  bool could_not_lock(uint32_t camera, Span span) const;
  // Whether its clock has had to lock again while some node, which may conduct, stands behind a queue, or while
  // its own building may have no node.
  bool may_lack_a_clear_path(uint32_t camera, Span span) const;
  // Whether a machine is back during `span` that was away while the time may have jumped.
  bool may_bring_an_earlier_era(Span span) const;
  // Whether nothing but cuts had befallen the camera's clock by `until`, and it had learnt enough to coast to `time`.
  bool must_coast(uint32_t camera, TrueTime time, TrueTime until) const;

 private:
  template <class Visit>
  void for_events_on(TargetKind kind, uint32_t index, const Visit& visit) const;
  bool had_to_lock_again(uint32_t camera, Span span) const;
  bool is_brief_outage(const EventInfo& info) const;
  bool family_was_away(uint32_t camera, Span since) const;
  void rebuild_machine(uint32_t index);
  void rebuild_camera(uint32_t index);
  void add_event(OutputFaults& faults, const OutputInfo& output, const EventInfo& info) const;
  void add_faults_of_relays(OutputFaults& faults, const OutputInfo& output) const;
  void rebuild_output(uint32_t index);
  void rebuild_cluster();

  const RunInfo& run_;
  std::map<std::pair<TargetKind, uint32_t>, std::vector<size_t>> events_by_target_;
  std::vector<MachineFaults> machines_;
  std::vector<CameraFaults> cameras_;
  std::vector<OutputFaults> outputs_;
  ClusterFaults cluster_;
};

}  // namespace framealign::checking
