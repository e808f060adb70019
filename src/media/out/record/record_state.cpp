#include "media/out/record/record_state.h"

#include <algorithm>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/out/record/destination.h"
#include "playout/output/cursor.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftFile = "record.state.new";
constexpr uint32_t kVersion = 3;
constexpr size_t kHashBytes = sizeof(uint64_t);

struct EarlierTerm {
  std::string cameras;
  ClusterTime since{};
  FRAMEALIGN_FIELDS(cameras, since)
};

// Versions 1 and 2 followed a complete output, and differ only in their files.
template <class File>
struct EarlierCheckpoint {
  uint32_t version = 0;
  Container container = Container::mp4;
  ClusterTime start{};
  std::vector<std::byte> cursor;
  ClusterTime noted_until{};
  uint64_t index_bytes = 0;
  bool with_sound = true;
  std::vector<File> files;
  std::vector<HoleTotal> holes;
  std::vector<EarlierTerm> selected;
  ClusterTime end{};
  bool reached_end = false;
  WallTime asked_from{};
  FRAMEALIGN_FIELDS(version, container, start, cursor, noted_until, index_bytes, with_sound, files, wire::kMayEnd,
                    holes, wire::kMayEnd, selected, end, reached_end, wire::kMayEnd, asked_from)
};

// Version 1 had one track of sound at most, and its files have no room for another.
struct FirstFileState {
  std::string camera;
  Decodability pictures;
  Decodability sounds;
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

FileState migrate(FileState file) { return file; }

template <class File>
std::optional<Checkpoint> decode_earlier(ByteView bytes) {
  const auto old = wire::decode<EarlierCheckpoint<File>>(bytes);
  if (!old) return std::nullopt;
  Checkpoint state{old->container,   old->with_sound, old->asked_from, old->start,
                   old->noted_until, old->end,        old->reached_end};
  if (const Result<Cursor> cursor = decode_cursor(old->cursor)) state.cluster = cursor->cluster;
  for (const EarlierTerm& term : old->selected) state.terms.push_back({term.cameras, std::max(term.since, old->start)});
  for (const File& each : old->files) {
    const FileState file = migrate(each);
    if (!well_formed(file)) return std::nullopt;
    CameraState& camera = state.cameras.emplace_back(CameraState{file.reel.camera});
    camera.take_earlier_file(file, old->noted_until);
    const auto holes = std::ranges::find(old->holes, camera.name, &HoleTotal::camera);
    if (holes != old->holes.end()) camera.missing_pictures = holes->frames;
    if (old->selected.empty()) state.terms.push_back({camera.name, old->start});
  }
  return state;
}

bool well_formed_camera(const CameraState& camera) {
  const auto has_a_reel = [&](const PartContents& part) { return part.reel < camera.reels.size(); };
  return std::ranges::all_of(camera.reels, well_formed, &ReelState::file) &&
         std::ranges::all_of(camera.parts, has_a_reel);
}

}  // namespace

void CameraState::take_earlier_file(const FileState& file, ClusterTime until) {
  reels = {{file}};
  passed.clear();
  const bool is_named_sound = camera_of(name) != name;
  for (size_t track = 0; track < kMaxTracks; ++track) {
    const Position next = file.reel.tracks[track].order.next;
    if (next.run == 0) continue;
    const std::string log = is_named_sound && track == 1 ? name : track_name(name, track);
    passed.push_back({log, next.run, until});
    if (next.index > 0)
      reels[0].written.spans.push_back({log, {next.run, 0, next.index}, 0, {}, file.reel.slots.known_tick});
  }
}

uint32_t CameraState::last_part() const {
  uint32_t last = 0;
  for (const ReelState& each : reels) last = std::max(last, each.file.reel.part);
  return last;
}

PartContents* CameraState::contents_of(uint32_t part) {
  const auto found = std::ranges::lower_bound(parts, part, {}, &PartContents::part);
  return found != parts.end() && found->part == part ? &*found : nullptr;
}

void CameraState::add(const PartContents& more) {
  if (PartContents* known = contents_of(more.part)) return known->add(more);
  parts.insert(std::ranges::lower_bound(parts, more.part, {}, &PartContents::part), more);
}

bool well_formed(const FileState& file) {
  const auto is_track = [](const MovieLayout::Track& track) {
    return track.number < kMaxTracks && track.format.rate.valid();
  };
  return file.reel.tracks.size() == kMaxTracks && file.fragments.tracks.size() == kMaxTracks &&
         std::ranges::all_of(file.reel.layout.tracks, is_track);
}

std::vector<std::byte> encode_checkpoint(const Checkpoint& checkpoint) {
  std::vector<std::byte> bytes = wire::encode(kVersion);
  wire::append(bytes, checkpoint);
  wire::append(bytes, hash_of(bytes));
  return bytes;
}

std::optional<Checkpoint> decode_checkpoint(ByteView bytes) {
  const std::optional<uint32_t> version = wire::decode<uint32_t>(bytes);
  if (version == 1U) return decode_earlier<FirstFileState>(bytes);
  if (version == 2U) return decode_earlier<FileState>(bytes);
  if (version != kVersion || bytes.size() < sizeof kVersion + kHashBytes) return std::nullopt;
  const ByteView hashed = bytes.first(bytes.size() - kHashBytes);
  if (wire::decode<uint64_t>(bytes.last(kHashBytes)) != hash_of(hashed)) return std::nullopt;
  std::optional<Checkpoint> checkpoint = wire::decode<Checkpoint>(hashed.subspan(sizeof kVersion));
  return checkpoint && std::ranges::all_of(checkpoint->cameras, well_formed_camera) ? checkpoint : std::nullopt;
}

Result<std::optional<Checkpoint>> load_checkpoint(const fs::path& folder) {
  std::error_code usually_absent;
  fs::remove(folder / kDraftFile, usually_absent);
  return peek_at_checkpoint(folder);
}

Result<std::optional<Checkpoint>> peek_at_checkpoint(const fs::path& folder) {
  std::error_code error;
  if (!fs::exists(folder / kStateFile, error) && !error) return std::nullopt;
  return read_file(folder / kStateFile).and_then([&](const std::string& saved) -> Result<std::optional<Checkpoint>> {
    if (auto checkpoint = decode_checkpoint(bytes_of(saved))) return checkpoint;
    return failure("{} is damaged, or from another version", (folder / kStateFile).string());
  });
}

Result<> save_checkpoint(const fs::path& folder, const Checkpoint& checkpoint, bool must_last) {
  return replace_file(folder / kStateFile, encode_checkpoint(checkpoint)).and_then([&] {
    return must_last ? sync_folder_of(folder / kStateFile) : Result<>();
  });
}

}  // namespace framealign::media
