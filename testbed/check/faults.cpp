#include "testbed/check/faults.h"

#include <cmath>
#include <ranges>
#include <set>

#include "cluster/links/placement.h"
#include "testbed/check/network_faults.h"
#include "testbed/scenario/place.h"

namespace framealign::checking {
namespace {

constexpr Duration kRepairTime = 30s;
constexpr uint32_t kNodesForFailover = 3;
constexpr Duration kLongestCoast = 40s;
// Round trips follow a drift that changes this slowly, or by this little.
constexpr double kFollowedPpmPerSecond = 100.0 / 60;
constexpr double kFollowedPpm = 50;
constexpr Duration kOrdinaryOutage = 500ms;
constexpr Duration kTimeToOpen = 1s;

using SpansByNode = std::map<uint32_t, Spans>;

bool is_death(EventKind kind) { return kind == EventKind::kill || kind == EventKind::power_loss; }
// For one relay to miss the other, ask the nodes, and bring its idle links up to speed.
constexpr Duration kTimeToMissARelay = 150ms;
constexpr int kRoundTripsToChangeRelays = 6;

bool is_bad_disk(EventKind kind) {
  return kind == EventKind::slow_disk || kind == EventKind::full_disk || kind == EventKind::unreadable_disk;
}

bool outruns_probes(const EventInfo& info) {
  const double ppm = std::abs(info.event.ppm);
  return ppm > kFollowedPpm && ppm > kFollowedPpmPerSecond * to_seconds(info.until - info.from);
}

Traffic traffic_of(std::span<const CameraInfo> cameras, size_t copies) {
  Traffic traffic;
  for (const CameraInfo& camera : cameras) {
    traffic.mbps += camera.mbps * static_cast<double>(copies);
    traffic.keyframe_megabits += camera.keyframe_megabits * static_cast<double>(copies);
    traffic.round_trip = camera.round_trip;
  }
  return traffic;
}

void add_shortage(OutputFaults& faults, const OutputInfo& output, Span span, double mbps) {
  faults.trouble.add(span);
  // At a site, any other output's cameras may come first.
  faults.shortages.add(span,
                       output.site ? 0 : mbps / (output.both_holders || output.shares_link ? double{kCopies} : 1));
}

// Machines and outputs talk only to nodes.
bool cuts_nothing(const Event& event) {
  if (event.target.kind == TargetKind::relay) return false;
  return event.kind == EventKind::partition && event.target.kind != TargetKind::node && event.from > Peers::nodes;
}

Span span_of(const EventInfo& info, Duration recovery) { return {info.from, later_by(info.until, recovery)}; }

// While a node's copies are gone. A disk that comes back whole has lost nothing, however long it was away.
std::optional<Span> without_copies(const EventInfo& info) {
  if (!hinders_traffic(info.event.kind)) return std::nullopt;
  if (info.event.disk != DiskFate::kept || info.until == kNever) return span_of(info, kRepairTime);
  return std::nullopt;
}

struct NodeSpans {
  SpansByNode disturbed;  // down, or behind an ordinary queue
  SpansByNode down;
  SpansByNode unready;
  SpansByNode not_saving;
  SpansByNode emptied;

  // Says for how long the event counts as the node's fault, if it does.
  std::optional<Span> add(const EventInfo& info, uint32_t node) {
    const Event& event = info.event;
    const bool drains = event.kind == EventKind::drain_node;
    const Span span = span_of(info, drains ? 0s : kNodeRecovery);
    if (is_bad_disk(event.kind)) {
      not_saving[node].add(span);
      return span;
    }
    if (!drains && !hinders_traffic(event.kind)) return std::nullopt;
    disturbed[node].add(span);
    if (NarrowLink::is_ordinary(event)) return span;
    down[node].add(span);
    unready[node].add(is_death(event.kind) ? span : span_of(info, 0s));
    not_saving[node].add(span);
    if (const auto gone = without_copies(info)) emptied[node].add(*gone);
    return span;
  }
};

// When two nodes were down at once, or one was during `fragile`.
Spans too_many(const SpansByNode& nodes, const Spans& fragile, Duration recovery) {
  std::vector<Span> all = fragile.all();
  for (const auto& [node, spans] : nodes) all.insert(all.end(), spans.all().begin(), spans.all().end());
  std::ranges::sort(all, {}, &Span::from);
  Spans result;
  TrueTime down_until = TrueTime::min();
  for (const Span& span : all) {
    if (span.from <= down_until) result.add({span.from, later_by(std::min(span.until, down_until), recovery)});
    down_until = std::max(down_until, span.until);
  }
  return result;
}

// A node that fails just after another is ready again gets the time that is promised for resuming.
void allow_for_resuming(const SpansByNode& unready, const Spans& shaken, Spans& trouble) {
  for (const auto& [node, spans] : unready) {
    for (const Span& span : spans.all()) {
      if (shaken.overlaps({span.from, span.from})) trouble.add({span.from, span.from + kClusterRecovery});
    }
  }
}

Duration longest_round_trip(const RunInfo& run) {
  Duration longest{};
  for (const CameraInfo& camera : run.cameras) longest = std::max(longest, camera.round_trip);
  for (const OutputInfo& output : run.outputs) longest = std::max(longest, output.round_trip);
  return longest;
}

Spans with_a_narrow_node(const RunInfo& run) {
  Spans result;
  for (const EventInfo& info : run.events) {
    if (info.event.target.kind == TargetKind::node && NarrowLink::narrows(info.event.kind))
      result.add(span_of(info, 0s));
  }
  return result;
}

Spans with_fewer_members(const RunInfo& run, uint32_t enough) {
  std::multimap<TrueTime, int> changes{{TrueTime{}, 0}};
  for (const EventInfo& info : run.events) {
    if (info.event.kind == EventKind::add_node) changes.emplace(info.from + kNodeRecovery, 1);
    if (info.event.kind == EventKind::drain_node) changes.emplace(later_by(info.until, 1ns), -1);
  }
  Spans result;
  int64_t members = run.nodes;
  for (auto change = changes.begin(); change != changes.end(); ++change) {
    members += change->second;
    const TrueTime next = std::next(change) == changes.end() ? kNever : std::next(change)->first;
    if (members < enough && change->first != kNever) result.add({change->first, next});
  }
  return result;
}

// The seats are spread evenly over the domains.
size_t most_seats_in(size_t domains, const RunInfo& run) {
  const size_t seats = seats_for(run.nodes);
  const size_t all = run.racks > 1U ? run.racks.value_or(1) : run.nodes;
  return domains * (seats / all) + std::min(domains, seats % all);
}

// A wiped seat has no vote until a majority admits it, or every seat is there. So it and an absent one are two faults.
void add_waits_for_admission(const RunInfo& run, const SpansByNode& down, Spans& leaderless) {
  const uint32_t seats = seats_for(run.nodes);
  std::multimap<TrueTime, std::pair<uint32_t, Span>> absences;
  for (const auto& [absent, spans] : down) {
    for (const Span& away : spans.all()) absences.emplace(away.from, std::pair(absent, away));
  }
  // Nobody admits it while there is no conductor.
  const auto admitted_by = [&](const EventInfo& info) {
    const TrueTime back = later_by(info.until, kNodeRecovery);
    return leaderless.last_overlap({back, back}).value_or(Span{back, back}).until;
  };
  for (const auto& [absent, away] : absences | std::views::values) {
    std::map<uint32_t, TrueTime> wiped;
    for (const EventInfo& info : run.events) {
      const Target& target = info.event.target;
      const uint32_t unit = domain_of(target.first, run.racks);
      const bool is_other_seat = target.kind == TargetKind::node && unit != absent && unit < seats;
      if (is_other_seat && is_death(info.event.kind) && info.event.disk == DiskFate::empty && info.from < away.until &&
          admitted_by(info) > away.from)
        wiped.emplace(unit, info.from);
    }
    if (absent >= seats || wiped.empty() || most_seats_in(wiped.size() + 1, run) <= seats / 2) continue;
    const TrueTime last_wipe = std::ranges::max(wiped | std::views::values);
    leaderless.add({std::max(away.from, last_wipe), later_by(away.until, kClusterRecovery)});
  }
}

// Once a third rack has been drained, either of the others may have half of the seats.
void add_losses_of_one_rack_in_two(const RunInfo& run, Spans& leaderless) {
  std::map<uint32_t, std::set<uint32_t>> members;  // by rack
  for (uint32_t node = 0; node < run.nodes; ++node) members[domain_of(node, run.racks)].insert(node);
  std::map<std::pair<uint32_t, TrueTime>, size_t> struck_together;
  for (const EventInfo& info : run.events) {
    const uint32_t node = info.event.target.first;
    if (info.event.target.kind != TargetKind::node) continue;
    const uint32_t rack = domain_of(node, run.racks);
    if (info.event.kind == EventKind::add_node) members[rack].insert(node);
    if (info.event.kind == EventKind::drain_node && members[rack].erase(node) > 0 && members[rack].empty())
      members.erase(rack);
    if (members.size() == 2 && hinders_traffic(info.event.kind) && members.contains(rack) &&
        ++struck_together[{rack, info.from}] == members[rack].size())
      leaderless.add(span_of(info, kNodeRecovery + kClusterRecovery));
  }
}

// Seats that lost their disks together vote only once every node is up, so a new era may begin as late as that.
void allow_for_a_late_election(const RunInfo& run, const SpansByNode& down, const Spans& shaken, Spans& unsettled) {
  for (const Span& outage : shaken.all()) {
    const auto loses_a_disk = [&](const EventInfo& info) {
      return info.event.target.kind == TargetKind::node && info.event.disk != DiskFate::kept &&
             info.from >= outage.from && info.from <= outage.until;
    };
    if (std::ranges::count_if(run.events, loses_a_disk) < 2) continue;
    for (const auto& [node, spans] : down) {
      const std::optional<Span> away = spans.last_overlap({outage.until, outage.until});
      if (away && away->until != kNever) unsettled.add({away->until - kNodeRecovery, away->until + kBeatRecovery});
    }
  }
}

// One node's fault can leave no conductor if there is a single seat, or if it began with too few members to fill them.
Spans without_a_majority(const RunInfo& run, const SpansByNode& down) {
  const uint32_t seats = seats_for(run.nodes);
  const Spans short_of_voters = with_fewer_members(run, (seats / 2) + 2);
  const auto first_seat_left_by = [&](TrueTime time) {
    return std::ranges::any_of(run.events, [&](const EventInfo& info) {
      return info.event.kind == EventKind::drain_node && info.event.target.first == 0 && info.from <= time;
    });
  };
  Spans result = with_fewer_members(run, (seats / 2) + 1);
  for (const auto& [node, spans] : down) {
    for (const Span& span : spans.all()) {
      const TrueTime recovered = later_by(span.until, kClusterRecovery);
      if (seats == 1) {
        if (node == 0 || first_seat_left_by(span.until)) result.add({span.from, recovered});
      } else if (const auto fragile = short_of_voters.first_overlap(span)) {
        result.add({std::max(span.from, fragile->from), recovered});
      }
    }
  }
  add_waits_for_admission(run, down, result);
  if (run.racks > 2U) add_losses_of_one_rack_in_two(run, result);
  return result;
}

// The arbiters' place stores nothing, so two buildings have no third rack to save in.
class BuildingDisks {
 public:
  explicit BuildingDisks(const RunInfo& run) : nodes_(run.nodes) {
    for (const EventInfo& info : run.events) {
      const EventKind kind = info.event.kind;
      const uint32_t node = info.event.target.first;
      if (info.event.target.kind != TargetKind::node) continue;
      (NarrowLink::narrows(kind) || kind == EventKind::slow_disk ? slow_ : out_).add(info, node);
      if (kind == EventKind::drain_node && info.until != kNever) out_.not_saving[node].add({info.until, kNever});
      if (kind != EventKind::add_node) continue;
      nodes_ = std::max(nodes_, node + 1);
      out_.not_saving[node].add({TrueTime{}, info.from + kNodeRecovery});
    }
  }

  void add_waits_to(Spans& cannot_save) const {
    std::set<TrueTime> changes{TrueTime{}, kNever};
    for (const NodeSpans* faults : {&slow_, &out_}) {
      for (const Spans& spans : faults->not_saving | std::views::values) {
        for (const Span& span : spans.all()) changes.insert({span.from, span.until});
      }
    }
    for (auto from = changes.begin(); *from != kNever; ++from) {
      if (must_wait(*from + 1ns)) cannot_save.add({*from, later_by(*std::next(from), kClusterRecovery)});
    }
  }

 private:
  // For a second disk, or for a building that is slow but not gone, and so is still owed a copy.
  bool must_wait(TrueTime time) const {
    const auto has = [&](const NodeSpans& faults, uint32_t node) {
      const auto found = faults.not_saving.find(node);
      return found != faults.not_saving.end() && found->second.overlaps({time, time});
    };
    size_t all_healthy = 0;
    for (uint32_t building = 0; building < kBuildings; ++building) {
      size_t healthy = 0;
      size_t slow = 0;
      for (uint32_t node = building; node < nodes_; node += kPlaces) {
        if (!has(out_, node)) ++(has(slow_, node) ? slow : healthy);
      }
      if (healthy == 0 && slow > 0) return true;
      all_healthy += healthy;
    }
    return all_healthy < kCopies;
  }

  uint32_t nodes_;
  NodeSpans slow_;
  NodeSpans out_;
};

}  // namespace

bool hinders_traffic(EventKind kind) {
  return is_death(kind) || kind == EventKind::pause || kind == EventKind::partition || NarrowLink::narrows(kind);
}

Spans with_two_racks_at_fault(std::span<const EventInfo> events, std::optional<uint32_t> racks) {
  if (racks <= 1U) return {};
  NodeSpans nodes;
  for (EventInfo info : events) {
    info.from -= from_seconds(info.event.notice_s);
    if (info.event.target.kind == TargetKind::node) nodes.add(info, domain_of(info.event.target.first, racks));
  }
  return too_many(nodes.not_saving, {}, kRepairTime);
}

Duration ClusterFaults::hold_up(Span span) const {
  Duration longest{};
  if (!crowded.overlaps(span)) return longest;
  for (const auto& [node, link] : queues) longest = std::max(longest, link.hold_up(span));
  return 2 * longest;
}

size_t ClusterFaults::disks_lost_since(TrueTime time) const {
  const auto& losses = fewer_racks.overlaps({time, kNever}) ? disk_lost_at : rack_lost_disk_at;
  return static_cast<size_t>(std::ranges::count_if(losses, [&](const auto& each) { return each.second >= time; }));
}

Faults::Faults(const RunInfo& run)
    : run_(run), machines_(run.machines()), cameras_(run.cameras.size()), outputs_(run.outputs.size()) {
  for (uint32_t machine = 0; machine < machines_.size(); ++machine) rebuild_machine(machine);
  for (uint32_t output = 0; output < outputs_.size(); ++output) rebuild_output(output);
  for (size_t event = 0; event < run.events.size(); ++event) update(event);
  rebuild_cluster();
}

void Faults::update(size_t event) {
  const EventInfo& info = run_.events[event];
  const Target& target = info.event.target;
  if (info.event.kind == EventKind::unplug) return rebuild_cluster();
  if (cuts_nothing(info.event)) return;
  std::vector<size_t>& events = events_by_target_[{target.kind, target.first}];
  if (events.empty() || events.back() < event) events.push_back(event);
  if (target.kind == TargetKind::node) rebuild_cluster();
  if (target.kind == TargetKind::machine) rebuild_machine(target.first);
  if (target.kind == TargetKind::camera) rebuild_camera(target.first);
  if (target.kind == TargetKind::output) rebuild_output(target.first);
  if (target.kind != TargetKind::relay && target.kind != TargetKind::line) return;
  for (uint32_t output = 0; output < outputs_.size(); ++output) rebuild_output(output);
}

template <class Visit>
void Faults::for_events_on(TargetKind kind, uint32_t index, const Visit& visit) const {
  const auto found = events_by_target_.find({kind, index});
  if (found == events_by_target_.end()) return;
  for (const size_t event : found->second) visit(run_.events[event]);
}

// An ordinary network has these, one at a time.
bool Faults::is_brief_outage(const EventInfo& info) const {
  if (info.event.kind != EventKind::partition || span_of(info, 0s).longer_than(kOrdinaryOutage)) return false;
  bool alone = true;
  for_events_on(info.event.target.kind, info.event.target.first, [&](const EventInfo& other) {
    if (other.event.kind == EventKind::step_clock || other.event.kind == EventKind::change_drift) return;
    if (&other != &info && other.from <= info.until && later_by(other.until, kMachineRecovery) > info.from)
      alone = false;
  });
  return alone;
}

void Faults::rebuild_machine(uint32_t index) {
  MachineFaults& faults = machines_[index] = {};
  const auto cameras = std::ranges::equal_range(run_.cameras, index, {}, &CameraInfo::machine);
  for_events_on(TargetKind::machine, index, [&](const EventInfo& info) {
    if (is_death(info.event.kind)) faults.deaths.add(span_of(info, 0s));
  });
  faults.traffic = traffic_of(cameras, 1);
  if (!cameras.empty() && cameras.front().slow_link)
    faults.shortages.add({run_.start, kNever}, cameras.front().link_mbps);
  for_events_on(TargetKind::machine, index, [&](const EventInfo& info) {
    const EventKind kind = info.event.kind;
    const Span span = span_of(info, kMachineRecovery);
    const double mbps_for_a_copy = kOrdinaryHeadroom * faults.traffic.mbps;
    if (kind == EventKind::throttle && info.event.mbps < kCopies * mbps_for_a_copy) {
      faults.shortages.add(span_of(info, kTimeToResume), info.event.mbps);
      faults.link.add_queue(span);
      if (info.event.mbps < mbps_for_a_copy) faults.outages.add(span);
    } else if (NarrowLink::narrows(kind)) {
      if (!faults.link.add(info, traffic_of(cameras, kCopies), kMachineRecovery)) faults.outages.add(span);
    } else if (is_brief_outage(info)) {
      faults.link.add_outage(info, traffic_of(cameras, kCopies).round_trip);
    } else if (kind == EventKind::change_drift) {
      (outruns_probes(info) ? faults.trouble : faults.drifts).add(span);
    } else if (hinders_traffic(info.event.kind)) {
      faults.trouble.add(span);
      // A new agent holds frames up until its clock has locked.
      const bool is_new = faults.deaths.overlaps({info.from - kMachineRecovery, info.until});
      faults.stoppages.add(is_new ? span : span_of(info, kTimeToResume));
      faults.outages.add(span);
    }
  });
  for (const CameraInfo& camera : cameras) rebuild_camera(static_cast<uint32_t>(&camera - run_.cameras.data()));
}

void Faults::rebuild_camera(uint32_t index) {
  CameraFaults& faults = cameras_[index] = {};
  const auto neighbours = std::ranges::equal_range(run_.cameras, run_.cameras[index].machine, {}, &CameraInfo::machine);
  for (const CameraInfo& camera : neighbours) {
    if (std::to_string(&camera - run_.cameras.data()) <= std::to_string(index)) faults.ranked_mbps += camera.mbps;
  }
  const auto note = [&](const EventInfo& info) {
    if (info.event.kind == EventKind::stall)
      (info.until == kNever ? faults.silences : faults.stalls).add(span_of(info, 0s));
    if (info.event.kind == EventKind::restart_encoder) faults.silences.add(span_of(info, 0s));
    if (info.event.closes) faults.openings.add({info.until, later_by(info.until, kTimeToOpen)});
  };
  for_events_on(TargetKind::machine, run_.cameras[index].machine, note);
  for_events_on(TargetKind::camera, index, note);
}

void Faults::rebuild_output(uint32_t index) {
  OutputFaults& faults = outputs_[index] = {};
  const OutputInfo& output = run_.outputs[index];
  if (output.slow_link) add_shortage(faults, output, {run_.start + output.start, kNever}, output.link_mbps);
  if (output.slow_link) faults.trouble.add({TrueTime{}, kNever});
  const auto note = [&](const EventInfo& info) { add_event(faults, output, info); };
  if (output.site) {
    for_events_on(TargetKind::line, *output.site, note);
    if (output.mode == OutputMode::live) {
      add_faults_of_relays(faults, output);
      faults.site_trouble = faults.trouble;
    }
  }
  for_events_on(TargetKind::output, index, note);
}

void Faults::add_event(OutputFaults& faults, const OutputInfo& output, const EventInfo& info) const {
  if (is_brief_outage(info)) return faults.link.add_outage(info, output.round_trip);
  Traffic traffic = traffic_of(run_.cameras, kCopies);  // it may be pulling from both holders
  traffic.round_trip = std::max(traffic.round_trip, output.round_trip);
  const Span span = span_of(info, kTimeToResume);
  if (info.event.kind == EventKind::throttle && info.event.mbps < kOrdinaryHeadroom * traffic.mbps)
    return add_shortage(faults, output, span, info.event.mbps);
  if (!NarrowLink::narrows(info.event.kind) || !faults.link.add(info, traffic, kTimeToResume)) {
    faults.trouble.add(span);
    faults.stoppages.add(span);
  }
  if (info.event.kind == EventKind::pause && !info.event.gateway) faults.pause_starts.add({info.from, info.from});
  if (info.event.kind == EventKind::pause || is_death(info.event.kind)) faults.halts.add(span_of(info, 0s));
  if (is_death(info.event.kind) && info.until != kNever) faults.restarts.add(span);
  if (is_death(info.event.kind) && info.until == kNever) faults.dead_from = std::min(faults.dead_from, info.from);
}

// One relay's death or pause excuses nothing. That it runs and is cut off takes its partner longer to tell.
void Faults::add_faults_of_relays(OutputFaults& faults, const OutputInfo& output) const {
  const uint32_t site = output.site.value_or(0);
  SpansByNode down;
  std::vector<Span> cuts;
  for (uint32_t relay = site * kRelaysPerSite; relay < (site + 1) * kRelaysPerSite; ++relay) {
    for_events_on(TargetKind::relay, relay, [&](const EventInfo& info) {
      down[relay].add(span_of(info, kNodeRecovery));
      faults.link.add_detour(info.from, kTimeToMissARelay + kRoundTripsToChangeRelays * output.round_trip);
      if (info.event.kind == EventKind::partition && info.event.from == Peers::nodes)
        cuts.push_back({info.from, info.from + kTimeToResume});
    });
  }
  Spans stopped = too_many(down, {}, 0s);
  for (const Span& span : cuts) stopped.add(span);
  for (const Span& span : stopped.all()) {
    faults.trouble.add(span);
    faults.stoppages.add(span);
  }
}

void Faults::rebuild_cluster() {
  NodeSpans nodes;
  cluster_ = {};
  for (const EventInfo& info : run_.events) {
    const Event& event = info.event;
    if (event.target.kind != TargetKind::node) continue;
    const uint32_t unit = domain_of(event.target.first, run_.racks);
    if (const std::optional<Span> span = nodes.add(info, unit)) cluster_.one_node.add(*span);
    if (event.kind == EventKind::slow_cpu) cluster_.short_of_cpu.add(span_of(info, kTimeToResume));
    if (event.disk != DiskFate::kept)
      cluster_.disk_lost_at[event.target.first] = cluster_.rack_lost_disk_at[unit] = info.from;
    if (is_death(event.kind)) cluster_.deaths[event.target.first].add(span_of(info, 0s));
    if (NarrowLink::is_ordinary(event))
      cluster_.queues[event.target.first].add(info, {.round_trip = longest_round_trip(run_)}, 0s);
  }
  const auto& [disturbed, down, unready, not_saving, emptied] = nodes;
  cluster_.narrow_node = with_a_narrow_node(run_);
  const Spans fragile = with_fewer_members(run_, kNodesForFailover);
  cluster_.trouble = too_many(unready, fragile, kClusterRecovery);
  cluster_.crowded = too_many(disturbed, fragile, 0s);
  const Spans shaken = too_many(down, fragile, 0s);
  for (const Span& span : shaken.all()) cluster_.unsettled.add({span.from, later_by(span.until, kBeatRecovery)});
  allow_for_a_late_election(run_, down, shaken, cluster_.unsettled);
  allow_for_resuming(unready, shaken, cluster_.trouble);
  cluster_.cannot_save = too_many(not_saving, fragile, kClusterRecovery);
  if (run_.has_buildings) BuildingDisks(run_).add_waits_to(cluster_.cannot_save);
  const NetworkFaults networks(run_.events);
  for (const Span& span : networks.beside_a_nodes_fault.all()) cluster_.trouble.add(span);
  Spans leaderless = without_a_majority(run_, down);
  for (const Span& span : networks.both.all()) leaderless.add(span);
  for (const Span& span : leaderless.all()) {
    cluster_.trouble.add(span);
    cluster_.unsettled.add({span.from, later_by(span.until, kBeatRecovery - kClusterRecovery)});
    cluster_.cannot_save.add(span);
  }
  cluster_.fewer_racks = with_two_racks_at_fault(run_.events, run_.racks);
  cluster_.copies_lost = too_many(emptied, cluster_.fewer_racks, 0s);
  if (run_.nodes < kCopies) cluster_.cannot_save.add(fragile.all().front());
}

bool Faults::may_yield_cpu(const OutputInfo& output, Span span) const {
  if (!cluster_.short_of_cpu.overlaps(span)) return false;
  bool outranks_some = false;
  for (const OutputInfo& other : run_.outputs) {
    if (other.mode != OutputMode::live) continue;
    if (other.priority > output.priority) return true;
    outranks_some |= other.priority < output.priority;
  }
  return !outranks_some;
}

// A clock coasts on what it has measured of its rate, so for no longer than it had been measuring undisturbed.
bool Faults::coasted_too_long(uint32_t camera, Span span) const {
  const CameraInfo& info = run_.cameras[camera];
  const MachineFaults& machine = machines_[info.machine];
  const std::optional<Span> queue = machine.link.queues().last_overlap({span.from - kMachineRecovery, span.until});
  if (!queue) return false;
  if (!info.well_locked) return true;
  const TrueTime blind_until = std::min(span.until, queue->until);
  TrueTime measuring_since = run_.start;
  for (const Spans* disturbances : {&machine.trouble, &machine.drifts, &cluster_.trouble, &cluster_.crowded}) {
    if (const auto last = disturbances->last_overlap({run_.start, blind_until}))
      measuring_since = std::max(measuring_since, last->until);
  }
  if (const auto earlier = machine.link.queues().last_overlap({run_.start, queue->from - 1ns}))
    measuring_since = std::max(measuring_since, earlier->until);
  return measuring_since > queue->from ||
         blind_until - queue->from > std::min(queue->from - measuring_since, kLongestCoast);
}

// If all nodes with clear paths are down at once while the others' queues stand, they have their time through those.
Duration Faults::floor_at_every_node(TrueTime time) const {
  std::optional<Duration> least;
  TrueTime standing_since = TrueTime::min();
  for (const auto& [node, link] : cluster_.queues) {
    const Duration floor = link.floor_at(time);
    if (floor == 0ns) continue;
    least = std::min(least.value_or(floor), floor);
    standing_since = std::max(standing_since, link.floor_since(time));
  }
  Span all_down{standing_since, time};
  for (uint32_t node = 0; least && node < run_.nodes; ++node) {
    const auto link = cluster_.queues.find(node);
    if (link != cluster_.queues.end() && link->second.floor_at(time) > 0ns) continue;
    const auto deaths = cluster_.deaths.find(node);
    const std::optional<Span> down =
        deaths == cluster_.deaths.end() ? std::nullopt : deaths->second.last_overlap(all_down);
    if (!down) return {};
    all_down = {std::max(all_down.from, down->from), std::min(all_down.until, down->until)};
  }
  return least.value_or(0ns);
}

// An agent that restarts, or an era that begins, must wait for round trips that meet no queue.
bool Faults::could_not_lock(uint32_t camera, Span span) const {
  if (cluster_.queues.size() < run_.nodes) return false;
  TrueTime since = run_.start;
  for (const auto& [node, link] : cluster_.queues) {
    const std::optional<Span> queue = link.queues().last_overlap({span.from - kMachineRecovery, span.until});
    if (!queue) return false;
    since = std::max(since, queue->from);
  }
  return had_to_lock_again(camera, {since, span.until});
}

bool Faults::had_to_lock_again(uint32_t camera, Span span) const {
  return machines_[run_.cameras[camera].machine].deaths.overlaps(span) || cluster_.trouble.overlaps(span);
}

bool Faults::may_lack_a_clear_path(uint32_t camera, Span span) const {
  const std::optional<Span> fault = run_.has_buildings ? cluster_.one_node.last_overlap(span) : std::nullopt;
  if (fault && machines_[run_.cameras[camera].machine].deaths.overlaps({fault->from, span.until})) return true;
  return std::ranges::any_of(cluster_.queues | std::views::values, [&](const NarrowLink& link) {
    return link.floor_at(span.from) > 0ns && had_to_lock_again(camera, {link.floor_since(span.from), span.until});
  });
}

bool Faults::may_bring_an_earlier_era(Span span) const {
  return std::ranges::any_of(machines_, [&](const MachineFaults& machine) {
    const std::optional<Span> away = machine.stoppages.first_overlap(span);
    return away && away->until <= later_by(span.until, kMachineRecovery) && cluster_.trouble.overlaps(*away);
  });
}

bool Faults::must_coast(uint32_t camera, TrueTime time, TrueTime until) const {
  const CameraInfo& info = run_.cameras[camera];
  bool coasts = info.well_locked && !info.slow_link && !cluster_.trouble.overlaps({TrueTime{}, until});
  for_events_on(TargetKind::machine, info.machine, [&](const EventInfo& fault) {
    const EventKind kind = fault.event.kind;
    if (fault.from > until || kind == EventKind::step_clock || kind == EventKind::stall) return;
    if (kind != EventKind::partition || time - fault.from >= std::min(fault.from - run_.start, kSurvivableCut))
      coasts = false;
  });
  return coasts;
}

// A new era has no beats. One turns dormant if its cameras stay away, and soon if they left before it had settled.
bool Faults::may_lack_a_beat(uint32_t camera, TrueTime take_began) const {
  constexpr Duration kDormantAfter = 88s;
  constexpr Duration kUnsettledIsDormantAfter = 10s;
  if (run_.cameras[camera].declared_free) return false;
  const auto was_away_since = [&](TrueTime from) {
    const TrueTime until = take_began - kWaitForFirstBeat;
    return family_was_away(camera, {std::min(from, until), until});
  };
  if (was_away_since(take_began - kDormantAfter + kWaitForFirstBeat)) return true;
  const std::optional<Span> shaken = cluster_.trouble.last_overlap({run_.start, take_began});
  return shaken && was_away_since(std::clamp(take_began - kUnsettledIsDormantAfter, shaken->until,
                                             later_by(shaken->until, kBeatRecovery)));
}

bool Faults::family_was_away(uint32_t camera, Span since) const {
  const auto covers = [&](const Spans& spans) {
    const std::optional<Span> span = spans.last_overlap(since);
    return span && span->from <= since.from && span->until >= since.until;
  };
  for (uint32_t other = 0; other < run_.cameras.size(); ++other) {
    const double octaves =
        std::log2(to_seconds(run_.cameras[other].rate.period()) / to_seconds(run_.cameras[camera].rate.period()));
    const bool shares_its_beat = std::abs(std::remainder(octaves, 1)) < 1e-4 && !run_.cameras[other].declared_free;
    if (shares_its_beat && !covers(cameras_[other].silences) && !covers(machines_[run_.cameras[other].machine].trouble))
      return false;
  }
  return true;
}

bool Faults::cut_off_too_long(uint32_t camera, Span span, Duration limit) const {
  const CameraInfo& info = run_.cameras[camera];
  const MachineFaults& machine = machines_[info.machine];
  // A small uplink is as bad as a cut for the share of the time whose frames it cannot carry.
  const double left_behind = info.slow_link ? 1 - (kUsableShare * info.link_mbps / machine.traffic.mbps) : 0;
  if (left_behind * to_seconds(run_.end - run_.start) > to_seconds(limit)) return true;
  Spans outages = machine.outages;
  for (const Span& stall : cameras_[camera].stalls.all()) outages.add(stall);
  for (const Span& outage : cluster_.cannot_save.all()) outages.add(outage);
  return std::ranges::any_of(outages.all(), [&](const Span& outage) {
    return outage.from <= span.until && outage.until >= span.from &&
           outage.longer_than(limit + kMachineRecovery + 100ms);
  });
}

}  // namespace framealign::checking
