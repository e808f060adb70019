#include "barrier/cursor.h"

#include <algorithm>

#include "core/limits.h"

namespace framealign {
namespace {

constexpr uint32_t kCursorMagic = 0x55434146;  // "FACU"
constexpr uint32_t kCursorVersion = 1;

struct Seal {
  uint32_t magic = kCursorMagic;
  uint32_t version = kCursorVersion;
  uint64_t checksum = 0;  // of what follows
  FRAMEALIGN_FIELDS(magic, version, checksum)
};

bool sound(const TrackState& track) {
  const Progress& progress = track.progress;
  auto window_is_sound = [](const Window& window) {
    return plausible_time(window.from) && (window.open() || plausible_time(window.to));
  };
  return check_name(track.camera) && plausible_rate(progress.rate) && plausible_time(progress.last_time) &&
         progress.seq - progress.bundle < kMaxBundleFrames && std::ranges::all_of(track.windows, window_is_sound) &&
         (!track.windows.empty() || (track.announced && !track.drop_wanted));
}

}  // namespace

std::vector<std::byte> encode_cursor(const Cursor& cursor) {
  std::vector<std::byte> bytes = wire::encode(Seal{});
  const size_t seal_size = bytes.size();
  wire::append(bytes, cursor);
  wire::encode_into(Seal{.checksum = hash_of(ByteView(bytes).subspan(seal_size))}, bytes.data());
  return bytes;
}

Result<Cursor> decode_cursor(ByteView bytes) {
  Seal seal;
  if (!wire::take(bytes, seal) || seal.magic != kCursorMagic) return failure("this is not a framealign cursor");
  if (seal.version != kCursorVersion) {
    return failure("the cursor has format version {}, and this release reads version {}", seal.version, kCursorVersion);
  }
  auto cursor = wire::decode<Cursor>(bytes);
  if (seal.checksum != hash_of(bytes) || !cursor || !plausible_time(cursor->last_instant) ||
      cursor->delay < kMinDelay || cursor->delay > kMaxDelay || cursor->tracks.size() > kMaxCamerasPerOutput ||
      !std::ranges::all_of(cursor->tracks, sound)) {
    return failure("the cursor is damaged");
  }
  return std::move(*cursor);
}

}  // namespace framealign
