#include "playout/output/cursor.h"

#include <algorithm>
#include <set>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr uint32_t kCursorMagic = 0x55434146;  // "FACU"
constexpr uint32_t kCursorVersion = 1;
constexpr size_t kMostRuns = 4096;  // of a camera: far more than an output remembers

struct Seal {
  uint32_t magic = kCursorMagic;
  uint32_t version = kCursorVersion;
  uint64_t checksum = 0;  // of what follows
  FRAMEALIGN_FIELDS(magic, version, checksum)
};

// A track's newer fields. Few tracks need one.
struct Supplement {
  uint32_t track = 0;
  RunId forgotten_before = 0;
  Lapse lapse;
  Position wound_back_from;
  FRAMEALIGN_FIELDS(track, forgotten_before, lapse, wound_back_from)
};
using Supplements = wire::AppendedList<Supplement>;

struct TrackPlaces {
  uint32_t track = 0;
  CameraPlaces places;
  FRAMEALIGN_FIELDS(track, places)
};

struct Outwaited {
  uint32_t track = 0;
  ClusterTime through{};
  FRAMEALIGN_FIELDS(track, through)
};

struct Ledgered {
  static constexpr auto kLayout = wire::Layout::growable;
  std::vector<TrackPlaces> tracks;
  HoldId hold = 0;
  uint64_t history = 0;
  std::vector<Outwaited> outwaited;  // a live output's, since only this part of a cursor can grow
  FRAMEALIGN_FIELDS(tracks, wire::kMayEnd, hold, wire::kMayEnd, history, wire::kMayEnd, outwaited)
};

bool take_places(ByteView bytes, Cursor& cursor) {
  std::optional<Ledgered> ledgered = wire::decode<Ledgered>(bytes);
  if (!ledgered) return false;
  cursor.hold = ledgered->hold;
  cursor.history = ledgered->history;
  for (auto& [number, places] : ledgered->tracks) {
    if (number >= cursor.tracks.size()) return false;
    cursor.tracks[number].places = std::move(places);
  }
  for (const auto& [number, through] : ledgered->outwaited) {
    if (number >= cursor.tracks.size() || !plausible_time(through)) return false;
    cursor.tracks[number].outwaited_through = through;
  }
  return true;
}

void append_places(std::vector<std::byte>& bytes, const Cursor& cursor) {
  Ledgered ledgered{.hold = cursor.hold, .history = cursor.history};
  for (uint32_t number = 0; number < cursor.tracks.size(); ++number) {
    const TrackState& track = cursor.tracks[number];
    if (track.places) ledgered.tracks.push_back({number, *track.places});
    if (track.outwaited_through > track.progress.last_time)
      ledgered.outwaited.push_back({number, track.outwaited_through});
  }
  if (!ledgered.tracks.empty() || ledgered.hold != 0 || !ledgered.outwaited.empty()) wire::append(bytes, ledgered);
}

// Without a supplement, as in the first release, a full list of runs has forgotten those before it.
RunId implied_forgotten_before(const TrackState& track) {
  return track.runs.size() >= kKeptRuns ? track.runs.front() : 0;
}

Supplements supplements_of(const Cursor& cursor) {
  Supplements supplements;
  for (uint32_t number = 0; number < cursor.tracks.size(); ++number) {
    const TrackState& track = cursor.tracks[number];
    const bool wound_back = Position{track.progress.run, track.progress.seq} < track.wound_back_from;
    if (wound_back || track.has_lapse_ahead() || track.forgotten_before != implied_forgotten_before(track))
      supplements.items.push_back({number, track.forgotten_before, track.lapse, track.wound_back_from});
  }
  return supplements;
}

std::optional<Cursor> take_cursor(ByteView bytes) {
  Cursor cursor;
  Supplements supplements;
  if (!wire::take(bytes, cursor) || !wire::take(bytes, supplements)) return std::nullopt;
  // Earlier releases did not keep it, so it may have been the very last group.
  std::tie(cursor.released_era, cursor.released) = std::tie(cursor.era, cursor.last_instant);
  if (!bytes.empty() && (!wire::take(bytes, cursor.released_era) || !wire::take(bytes, cursor.released)))
    return std::nullopt;
  if (!bytes.empty() && !wire::take(bytes, cursor.cluster)) return std::nullopt;
  if (!bytes.empty() && !wire::take(bytes, cursor.present_era)) return std::nullopt;
  if (!bytes.empty() && !wire::take(bytes, cursor.records)) return std::nullopt;
  if (!bytes.empty() && !take_places(bytes, cursor)) return std::nullopt;
  for (TrackState& track : cursor.tracks) track.forgotten_before = implied_forgotten_before(track);
  for (const auto& [number, forgotten_before, lapse, wound_back_from] : supplements.items) {
    if (number >= cursor.tracks.size()) return std::nullopt;
    cursor.tracks[number].forgotten_before = forgotten_before;
    cursor.tracks[number].lapse = lapse;
    cursor.tracks[number].wound_back_from = wound_back_from;
  }
  return cursor;
}

bool are_sound(const CameraPlaces& places) {
  std::set<std::pair<RunId, uint64_t>> parts;
  return plausible_time(places.forgotten_before) && std::ranges::all_of(places.runs, [&](const RunPlace& place) {
           return place.run != 0 && parts.emplace(place.run, place.limit).second && place.seq <= place.limit &&
                  place.bundle <= place.seq && (!place.is_open || place.seq < uint64_t{1} << 62) &&
                  plausible_rate(place.rate) && plausible_time(place.owed_from) && plausible_time(place.first_time) &&
                  plausible_time(place.last_time);
         });
}

bool sound(const TrackState& track) {
  const Progress& progress = track.progress;
  auto window_is_sound = [](const Window& window) {
    return plausible_time(window.from) && (window.open() || plausible_time(window.to));
  };
  return check_name(track.camera) && (!track.places || are_sound(*track.places)) &&
         std::max(track.runs.size(), track.strays.size()) <= kMostRuns && plausible_rate(progress.rate) &&
         plausible_time(progress.last_time) && plausible_time(track.lapse.from) &&
         (track.lapse.open() || plausible_time(track.lapse.through)) &&
         progress.seq - progress.bundle < kMaxBundleFrames && std::ranges::all_of(track.windows, window_is_sound) &&
         (!track.windows.empty() || (track.announced && !track.drop_wanted));
}

}  // namespace

CameraPlaces places_from_progress(const TrackState& track) {
  const Progress& progress = track.progress;
  CameraPlaces places{.forgotten_before = progress.last_time};
  std::set<RunId> finished(track.strays.begin(), track.strays.end());
  finished.insert(track.runs.begin(), track.runs.end());
  for (const RunId run : finished) {
    if (run != 0 && run != progress.run)
      places.runs.push_back(
          {.run = run, .is_open = false, .named_before = UINT64_MAX, .last_time = progress.last_time});
  }
  if (progress.run == 0) return places;
  const uint64_t wound_back_from = track.wound_back_from.run == progress.run ? track.wound_back_from.index : 0;
  places.runs.push_back({.run = progress.run,
                         .is_open = !progress.ended && progress.seq > 0,
                         .bundle = progress.bundle,
                         .seq = progress.seq,
                         .broken_from = progress.broken_from,
                         .decoded = progress.decoded,
                         .named_before = progress.ended ? UINT64_MAX : std::max(progress.seq, wound_back_from),
                         .has_ended = progress.ended,
                         .last_time = progress.last_time,
                         .rate = progress.rate});
  places.decoding = progress.run;
  if (progress.broken_from == Progress::kIntact && progress.bundle > 0)
    places.decoder_at = {progress.run, progress.bundle - 1};
  return places;
}

void set_progress_from_places(TrackState& track) {
  if (!track.places) return;
  const RunPlace* last = nullptr;
  for (const RunPlace& place : track.places->runs) {
    if (!place.on_air || place.is_left_behind() || (place.seq == 0 && !place.is_finished())) continue;
    track.runs.push_back(place.run);
    if (last == nullptr || place.run > last->run) last = &place;
  }
  std::ranges::sort(track.runs);
  if (track.runs.size() > kKeptRuns) track.runs.erase(track.runs.begin(), track.runs.end() - kKeptRuns);
  track.forgotten_before = implied_forgotten_before(track);
  if (last == nullptr) return;
  const uint64_t aside = last->is_finished() ? 0 : std::max(last->seq, last->named_before);
  // A later subscription begins a run afresh, so its place may be behind what has been given, and have no time yet.
  const bool goes_on = last->is_open && (last->seq >= last->named_before || last->is_finished());
  const uint64_t seq = goes_on ? last->seq : aside;
  const bool is_dated = last->last_time != ClusterTime{} || track.windows.empty();
  track.progress = {.run = last->run,
                    .bundle = goes_on ? last->bundle : seq,
                    .seq = seq,
                    .broken_from = last->run == track.places->decoding ? last->broken_from : 0,
                    .decoded = last->decoded,
                    .ended = last->is_finished(),
                    .last_time = is_dated ? last->last_time : track.windows.front().from,
                    .rate = last->rate};
}

std::vector<std::byte> encode_cursor(const Cursor& cursor) {
  std::vector<std::byte> bytes = wire::encode(Seal{});
  const size_t seal_size = bytes.size();
  wire::append(bytes, cursor);
  wire::append(bytes, supplements_of(cursor));
  wire::append(bytes, cursor.released_era);
  wire::append(bytes, cursor.released);
  wire::append(bytes, cursor.cluster);
  wire::append(bytes, cursor.present_era);
  wire::append(bytes, cursor.records);
  append_places(bytes, cursor);
  wire::encode_into(Seal{.checksum = hash_of(ByteView(bytes).subspan(seal_size))}, bytes.data());
  return bytes;
}

Result<Cursor> decode_cursor(ByteView bytes) {
  Seal seal;
  if (!wire::take(bytes, seal) || seal.magic != kCursorMagic) return failure("this is not a framealign cursor");
  if (seal.version != kCursorVersion) {
    return failure("the cursor has format version {}, and this release reads version {}", seal.version, kCursorVersion);
  }
  auto cursor = take_cursor(bytes);
  if (seal.checksum != hash_of(bytes) || !cursor || !plausible_time(cursor->last_instant) ||
      !plausible_time(cursor->released) || cursor->delay < kMinDelay || cursor->delay > kMaxDelay ||
      cursor->tracks.size() > kMaxCamerasPerOutput || !std::ranges::all_of(cursor->tracks, sound)) {
    return failure("the cursor is damaged");
  }
  return std::move(*cursor);
}

}  // namespace framealign
