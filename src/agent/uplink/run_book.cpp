#include "agent/uplink/run_book.h"

#include <algorithm>
#include <ranges>

#include "agent/uplink/timing.h"
#include "base/wire/encoder_messages.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr size_t kMostListedBytes = size_t{1} << 20;
static_assert(2 * kMostListedBytes < CatalogRecord::kMostBodyBytes);
// A guess has no true bound, and must not make its run a part of every recording.
constexpr Duration kWidestDoubt = 10s;
constexpr Duration kLeastDoubtToList = 20ms;  // a recorder's own clock is no better

// The last range covers the rest too, which only has a reader wait for what it may have already.
std::vector<Range> ranges_of(RunId run, const RangeSet& set) {
  std::vector<Range> ranges;
  for (auto next = set.first_from({run, 0}); next && next->run == run; next = set.first_from(next->limit())) {
    if (ranges.size() < RunProgress::kMostUnsaved) ranges.push_back(*next);
    ranges.back().end = next->end;
  }
  return ranges;
}

bool are_of_one_log_and_run(const ManifestRun& one, const ManifestRun& other) {
  return one.run == other.run && one.on_air == other.on_air && one.camera == other.camera;
}

}  // namespace

RunBook::Tally& RunBook::tally_of(const std::string& log, RunId run) {
  const auto [place, is_new] = unsaved_[log].try_emplace(run);
  Tally& tally = place->second;
  if (!is_new) return tally;
  ++edition_;
  tally.listed = {
      .camera = std::string(camera_of_log(log)), .run = run, .on_air = !is_off_air_log(log), .spool = inherited_spool_};
  // A second spool may have more of a run that was thought to be saved.
  const auto same = std::ranges::find_if(saved_, std::bind_front(are_of_one_log_and_run, std::cref(tally.listed)));
  if (same == saved_.end()) return tally;
  tally = {.listed = std::move(*same), .entries = same->end, .first_timed = 0, .latest = same->latest};
  tally.listed.saved = false;
  saved_.erase(same);
  return tally;
}

void RunBook::begin(const std::string& log, RunId run, const Beginning& beginning, MachineTime now) {
  Tally& tally = tally_of(log, run);
  tally.listed.follows = beginning.follows;
  if (!tally.first_timed) {
    tally.listed.spool = own_spool_;
    tally.listed.earliest = tally.last_instant = beginning.not_before;
    tally.opened = beginning.opened;
  }
  ++edition_;
  tally.last_entry_at = now;
}

void RunBook::note_entry(const std::string& log, const EntryHeader& header, const View& view, MachineTime now) {
  const bool is_from_a_spool = !unsaved_[log].contains(header.run);
  Tally& tally = tally_of(log, header.run);
  ManifestRun& listed = tally.listed;
  // A spool does not say whether such a run followed a loss, and readers would guess that it did not.
  if (is_from_a_spool && !listed.on_air && header.index == 0 && !header.key && header.kind != EntryKind::end)
    listed.follows = std::max(listed.follows, OpenCamera::kAfterLoss);
  tally.entries = std::max(tally.entries, header.index + 1);
  tally.last_entry_at = now;
  note_times(tally, header);
  note_era(tally, header, view);
  if (header.kind == EntryKind::end) {
    listed.cut_short = false;
  } else if (listed.open()) {
    return end_eras(tally);
  }
  const auto before = std::pair(listed.end, listed.latest);
  listed.end = tally.entries;
  listed.latest = std::max(listed.latest, tally.latest);
  edition_ += before != std::pair(listed.end, listed.latest) ? 1 : 0;
  end_eras(tally);
}

void RunBook::note_times(Tally& tally, const EntryHeader& header) {
  const Duration doubt = std::min<Duration>(std::chrono::microseconds(header.bound_us), kWidestDoubt);
  tally.last_instant = tally.first_timed ? std::max(tally.last_instant, header.instant) : header.instant;
  tally.latest = std::max({tally.latest, header.instant, header.capture + doubt});
  ClusterTime& latest_in_era = tally.latest_by_era[header.era];
  latest_in_era = std::max({latest_in_era, header.instant, header.capture + doubt});
  if (header.bound_us == UINT32_MAX)
    tally.orphans_end_by_rate = tally.orphans_end_by_rate.value_or(header.instant) + header.rate.period();
  if (tally.first_timed && header.index >= *tally.first_timed) return;
  tally.first_timed = header.index;
  // The frames before it were saved by an earlier agent, or were dropped.
  const double before_it = static_cast<double>(header.index) * to_seconds(header.rate.period());
  const ClusterTime earliest =
      std::min(header.bundle_time, header.capture - doubt - (header.instant - header.bundle_time));
  tally.listed.earliest =
      std::max(earliest - from_seconds(std::min(before_it, to_seconds(earliest.time_since_epoch()))), ClusterTime(1ns));
  ++edition_;
}

void RunBook::note_era(Tally& tally, const EntryHeader& header, const View& view) {
  std::vector<RunEra>& eras = tally.listed.eras;
  auto era = std::ranges::find(eras, header.era, &RunEra::era);
  if (era == eras.end()) {
    if (eras.size() == ManifestRun::kMostEras) {
      tally.latest_by_era.erase(eras.front().era);
      eras.erase(eras.begin());
    }
    era = eras.insert(eras.end(), {header.era, {header.bundle_time}});
    note_early_start(tally, era->guesses, header);
    ++edition_;
  }
  note_guess(tally, era->guesses, header);
  // A clock hears of an era before the view does.
  if (era->first.wall != WallTime{} || view.era < header.era) return;
  era->first.wall = std::max(time_of_day(view, era->first.instant, era->era).value_or(WallTime{}), WallTime{});
  edition_ += era->first.wall != WallTime{} ? 1 : 0;
}

// Anchors that are too early look like a long wait in the encoder. A recording that ran when the take opened gets both.
void RunBook::note_early_start(Tally& tally, std::vector<Guesses>& all, const EntryHeader& header) {
  const ClusterTime opened = std::exchange(tally.opened, {});
  if (header.kind != EntryKind::end && opened - header.bundle_time > uplink::kUnannouncedFrames)
    all.push_back({header.bundle_time, opened, opened - header.bundle_time});
}

// They end only once the run has passed their doubt, so a camera that flickers does not keep changing the manifest.
void RunBook::note_guess(Tally& tally, std::vector<Guesses>& all, const EntryHeader& header) {
  const bool are_open = !all.empty() && all.back().until == ClusterTime{};
  const Duration doubt = header.capture + std::chrono::microseconds(header.bound_us) - header.instant;
  const bool is_orphan = header.bound_us == UINT32_MAX;  // its whole era is in doubt
  if (header.kind != EntryKind::unsynced || header.is_placed() || is_orphan || doubt < kLeastDoubtToList) {
    if (!are_open || header.bundle_time <= tally.guesses_reach) return;
    all.back().until = tally.guesses_reach;
    ++edition_;
    return;
  }
  if (!are_open) all.push_back({header.bundle_time});
  if (all.size() > RunEra::kMostGuesses) {
    all[1] = {all[0].from, all[1].until, std::max(all[0].doubt, all[1].doubt)};
    all.erase(all.begin());
  }
  const Guesses before = all.back();
  all.back().from = std::min(before.from, header.bundle_time);
  all.back().doubt = std::clamp<Duration>(std::chrono::ceil<std::chrono::seconds>(doubt), before.doubt, kWidestDoubt);
  tally.guesses_reach = std::max(tally.guesses_reach, header.instant + all.back().doubt);
  edition_ += all.back() != before ? 1 : 0;
}

// All but the one that an open run is still in.
void RunBook::end_eras(Tally& tally) {
  std::vector<RunEra>& eras = tally.listed.eras;
  for (RunEra& era : eras) {
    if ((tally.listed.open() && &era == &eras.back()) || era.latest >= tally.latest_by_era[era.era]) continue;
    era.latest = tally.latest_by_era[era.era];
    ++edition_;
  }
}

void RunBook::cut_short_if_open(const std::string& log, RunId run, ClusterTime until) {
  Tally& tally = tally_of(log, run);
  if (!tally.listed.open()) return;
  tally.listed.end = tally.entries;
  tally.listed.cut_short = true;
  tally.listed.latest = std::max(tally.latest, until);
  end_eras(tally);
  // What looks like a pause among such entries, or after them, may be a time of day that was set forward.
  if (tally.orphans_end_by_rate) {
    RunEra& era = tally.listed.eras.back();
    era.latest = std::max(era.latest, until);
    era.doubt = std::max(until - *tally.orphans_end_by_rate, 0ns);
  }
  ++edition_;
}

void RunBook::note_day(const std::string& log, RunId run, uint32_t era, DayAnchor day) {
  std::vector<RunEra>& eras = tally_of(log, run).listed.eras;
  const auto same = std::ranges::find(eras, era, &RunEra::era);
  if (same == eras.end() || day.wall == WallTime{} || !Occasion{era, day.instant, day.wall}.well_formed()) return;
  same->first = day;
  ++edition_;
}

void RunBook::note_dropped(const std::string& log, Range entries) {
  Tally& tally = tally_of(log, entries.run);
  tally.entries = std::max(tally.entries, entries.end);
  RangeSet all;
  for (const Range& range : tally.listed.dropped) all.add(range);
  all.add(entries);
  if (all.ranges().size() > ManifestRun::kMostDropped) return;
  tally.listed.dropped = all.ranges();
  ++edition_;
}

void RunBook::note_unsaved(const std::string& log, const RangeSet& unsaved) {
  const auto runs = unsaved_.find(log);
  if (runs == unsaved_.end()) return;
  for (auto next = runs->second.begin(); next != runs->second.end();) {
    Tally& tally = next->second;
    tally.unsaved = ranges_of(next->first, unsaved);
    const bool last_is_saved = tally.unsaved.empty() || tally.unsaved.back().end < tally.entries;
    tally.acknowledged = last_is_saved ? tally.entries : tally.unsaved.back().first;
    if (tally.listed.open() || !tally.unsaved.empty()) {
      ++next;
    } else {
      keep_saved(std::move(tally.listed));
      next = runs->second.erase(next);
    }
  }
  if (runs->second.empty()) unsaved_.erase(runs);
}

ManifestRun* RunBook::listing_of(const ManifestRun& run) {
  if (const auto log = unsaved_.find(log_name(run)); log != unsaved_.end() && log->second.contains(run.run))
    return &log->second.at(run.run).listed;
  const auto same = std::ranges::find_if(saved_, std::bind_front(are_of_one_log_and_run, std::cref(run)));
  return same != saved_.end() ? &*same : nullptr;
}

// The newest frames leave first, so some may have been acknowledged beyond the last that the spool has.
void RunBook::inherit(std::vector<ManifestRun> runs) {
  for (ManifestRun& run : runs | std::views::reverse) {
    if (ManifestRun* listed = listing_of(run)) {
      listed->spool = run.spool;
      if (listed->cut_short && run.end > listed->end)
        std::tie(listed->end, listed->cut_short) = std::pair(run.end, run.cut_short);
    } else if (saved_.size() < Manifest::kMostSavedRuns) {
      saved_.push_front(std::move(run));
    }
    ++edition_;
  }
}

std::vector<ManifestRun> RunBook::acknowledged(size_t most_saved) const {
  std::vector<ManifestRun> all(saved_.end() - static_cast<ptrdiff_t>(std::min(saved_.size(), most_saved)),
                               saved_.end());
  for (const auto& [log, runs] : unsaved_) {
    for (const auto& [id, tally] : runs) {
      if (tally.acknowledged == 0) continue;
      ManifestRun& run = all.emplace_back(tally.listed);
      run.cut_short |= tally.acknowledged < run.end;
      run.end = tally.acknowledged;
      run.latest = std::max(run.latest, tally.latest);
      run.saved = true;
    }
  }
  return all;
}

void RunBook::keep_saved(ManifestRun run) {
  run.saved = true;
  saved_.push_back(std::move(run));
  ++edition_;
  if (saved_.size() <= Manifest::kMostSavedRuns) return;
  unlisted_until_ = std::max(unlisted_until_, saved_.front().latest);
  saved_.pop_front();
}

bool RunBook::list_in(Manifest& manifest) const {
  manifest.runs.clear();
  manifest.unlisted_until = unlisted_until_;
  size_t bytes = 0;
  const auto add = [&](const ManifestRun& run) {
    bytes += wire::nested_size(run);
    if (bytes <= kMostListedBytes) manifest.runs.push_back(run);
    return bytes <= kMostListedBytes;
  };
  bool is_whole = true;
  for (const auto& [log, runs] : unsaved_) {
    for (const auto& [run, tally] : runs) is_whole &= add(tally.listed);
  }
  for (const ManifestRun& run : saved_ | std::views::reverse) {
    if (!add(run)) manifest.unlisted_until = std::max(manifest.unlisted_until, run.latest);
  }
  return is_whole;
}

std::vector<RunProgress> RunBook::progress() const {
  std::vector<RunProgress> all;
  size_t bytes = 0;
  for (const auto& [log, runs] : unsaved_) {
    for (const auto& [run, tally] : runs) {
      if (bytes > kMostListedBytes) return all;
      bytes += wire::nested_size(all.emplace_back(RunProgress{tally.listed.camera, run, tally.entries, tally.unsaved}));
    }
  }
  return all;
}

ClusterTime RunBook::open_runs_through(MachineTime all_read_by) const {
  ClusterTime through = ClusterTime::max();
  for (const auto& [log, runs] : unsaved_) {
    for (const auto& [run, tally] : runs) {
      if (tally.listed.open() && all_read_by - tally.last_entry_at < uplink::kLongestEncoderStall)
        through = std::min(through, tally.last_instant);
    }
  }
  return through;
}

}  // namespace framealign
