#include "media/out/record_state.h"

#include <fcntl.h>

#include <algorithm>

#include "base/files/descriptor.h"
#include "base/files/durable.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStateFile = "record.state";
constexpr std::string_view kDraftFile = "record.state.new";

// Version 1 had one track of sound at most, and its files have no room for another.
struct FirstFileState {
  std::string camera;
  DecodeOrder::Progress pictures;
  DecodeOrder::Progress sounds;
  uint32_t part = 0;
  bool fits = false;
  TrackFormat picture;
  TrackFormat sound;
  bool has_sound = false;
  int64_t first_frame = 0;
  SlotPicker slots;
  TrackClock picture_clock;
  TrackClock sound_clock;
  uint32_t fragments = 0;
  int64_t first_picture_dts = 0;
  int64_t first_sound_dts = 0;
  uint64_t bytes = 0;
  FRAMEALIGN_FIELDS(camera, pictures, sounds, part, fits, picture, sound, has_sound, first_frame, slots, picture_clock,
                    sound_clock, fragments, first_picture_dts, first_sound_dts, bytes)
};

FileState migrate(const FirstFileState& old) {
  FileState file{.reel = {.camera = old.camera, .part = old.part, .fits = old.fits, .slots = old.slots},
                 .fragments = {.count = old.fragments},
                 .bytes = old.bytes};
  file.reel.tracks[0] = {old.pictures, old.picture_clock};
  file.reel.tracks[1] = {old.sounds, old.sound_clock};
  if (old.part == 0) return file;
  file.reel.layout = {{{0, old.picture}}, old.first_frame};
  file.fragments.tracks[0] = {1, old.first_picture_dts};
  if (old.has_sound) {
    file.reel.layout.tracks.push_back({1, old.sound});
    file.fragments.tracks[1] = {2, old.first_sound_dts};
  }
  return file;
}

}  // namespace

bool well_formed(const FileState& file) {
  const auto is_track = [](const MovieLayout::Track& track) {
    return track.number < kMaxTracks && track.format.rate.valid();
  };
  return file.reel.tracks.size() == kMaxTracks && file.fragments.tracks.size() == kMaxTracks &&
         std::ranges::all_of(file.reel.layout.tracks, is_track);
}

std::optional<Checkpoint> decode_checkpoint(ByteView bytes) {
  using First = CheckpointOf<FirstFileState, 1>;
  const std::optional<uint32_t> version = wire::decode<uint32_t>(bytes);
  std::optional<Checkpoint> checkpoint;
  if (version == Checkpoint().version) checkpoint = wire::decode<Checkpoint>(bytes);
  if (const auto old = version == First().version ? wire::decode<First>(bytes) : std::nullopt) {
    checkpoint = {.container = old->container,
                  .start = old->start,
                  .cursor = old->cursor,
                  .noted_until = old->noted_until,
                  .index_bytes = old->index_bytes,
                  .with_sound = old->with_sound,
                  .holes = old->holes};
    for (const FirstFileState& file : old->files) checkpoint->files.push_back(migrate(file));
  }
  return checkpoint && std::ranges::all_of(checkpoint->files, well_formed) ? checkpoint : std::nullopt;
}

Result<std::optional<Checkpoint>> load_checkpoint(const fs::path& folder) {
  std::error_code error;
  fs::remove(folder / kDraftFile, error);
  if (!fs::exists(folder / kStateFile, error) && !error) return std::nullopt;
  return read_file(folder / kStateFile).and_then([&](const std::string& saved) -> Result<std::optional<Checkpoint>> {
    if (auto checkpoint = decode_checkpoint(bytes_of(saved))) return checkpoint;
    return failure("{} is damaged, or from another version", (folder / kStateFile).string());
  });
}

Result<> save_checkpoint(const fs::path& folder, const Checkpoint& checkpoint, bool must_last) {
  const Result<> drafted =
      Descriptor::open(folder / kDraftFile, O_WRONLY | O_CREAT | O_TRUNC).and_then([&](const Descriptor& draft) {
        return draft.write(wire::encode(checkpoint)).and_then([&] { return draft.sync(); });
      });
  if (!drafted) return failure("{}: {}", (folder / kDraftFile).string(), drafted.error());
  std::error_code error;
  fs::rename(folder / kDraftFile, folder / kStateFile, error);
  if (error) return failure("cannot replace {}: {}", kStateFile, error.message());
  return must_last ? sync_folder_of(folder / kStateFile) : Result<>();
}

}  // namespace framealign::media
