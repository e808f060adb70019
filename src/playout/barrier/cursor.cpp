#include "playout/barrier/cursor.h"

#include <algorithm>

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
  for (TrackState& track : cursor.tracks) track.forgotten_before = implied_forgotten_before(track);
  for (const auto& [number, forgotten_before, lapse, wound_back_from] : supplements.items) {
    if (number >= cursor.tracks.size()) return std::nullopt;
    cursor.tracks[number].forgotten_before = forgotten_before;
    cursor.tracks[number].lapse = lapse;
    cursor.tracks[number].wound_back_from = wound_back_from;
  }
  return cursor;
}

bool sound(const TrackState& track) {
  const Progress& progress = track.progress;
  auto window_is_sound = [](const Window& window) {
    return plausible_time(window.from) && (window.open() || plausible_time(window.to));
  };
  return check_name(track.camera) && std::max(track.runs.size(), track.strays.size()) <= kMostRuns &&
         plausible_rate(progress.rate) && plausible_time(progress.last_time) && plausible_time(track.lapse.from) &&
         (track.lapse.open() || plausible_time(track.lapse.through)) &&
         progress.seq - progress.bundle < kMaxBundleFrames && std::ranges::all_of(track.windows, window_is_sound) &&
         (!track.windows.empty() || (track.announced && !track.drop_wanted));
}

}  // namespace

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
