#include <algorithm>
#include <ranges>

#include "base/wire/owed.h"
#include "playout/copier/copier.h"
#include "playout/copier/passed_over.h"

// What a copier tells the nodes.
namespace framealign {
namespace {

// A floor also covers any run of a machine that nobody has heard yet, so only a hold that has grown this large has one.
constexpr size_t kMostRanges = 16'384;

HeldCamera& progress_of(std::vector<HeldCamera>& progress, const std::string& name) {
  const auto camera = std::ranges::lower_bound(progress, name, {}, &HeldCamera::name);
  return camera != progress.end() && camera->name == name ? *camera : *progress.insert(camera, {name});
}

void settle_whole_run(std::vector<HeldCamera>& progress, const RunKey& key) {
  HeldCamera& camera = progress_of(progress, key.camera);
  RangeSet kept = set_of(camera.kept);
  kept.add({key.run, 0, Stretch::kToEndOfRun});
  camera.kept = kept.ranges();
}

void raise_floor(HeldCamera& camera, const Listing& listing) {
  if (camera.kept.empty()) return;
  RangeSet kept = set_of(camera.kept);
  const RangeSet settled = camera.settled();
  camera.floor = camera.kept.back().run;
  const auto last = listing.runs.lower_bound({camera.name, camera.floor});
  const auto unsettled = std::find_if(listing.runs.lower_bound({camera.name}), last, [&](const auto& each) {
    return !settled.contains({each.first.run, 0, std::max(each.second.entries, each.second.stretches.back().end)});
  });
  if (unsettled != last) camera.floor = unsettled->first.run;
  kept.remove_before({camera.floor, 0});
  camera.kept = kept.ranges();
}

bool has_a_silent_source(const Listing& listing) {
  return std::ranges::any_of(listing.sources | std::views::values,
                             [](const ListedSource& each) { return each.matters && !each.closed && !each.heard; });
}

void bound_size_of(Hold& hold, const Listing& listing) {
  size_t ranges = 0;
  for (const HeldCamera& camera : hold.progress) ranges += camera.kept.size();
  if (ranges <= kMostRanges || !listing.ready || has_a_silent_source(listing)) return;
  for (HeldCamera& camera : hold.progress) raise_floor(camera, listing);
}

}  // namespace

// Pictures that an encoder holds through a still are no lack yet, but whoever goes on from here must begin before them.
void Copier::note_written_through(ClusterTime through, std::span<const Sink::Cut> cuts) {
  const Listing& listing = reader_.listing();
  written_through_ = through;
  behind_.clear();
  if (through == ClusterTime{} || listing.through == ClusterTime{}) return;
  settled_through_ = std::min(through, listing.through);
  std::map<std::pair<std::string, uint64_t>, ClusterTime> since;  // by cameras and machine
  const auto hold_back = [&](const std::string& cameras, uint64_t machine, ClusterTime time) {
    if (time >= through) return;
    ClusterTime& earliest = since.try_emplace({cameras, machine}, time).first->second;
    earliest = std::min(earliest, time);
  };
  for (const ListedSource& source : listing.sources | std::views::values) {
    if (!source.closed && !source.heard) hold_back("*", machine_id_of(source.machine), source.through);
  }
  const auto note_lack = [&](const std::string& log, ClusterTime time) {
    hold_back(scope_.camera_of(log).value_or(log), 0, time);
    settled_through_ = std::min(settled_through_, time);
  };
  for (const Sink::Cut& cut : cuts) {
    for (const Lack& lack : cut.lacks) {
      if (!is_gone(lack.standing)) note_lack(lack.log, lack.time);
    }
  }
  for (const Camera& camera : cameras_ | std::views::values) {
    for (const Lack& end : camera.copy ? camera.copy->open_ends(listing) : std::vector<Lack>())
      note_lack(end.log, end.time);
  }
  for (const ExpectedFrames& frames : listing.expected) note_lack(frames.camera, frames.from);
  for (const auto& [key, time] : since) behind_.push_back({key.first, time, through, key.second});
}

// Until it has written some of a log, an earlier folder's word of that is still the last.
std::vector<WrittenRange> Copier::last_written() const {
  std::vector<WrittenRange> all;
  for (const Camera& camera : cameras_ | std::views::values) std::ranges::copy(camera.written, std::back_inserter(all));
  if (scope_.in_other_folders().empty()) return all;
  std::set<std::string> begun;
  for (const WrittenRange& own : all) begun.insert(own.log);
  for (const auto& [log, written] : scope_.in_other_folders()) {
    if (!begun.contains(log)) all.push_back(written);
  }
  return all;
}

Hold Copier::hold() {
  const LedgerQuery query = scope_.query();
  Hold hold{.cameras = query.cameras, .from = query.from, .to = is_pausing_ ? Hold::kOpenEnded : query.to};
  hold.start = scope_.first_term().start;
  hold.written_through = std::max(hold.from, settled_through_);
  const auto is_usual = [&](const Term& term) { return term.since == hold.from && term.until == ClusterTime::max(); };
  if (!std::ranges::all_of(scope_.terms(), is_usual) || !passed_over_.empty()) hold.debts = debts_of(scope_.terms());
  if (hold.to == end_) hold.end = end_occasion();
  std::ranges::copy(query.companions, std::back_inserter(hold.cameras));
  for (const Camera& camera : cameras_ | std::views::values)
    std::ranges::copy(camera.progress, std::back_inserter(hold.progress));
  std::map<std::string, std::vector<Range>> unwanted;
  for (const RunKey& key : reader_.listing().runs | std::views::keys) {
    if (!scope_.camera_of(key.camera)) unwanted[key.camera].push_back({key.run, 0, Stretch::kToEndOfRun});
  }
  std::erase_if(hold.progress, [&](const HeldCamera& camera) { return unwanted.contains(camera.name); });
  for (auto& [log, runs] : unwanted) hold.progress.push_back({log, std::move(runs)});
  std::ranges::stable_sort(hold.progress, {}, &HeldCamera::name);
  hold.progress.erase(std::ranges::unique(hold.progress, {}, &HeldCamera::name).begin(), hold.progress.end());
  // `finish` goes by manifests, so it would await these for ever.
  const Listing& listing = reader_.listing();
  for (const RunKey& key : listing.passed_over) settle_whole_run(hold.progress, key);
  for (const auto& [key, eras] : listing.eras_of_runs) {
    if (!listing.runs.contains(key) && listing.eras.has_misdated_frames_for(hold, eras))
      settle_whole_run(hold.progress, key);
  }
  for (const auto& [id, source] : listing.sources) {
    if (source.matters && !source.closed && source.through < hold.to) hold.awaited.push_back({id, source.machine});
  }
  if (written_through_ > hold.written_through && !behind_.empty()) {
    hold.heard_through = written_through_;
    hold.behind = behind_;
  }
  const auto names = cameras_ | std::views::keys;
  disown(hold, passed_over_, {names.begin(), names.end()});
  for (const Term& term : scope_.terms()) {
    if (term.untraced_from != ClusterTime{}) progress_of(hold.progress, term.cameras).missed_uncounted = true;
  }
  hold.written = last_written();
  bound_size_of(hold, listing);
  return hold;
}

}  // namespace framealign
