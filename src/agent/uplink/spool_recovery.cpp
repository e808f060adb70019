#include "agent/uplink/spool_recovery.h"

#include <algorithm>
#include <map>

#include "agent/uplink/forgotten_time.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

// A spool's frames go only to the cluster that they were taken for, and the stores say which cluster this is.
std::optional<Spool::Cluster> cluster_in_reach(const MemberLinks<StoreLink>& stores) {
  std::optional<Spool::Cluster> cluster;
  for (const auto& [name, store] : stores) {
    if (!store->up()) continue;
    if (!cluster) cluster = {.identity = store->cluster(), .is_complete = true};
    const std::optional<std::vector<uint64_t>>& former = store->former_clusters();
    cluster->is_complete &= former.has_value();
    if (former) std::ranges::copy(*former, std::back_inserter(cluster->former));
  }
  return cluster;
}

}  // namespace

ClockReading by_earliest_era(const ClusterClock& clock, ClockReading reading, MachineTime began, MachineTime now) {
  while (reading.change.jumps && reading.estimate - (now - began) < reading.change.from) {
    std::optional<ClockReading> former = clock.before_jump(reading.era, began);
    if (!former) break;
    reading = *former;
    reading.estimate += now - began;
  }
  return reading;
}

bool SpoolRecovery::take_over(Spool& spool, const MemberLinks<StoreLink>& stores,
                              const std::function<bool(const std::string& log)>& has_slot_for) {
  spool.maintain(cluster_in_reach(stores));
  if (spool.left_behind().empty()) return false;
  const MachineTime now = host_.now();
  std::optional<ClockReading> reading = clock_.at(now);
  // The first reading, which is a moment away, tells whether the cluster has forgotten the spool's times.
  if (!reading && view_.era != 0 && clock_.expects_lock()) return false;
  if (reading) {
    reading->era = std::max(reading->era, view_.era);
    spools_lead_ = std::max(spools_lead_, lead_of(spool.left_behind(), *reading, now - began_));
  }
  bool found_any = false;
  for (auto next = spool.left_behind().begin(); next != spool.left_behind().end();) {
    const std::string name = (next++)->first;
    if (!has_slot_for(name)) continue;
    found_any = true;
    Spool::Entries entries = spool.take(name);
    if (reading) {
      for (auto& [log, ahead] : take_runs_ahead(entries, *reading, spools_lead_)) {
        host_.count("spool_ahead_saved_off_air");
        recover(open_log_(log), std::move(ahead));
      }
    }
    if (!entries.empty()) recover(open_log_(name), std::move(entries));
  }
  return found_any;
}

void SpoolRecovery::recover(CameraUplink& camera, Spool::Entries entries) {
  const auto drafts = std::ranges::partition(entries, [](const auto& found) { return !is_draft(found.record.header); });
  const Spool::Entries orphans(drafts.begin(), drafts.end());
  entries.erase(drafts.begin(), drafts.end());
  ClusterTime last_time{};
  std::map<RunId, std::map<uint32_t, DayAnchor>> runs;  // and their eras
  for (const SpoolScan::Found& found : entries) {
    const EntryHeader& header = found.record.header;
    if (DayAnchor& day = runs[header.run][header.era]; day.wall == WallTime{})
      day = {header.instant, found.time_of_day};
    last_time = std::max(last_time, header.instant);
    // A cluster that has no time yet then begins above them.
    clock_.note_used(header.era, header.instant);
  }
  camera.lease.inherit(runs.empty() ? 0 : runs.rbegin()->first);
  camera.drafts.recover(orphans, began_, last_time);
  camera.outbox.recover(std::move(entries));
  for (const auto& [run, days] : runs) {
    book_.cut_short_if_open(camera.name, run, began_by(host_.now()));
    for (const auto& [era, day] : days) book_.note_day(camera.name, run, era, day);
  }
}

// Errs late, by more than any crystal drifts.
ClusterTime SpoolRecovery::began_by(MachineTime now) const {
  const std::optional<ClockReading> reading = clock_.at(now);
  return reading ? std::max(reading->latest() - (now - began_) * 999 / 1000, ClusterTime(1ns)) : ClusterTime{};
}

// An earlier agent's need no name. Its own go where the rest of their run does, which the stores' answers decide.
bool SpoolRecovery::save_orphans(CameraUplink& camera, const ClockReading& reading, MachineTime now) {
  bool found_any = false;
  while (camera.drafts.has_orphans()) {
    const auto day = reading.era <= view_.era ? time_of_day(view_, reading.estimate, reading.era) : std::nullopt;
    const auto [run, is_inherited] = camera.drafts.first_orphan_run();
    const bool has_take = !is_inherited && camera.observer != nullptr;
    if (has_take && camera.lease.state() == ClaimState::pending) break;
    CameraUplink& log = log_for(camera, {run, has_take && camera.goes_on_air(run)}, open_log_);
    const bool has_saved_some =
        camera.drafts.save_first_orphan_run({log.name, log.outbox}, by_earliest_era(clock_, reading, began_, now), day);
    host_.count("spool_orphans_saved");
    found_any = true;
    if (!has_saved_some || has_take) continue;
    book_.cut_short_if_open(log.name, run, is_inherited ? began_by(now) : reading.latest());
  }
  return found_any;
}

}  // namespace framealign
