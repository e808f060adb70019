#include "base/wire/catalog.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

template <class List>
bool has(const List& list, uint64_t id) {
  return std::ranges::find(list, id) != list.end();
}

template <class Map>
void remove_from(Map& sets, SourceId source, uint64_t id) {
  const auto found = sets.find(source);
  if (found == sets.end()) return;
  found->second.erase(id);
  if (found->second.empty()) sets.erase(found);
}

// A source that saves one run in two logs tells of each.
RunProgress progress_of(const KnownSource& source, const ManifestRun& run) {
  RunProgress all;
  for (const RunProgress& progress : source.watermark.progress) {
    if (progress.run != run.run || progress.camera != run.camera) continue;
    all.entries = std::max(all.entries, progress.entries);
    all.is_still = progress.is_still;
    all.unsaved.insert(all.unsaved.end(), progress.unsaved.begin(), progress.unsaved.end());
  }
  return all;
}

// By one open source's word.
void add_what_may_come(RunStanding& standing, const ManifestRun& run, const RunProgress& progress, uint64_t entries) {
  if (run.open()) standing.is_still = progress.is_still && (standing.is_still || !standing.may_grow);
  standing.may_grow |= run.open();
  standing.to_come.add({run.run, progress.entries, entries});
  for (const Range& unsaved : progress.unsaved) standing.to_come.add(unsaved);
}

// The second word may be an old one, so it does not reopen an era.
void merge_eras(std::vector<RunEra>& eras, const std::vector<RunEra>& others) {
  for (const RunEra& other : others) {
    const auto same = std::ranges::find(eras, other.era, &RunEra::era);
    if (same == eras.end()) {
      eras.push_back(other);
      continue;
    }
    if (other.first.instant < same->first.instant && other.first.wall != WallTime{}) same->first = other.first;
    if (same->latest != ClusterTime{}) same->latest = std::max(same->latest, other.latest);
    same->guesses.insert(same->guesses.begin(), other.guesses.begin(), other.guesses.end());
  }
  std::ranges::stable_sort(eras, {}, [](const RunEra& era) { return era.first.instant; });
}

// A successor knows only the part of the run that was in the spool.
void complete(ManifestRun& listed, const ManifestRun& other) {
  listed.earliest = std::min(listed.earliest, other.earliest);
  merge_eras(listed.eras, other.eras);
  listed.on_air |= other.on_air;
  listed.follows = std::max(listed.follows, other.follows);
  for (const Range& dropped : other.dropped) {
    if (std::ranges::count(listed.dropped, dropped) == 0) listed.dropped.push_back(dropped);
  }
}

void put_in_order(RunStanding& standing) {
  for (RunEra& era : standing.listed.eras) {
    if (era.latest == ClusterTime{}) era.latest = standing.listed.latest;
  }
  std::ranges::sort(standing.listed.dropped, {}, &Range::start);
  std::ranges::sort(standing.logs);
  standing.logs.erase(std::ranges::unique(standing.logs).begin(), standing.logs.end());
}

auto seniority(const Manifest& manifest) { return std::pair(manifest.generation, manifest.source); }

const LastWord* last_word_of(SourceId source, const Manifest& heir) {
  const auto found = std::ranges::find(heir.last_words, source, &LastWord::source);
  return found != heir.last_words.end() ? &*found : nullptr;
}

// Then the heir has only a copy of its spool, and cannot answer for it.
bool has_run_on(const KnownSource& source, const Manifest& heir) {
  const LastWord* last = last_word_of(source.manifest.source, heir);
  if (has(source.manifest.outlived, heir.source)) return true;
  if (last == nullptr) return false;
  if (last->watermark == LastWord::kNoProof) return true;
  if (last->watermark != LastWord::kUnknown) return source.watermark.number > last->watermark;
  return heir.began != ClusterTime{} && source.watermark.through > heir.began;
}

// An old copy of a spool tells nothing new of a run that has been saved since.
bool adds_nothing_to(const ManifestRun& earlier, const ManifestRun& later) {
  return earlier.saved && (!earlier.cut_short || (later.cut_short && later.end <= earlier.end));
}

}  // namespace

uint64_t machine_id_of(std::string_view name) { return hash_of(bytes_of(name)) | 1; }

Result<bool> Catalog::merge(const CatalogRecord& record) {
  const auto [kind, author] = record.key;
  if (record.version <= version_of(record.key)) return false;
  if (record.body.size() > CatalogRecord::kMostBodyBytes) return failure("a record of {:x} is too large", author);
  if (kind == RecordKind::manifest) {
    std::optional<Manifest> manifest = body_of<Manifest>(record);
    if (!manifest || !manifest->well_formed() || manifest->source != author || manifest->version != record.version)
      return failure("the manifest of source {:x} is malformed", author);
    KnownSource& source = sources_[author];
    unindex(source);
    source.manifest = std::move(*manifest);
    index(source);
  } else if (kind == RecordKind::source_closure) {
    const std::optional<SourceClosure> closure = body_of<SourceClosure>(record);
    if (!closure || closure->id != author || record.version != 1) return failure("closure {:x} is malformed", author);
    closures_[closure->source].insert(author);
  }
  records_[record.key] = record;
  ++revision_;
  return true;
}

Result<bool> Catalog::merge(const Watermark& watermark, MachineTime now) {
  if (!watermark.well_formed()) return failure("a watermark of source {:x} is malformed", watermark.source);
  const auto found = sources_.find(watermark.source);
  if (found == sources_.end()) return false;
  KnownSource& source = found->second;
  if (watermark.version > source.manifest.version || watermark.number <= source.watermark.number) return false;
  source.watermark = watermark;
  source.heard_at = now - watermark.age;
  return true;
}

Result<bool> Catalog::merge(const CatalogNews& news, MachineTime now) {
  Result<bool> outcome = false;
  const auto add = [&](const Result<bool>& part) {
    if (outcome && (!part || *part)) outcome = part;
  };
  for (const CatalogRecord& record : news.records) add(merge(record));
  for (const Watermark& watermark : news.watermarks) add(merge(watermark, now));
  return outcome;
}

void Catalog::forget(RecordKey key) {
  const auto record = records_.extract(key);
  if (!record) return;
  ++revision_;
  if (key.kind == RecordKind::manifest) {
    unindex(sources_.at(key.author));
    sources_.erase(key.author);
  } else if (key.kind == RecordKind::source_closure) {
    remove_from(closures_, body_of<SourceClosure>(record.mapped()).value_or(SourceClosure{}).source, key.author);
  }
}

// The latest source's word comes first, so that every process makes the same of them.
void Catalog::index(const KnownSource& source) {
  const auto seniority_of = [](const Listing& listing) { return seniority(listing.source->manifest); };
  for (const ManifestRun& run : source.manifest.runs) {
    std::vector<Listing>& listings = listings_[run.camera][run.run];
    listings.insert(std::ranges::upper_bound(listings, seniority(source.manifest), std::greater(), seniority_of),
                    {&source, &run});
  }
  for (const SourceId earlier : source.manifest.predecessors) heirs_[earlier].insert(source.manifest.source);
}

void Catalog::unindex(const KnownSource& source) {
  for (const ManifestRun& run : source.manifest.runs) {
    ListingsByRun& by_run = listings_.at(run.camera);
    std::vector<Listing>& listings = by_run.at(run.run);
    std::erase_if(listings, [&](const Listing& listing) { return listing.run == &run; });
    if (listings.empty()) by_run.erase(run.run);
    if (by_run.empty()) listings_.erase(run.camera);
  }
  for (const SourceId earlier : source.manifest.predecessors) remove_from(heirs_, earlier, source.manifest.source);
}

std::vector<const CatalogRecord*> Catalog::records_of(RecordKind kind) const {
  std::vector<const CatalogRecord*> found;
  for (auto next = records_.lower_bound({kind, 0}); next != records_.end() && next->first.kind == kind; ++next)
    found.push_back(&next->second);
  return found;
}

uint64_t Catalog::version_of(RecordKey key) const {
  const auto found = records_.find(key);
  return found == records_.end() ? 0 : found->second.version;
}

std::vector<RecordVersion> Catalog::versions() const {
  std::vector<RecordVersion> versions;
  versions.reserve(records_.size());
  for (const auto& [key, record] : records_) versions.push_back({key, record.version});
  return versions;
}

std::vector<uint64_t> Catalog::closers_of(SourceId source) const {
  std::vector<uint64_t> closers = claims_to_close(source);
  if (const auto known = sources_.find(source); known != sources_.end()) {
    std::erase_if(closers, [&](uint64_t closer) {
      return sources_.contains(closer) && has_run_on(known->second, sources_.at(closer).manifest);
    });
  }
  return closers;
}

std::vector<uint64_t> Catalog::claims_to_close(SourceId source) const {
  std::vector<uint64_t> closers;
  if (const auto heirs = heirs_.find(source); heirs != heirs_.end()) {
    for (const SourceId heir : heirs->second) {
      if (heir != source && sources_.at(heir).manifest.predecessors_listed) closers.push_back(heir);
    }
  }
  if (const auto closures = closures_.find(source); closures != closures_.end())
    closers.insert(closers.end(), closures->second.begin(), closures->second.end());
  if (const auto known = sources_.find(source); known != sources_.end())
    std::erase_if(closers, [&](uint64_t closer) { return has(known->second.manifest.outlived, closer); });
  return closers;
}

SourceState Catalog::state_of(SourceId source) const {
  const auto known = sources_.find(source);
  if (known != sources_.end() && known->second.manifest.said_goodbye) return SourceState::said_goodbye;
  const std::vector<uint64_t> closers = closers_of(source);
  if (closers.empty()) return SourceState::open;
  return sources_.contains(closers.front()) ? SourceState::succeeded : SourceState::closed_by_operator;
}

ClusterTime Catalog::through(SourceId source) const {
  if (!is_open(source)) return ClusterTime::max();
  const auto known = sources_.find(source);
  if (known == sources_.end()) return {};
  return known->second.watermark.through;
}

Duration Catalog::silence(SourceId source, MachineTime now) const {
  const auto known = sources_.find(source);
  if (known == sources_.end()) return Duration::max();
  const std::optional<MachineTime> heard_at = known->second.heard_at;
  return heard_at ? now - *heard_at : Duration::max();
}

std::optional<SourceId> Catalog::successor_of(SourceId source) const {
  const auto heirs = heirs_.find(source);
  if (heirs == heirs_.end()) return std::nullopt;
  const auto known = sources_.find(source);
  const Manifest* last = nullptr;
  for (const SourceId heir : heirs->second) {
    const Manifest& manifest = sources_.at(heir).manifest;
    if (heir == source || (known != sources_.end() && has_run_on(known->second, manifest))) continue;
    if (last == nullptr || seniority(manifest) > seniority(*last)) last = &manifest;
  }
  return last != nullptr ? std::optional(last->source) : std::nullopt;
}

// For a run that was open when its source was closed.
void Catalog::cut_short(RunStanding& standing) const {
  ManifestRun& run = standing.listed;
  if (!run.open()) {
    // Its successor may go by a note that was out of date.
    if (run.cut_short) run.latest = std::max(run.latest, sources_.at(standing.source).manifest.began);
    return;
  }
  run.end = standing.entries;
  run.cut_short = true;
  for (const uint64_t closer : closers_of(standing.source)) {
    const auto successor = sources_.find(closer);
    const ClusterTime began = successor != sources_.end() ? successor->second.manifest.began : ClusterTime{};
    if (began > run.earliest && (run.latest == ClusterTime{} || began < run.latest)) run.latest = began;
  }
}

bool Catalog::Listing::gives_way_to(const Listing& other) const {
  const Manifest& own = source->manifest;
  const Manifest& later = other.source->manifest;
  if (last_word_of(own.source, later) != nullptr && !later.predecessors_listed) return false;
  return seniority(later) > seniority(own) && has(later.predecessors, own.source) && !has_run_on(*source, later) &&
         !adds_nothing_to(*run, *other.run);
}

// Of a source and its clones: whoever has seen the run's end, then the one that began it, then the one that found most.
bool Catalog::Listing::knows_more_than(const Listing& other) const {
  return std::tuple(run->cut_short, run->open(), other.run->end, !run->saved, seniority(source->manifest)) <
         std::tuple(other.run->cut_short, other.run->open(), run->end, !other.run->saved,
                    seniority(other.source->manifest));
}

RunStanding Catalog::standing_of(const std::vector<Listing>& listings) const {
  RunStanding standing;
  const Listing* saver = nullptr;
  const Listing* speaker = nullptr;
  for (const Listing& listing : listings) {
    const ManifestRun& run = *listing.run;
    const RunProgress progress = progress_of(*listing.source, run);
    const uint64_t entries = run.open() ? progress.entries : run.end;
    standing.entries = std::max(standing.entries, entries);
    standing.logs.push_back(log_name(run));
    if (std::ranges::any_of(listings, std::bind_front(&Listing::gives_way_to, &listing))) continue;
    if (speaker == nullptr || listing.knows_more_than(*speaker)) speaker = &listing;
    if (run.saved || !is_open(listing.source->manifest.source)) continue;
    if (saver == nullptr || listing.knows_more_than(*saver)) saver = &listing;
    add_what_may_come(standing, run, progress, entries);
  }
  invariant(speaker != nullptr);
  standing.listed = *speaker->run;
  const Manifest& manifest = (saver != nullptr ? saver : speaker)->source->manifest;
  standing.source = manifest.source;
  standing.machine = machine_id_of(manifest.machine);
  for (const Listing& listing : listings) {
    for (const Range& dropped : listing.run->dropped) standing.to_come.remove(dropped);
    if (&listing != speaker) complete(standing.listed, *listing.run);
  }
  const bool was_left_open = std::ranges::any_of(listings, [](const Listing& listing) { return listing.run->open(); });
  if (was_left_open && !standing.may_grow) cut_short(standing);
  const auto rank = [](const Listing& listing) {
    return std::pair(seniority(listing.source->manifest), !listing.run->on_air);
  };
  standing.listed.spool = std::ranges::min(listings, {}, rank).run->spool;  // a successor may only have inferred it
  put_in_order(standing);
  return standing;
}

std::vector<RunStanding> Catalog::runs(const CameraFilter& wanted) const {
  std::vector<RunStanding> found;
  for (const auto& [camera, by_run] : listings_) {
    if (!wanted(camera)) continue;
    for (const auto& [run, listings] : by_run) found.push_back(standing_of(listings));
  }
  return found;
}

std::vector<RunStanding> Catalog::runs_of(const std::string& camera) const {
  std::vector<RunStanding> found;
  if (const auto by_run = listings_.find(camera); by_run != listings_.end()) {
    for (const auto& [run, listings] : by_run->second) found.push_back(standing_of(listings));
  }
  return found;
}

std::optional<RunStanding> Catalog::run(const std::string& camera, RunId run) const {
  const auto by_run = listings_.find(camera);
  if (by_run == listings_.end()) return std::nullopt;
  const auto listings = by_run->second.find(run);
  if (listings == by_run->second.end()) return std::nullopt;
  return standing_of(listings->second);
}

}  // namespace framealign
