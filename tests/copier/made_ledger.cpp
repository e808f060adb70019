#include "made_ledger.h"

#include <algorithm>

#include "base/core/name_pattern.h"

namespace framealign::made {
namespace {

ClusterTime time_of(const Ledger::Run& run, uint64_t index) {
  return kStart + run.start + kPeriod * static_cast<int64_t>(index);
}

bool is_key(const RunKey& key, const Ledger::Run& run, uint64_t index) {
  return key.camera.ends_with(".audio") || index % kGop == run.first_key;
}

}  // namespace

void Ledger::Run::set(uint64_t first, uint64_t end, Standing standing) {
  entries.resize(std::max<size_t>(entries.size(), end), Standing::pending);
  std::fill_n(entries.begin() + static_cast<ptrdiff_t>(first), end - first, standing);
}

std::optional<ClockReading> Ledger::now() const { return ClockReading{.estimate = kStart + (host_.now() - began_)}; }

std::vector<Stretch> Ledger::stretches_of(const RunKey& key, const Run& run, ClusterTime present) const {
  uint64_t first = 0;
  for (uint64_t index = 0; index < run.entries.size() && time_of(run, index) <= query_.start_of(key.camera); ++index) {
    if (is_key(key, run, index) && run.entries[index] != Standing::pending) first = index;
  }
  if (query_.places.contains(key)) first = query_.places.at(key);
  std::vector<Stretch> stretches;
  const auto add = [&](const Stretch& next) {
    if (stretches.empty() || stretches.back().standing != next.standing) return stretches.push_back(next);
    stretches.back().end = next.end;
    stretches.back().latest = next.latest;
  };
  for (uint64_t index = first; index < run.entries.size(); ++index)
    add({index, index + 1, run.entries[index], time_of(run, index), time_of(run, index),
         run.entries[index] == Standing::unavailable ? Hindrance::silence : Hindrance::none});
  const ClusterTime next = time_of(run, run.entries.size());
  if (!run.has_ended) {
    add({run.entries.size(), Stretch::kToEndOfRun, run.is_cut_short ? run.cut_off_rest : Standing::pending,
         sources.at(run.source).heard ? std::max(next, present - 1s) : next});
  }
  return stretches;
}

const Listing& Ledger::listing() const {
  if (std::exchange(listed_at_, host_.now()) == host_.now()) return listing_;
  const ClusterTime present = now().value_or(ClockReading{}).estimate;
  listing_ = {.ready = true, .sources = sources, .through = present, .heard_through = present};
  listing_.horizon = untraceable_until;
  listing_.unlisted = {{untraceable_until, {"*"}, {"*"}}};
  for (const auto& [id, source] : sources) {
    if (!source.closed && !source.heard) listing_.through = {};
  }
  for (const auto& [key, run] : runs) {
    const auto takes_it = [&camera = key.camera](const std::string& each) { return selects(each, camera); };
    if (std::ranges::none_of(query_.cameras, takes_it) && std::ranges::none_of(query_.companions, takes_it)) continue;
    const std::vector<Stretch> stretches = stretches_of(key, run, present);
    if (stretches.empty() || dropped.contains(key)) continue;
    listing_.runs[key] = {run.source, true, run.follows, stretches, 8, run.entries.size()};
    listing_.runs[key].first_within = run.first_within;
    listing_.runs[key].awaits_its_manifest = run.awaits_its_manifest;
  }
  return listing_;
}

void Ledger::fetch(const std::string& camera, Range entries, Fetched done) {
  timers_.push_back(host_.make_timer([this, key = RunKey{camera, entries.run}, entries, done = std::move(done)] {
    std::vector<Entry> found;
    for (uint64_t index = entries.first; runs.contains(key) && index < entries.end; ++index) {
      const Run& run = runs.at(key);
      if (run.entries.at(index) != Standing::held) continue;
      const ClusterTime time = time_of(run, index);
      const Bytes payload = Bytes::adopt(wire::encode(index));
      EntryHeader header{key.run, index, index, time, time, time, time, hash_of(payload.view()), 1};
      header.kind = run.kind;
      header.key = is_key(key, run, index);
      found.push_back({header, payload});
    }
    entries_fetched += found.size();
    done(std::move(found));
  }));
  timers_.back()->set(host_.now() + 2ms);
}

}  // namespace framealign::made
