#include "playout/copier/overtaken_cameras.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr Duration kTracksApart = 5s;  // at most, as a copier hands them on
constexpr Duration kLooseEnd = 500ms;

// By the era that the cluster had at that moment.
ClusterTime on_the_cluster(const Calendar& calendar, ClusterTime time, uint32_t era) {
  for (const DayLine& line : calendar.view().day_lines | std::views::reverse) {
    if (line.era <= era) break;
    if (const ClusterTime moved = calendar.time_in(line.era, time, era); moved >= line.start) return moved;
  }
  return time;
}

ClusterTime due_time_of(const EntryHeader& header) {
  return header.instant - static_cast<int64_t>(header.seq - header.bundle_first()) * header.rate.period();
}

}  // namespace

std::map<std::string, ClusterTime> OvertakenCameras::find(const Listing& listing, const View& view, ClusterTime start,
                                                          ClusterTime end) {
  const Calendar calendar(view, &listing.eras);
  std::map<std::string, ClusterTime> starts;
  for (const auto& [key, eras] : listing.eras_of_runs) {
    for (const RunEra& era : eras) {
      // Any machine's era ends a little after the next has taken over, by these loose times.
      const ClusterTime latest = on_the_cluster(calendar, era.latest - kLooseEnd, era.era) + kLooseEnd;
      if (latest == era.latest || latest < start || on_the_cluster(calendar, era.first.instant, era.era) > end)
        continue;
      ClusterTime& earliest = starts.try_emplace(key.camera, start).first->second;
      earliest = std::clamp(calendar.time_in(era.era, start), ClusterTime(1ns), earliest);
    }
  }
  return starts;
}

OvertakenCameras::OvertakenCameras(Host& host, LedgerReader& reader, ClusterTime start, CopierOptions options)
    : reader_(reader),
      start_(start),
      scope_(options.terms, options.sound),
      copier_(host, reader, nullptr, chunks_, *this, std::move(options)) {
  for (const Term& term : scope_.terms()) reached_[term.cameras] = {};
}

void OvertakenCameras::take(const std::string& camera, size_t reel, const Handed& handed) {
  std::vector<Reel>& reels = reels_[camera];
  reels.resize(std::max(reels.size(), reel + 1));
  reels[reel].note(handed);
  EntryHeader header = handed.entry.header;
  if (header.kind == EntryKind::end) return;
  const Duration lead =
      on_the_cluster({reader_.view(), &reader_.listing().eras}, header.instant, header.era) - header.instant;
  for (ClusterTime* time : {&header.instant, &header.tick, &header.capture}) *time += lead;
  header.bundle_time = due_time_of(header);
  reached_[camera] = std::max(reached_[camera], header.instant - kTracksApart);
  Log& log = logs_.try_emplace(handed.log, Log{{handed.log}}).first->second;
  if (!log.admits(header, reel, handed.follows_on)) return;
  if (header.key && header.instant <= start_) log.frames.clear();
  log.frames.push_back({&log.camera, header, handed.entry.payload});
}

// It stays with one machine for as long as that has frames, and begins again only at a keyframe.
bool OvertakenCameras::Log::admits(const EntryHeader& header, size_t its_reel, bool follows_on) {
  if (reel && its_reel != reel && (!header.key || header.instant < latest + kTracksApart)) return false;
  const bool is_decodable = header.is_placed() && (header.key || (reel && follows_on));
  reel = is_decodable && (reel || header.instant > latest) ? std::optional(its_reel) : std::nullopt;
  if (reel) latest = std::max(latest, header.instant);
  return reel.has_value();
}

Result<> OvertakenCameras::write(std::span<Cut> cuts, bool /*last*/) {
  for (Cut& cut : cuts) cut.written = reels_[cut.camera];
  return {};
}

// Between checkpoints a copier fetches only so much, which bounds what waits here.
bool OvertakenCameras::has_reached(ClusterTime instant) {
  if (std::ranges::min(reached_ | std::views::values) >= instant || copier_.written_through() >= instant) return true;
  invariant(copier_.checkpoint(false).has_value());
  return copier_.written_through() >= instant || copier_.outlook() != Copier::Outlook::copying;
}

void OvertakenCameras::supply(Group& group) {
  const auto is_ours = [this](const auto& each) { return scope_.camera_of(each.camera->name).has_value(); };
  std::erase_if(group.to_decode, is_ours);
  std::erase_if(group.gaps, [&](const Gap& gap) { return gap.reason == GapReason::unsynced && is_ours(gap); });
  for (Log& log : logs_ | std::views::values) {
    for (; !log.frames.empty() && log.frames.front().header.bundle_time <= group.instant; log.frames.pop_front())
      group.to_decode.push_back(std::move(log.frames.front()));
  }
}

}  // namespace framealign
