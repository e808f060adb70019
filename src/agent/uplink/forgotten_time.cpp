#include "agent/uplink/forgotten_time.h"

#include <algorithm>
#include <set>

#include "agent/uplink/timing.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

bool is_ahead(const EntryHeader& header, const ClockReading& now) {
  return !is_draft(header) && (header.era > now.era || header.instant > now.latest() + kMaxLiveAge);
}

// They keep their spacing, but nobody can vouch for their new times.
void move_back(EntryHeader& header, Duration lead, uint32_t era) {
  for (ClusterTime* time : {&header.bundle_time, &header.instant, &header.tick, &header.capture})
    *time = std::max(*time - lead, ClusterTime(1ns));
  header.era = era;
  header.bound_us = header.age_us = UINT32_MAX;
  header.basis = Basis::none;
  if (header.kind == EntryKind::aligned) header.kind = EntryKind::unsynced;
}

}  // namespace

Duration lead_of(const std::map<std::string, Spool::Entries>& left_behind, const ClockReading& now, Duration uptime) {
  const ClusterTime limit = now.earliest() - uptime - uplink::kOrphanCaution;
  Duration lead{};
  for (const auto& [log, entries] : left_behind) {
    for (const SpoolScan::Found& found : entries) {
      if (is_ahead(found.record.header, now)) lead = std::max(lead, found.record.header.instant - limit);
    }
  }
  return lead;
}

std::map<std::string, Spool::Entries> take_runs_ahead(Spool::Entries& entries, const ClockReading& now, Duration lead) {
  std::set<RunId> runs;
  for (const SpoolScan::Found& found : entries) {
    if (is_ahead(found.record.header, now)) runs.insert(found.record.header.run);
  }
  const auto ahead = std::ranges::partition(entries, [&](const SpoolScan::Found& found) {
    return is_draft(found.record.header) || !runs.contains(found.record.header.run);
  });
  std::map<std::string, Spool::Entries> by_log;
  for (SpoolScan::Found& found : ahead) {
    SpoolRecord& record = found.record;
    move_back(record.header, lead, now.era);
    by_log[log_name(std::string(camera_of_log(record.camera)), record.header.run, false)].push_back(std::move(found));
  }
  entries.erase(ahead.begin(), ahead.end());
  return by_log;
}

}  // namespace framealign
