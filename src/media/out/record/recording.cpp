#include "media/out/record/recording.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "base/files/durable.h"
#include "media/out/record/half_frames.h"
#include "media/out/timecode.h"

namespace framealign::media {

namespace {

namespace fs = std::filesystem;

// The machine may have been given another time zone.
bool must_end(const PartContents* part, const MovieLayout& layout) {
  return part != nullptr && !part->timecode.empty() && part->timecode != timecode_of(layout.first_frame, layout.rate());
}

}  // namespace

Recording::Recording(Host& host, Calendar calendar, Destination to, Checkpoint& state)
    : host_(host), calendar_(calendar), to_(std::move(to)), state_(state) {}

Result<> Recording::load_gaps() {
  if (has_loaded_gaps_) return {};
  return read_if_there(to_.folder / GapIndex::kFileName).map([this](ByteView text) {
    std::vector<Lack> lacks;
    for (const CameraState& camera : state_.cameras) {
      std::ranges::copy(camera.lacks, std::back_inserter(lacks));
      lack_rows_[camera.name] = CameraReels(camera.name, {}, calendar_, gaps_).rows_of(camera.lacks);
    }
    gaps_.add_file(text_of(text), lacks);
    has_loaded_gaps_ = true;
  });
}

Result<CameraRecord> Recording::open(const std::string& camera) {
  if (auto loaded = load_gaps(); !loaded) return tl::unexpected(loaded.error());
  cameras_.erase(camera);
  const auto place =
      static_cast<size_t>(std::ranges::find(state_.cameras, camera, &CameraState::name) - state_.cameras.begin());
  if (place == state_.cameras.size()) state_.cameras.push_back({camera});
  CameraState& state = state_.cameras[place];
  Leftovers leftovers(to_.folder);
  for (size_t track = 0; track < kMaxTracks; ++track) {
    if (auto loaded = leftovers.load(track_name(camera, track)); !loaded) return tl::unexpected(loaded.error());
  }
  const Result<std::vector<std::byte>> air = read_if_there(to_.folder / on_air::kFileName);
  if (!air) return tl::unexpected(air.error());
  return recover(to_, state).map([&](const std::set<size_t>& stuck) {
    OpenCamera opened{place, {camera, {}, calendar_, gaps_, state_.start}, std::move(leftovers)};
    for (const auto& [file, changes] : on_air::parse(text_of(*air)))
      opened.files_on_air[file] = changes.rbegin()->second;
    CameraReels& reels = cameras_.emplace(camera, std::move(opened)).first->second.reels;
    const uint64_t largest = largest_parts_.try_emplace(camera, UINT64_MAX).first->second;
    for (const ReelState& each : state.reels)
      reels.add(each.file.reel, each.written).limit_parts_to(largest, each.file.bytes);
    for (const size_t reel : stuck) reels.writer(reel).end_part();
    for (size_t reel = 0; reel < reels.size(); ++reel) {
      const CameraFileWriter::State& file = reels.writer(reel).state();
      if (must_end(state.contents_of(file.part), file.layout)) reels.writer(reel).end_part_at_keyframe();
    }
    gaps_.missing_pictures[camera] = state.missing_pictures;
    gaps_.picture_maps[camera] = PictureMap(state.pictures);
    tether_files(camera);
    return CameraRecord{reels.written(), state.lacks, state.passed};
  });
}

void Recording::take(const std::string& camera, size_t reel, const Handed& handed) {
  cameras_.at(camera).reels.take(reel, handed);
}

bool Recording::has_passed(const std::string& camera, size_t reel, const EntryHeader& sound) {
  return cameras_.at(camera).reels.has_passed(reel, sound);
}

void Recording::tether_files(const std::string& camera) {
  const std::vector<ReelState>& reels = state_.cameras[cameras_.at(camera).place].reels;
  for (size_t reel = 0; reel < reels.size(); ++reel) {
    Tether& tether = tethers_[{camera, reel}];
    const uint32_t part = reels[reel].file.reel.part;
    if (tether.part == part) continue;
    tether = {part, Descriptor::open(to_.file_of(camera, part), O_PATH).value_or(Descriptor())};
  }
}

// The rest of a GOP can be decoded only in the file that has its start. Returns a path to that, if it has been moved.
fs::path Recording::follow_moved_file(CameraFileWriter& writer, Tether& tether) {
  const fs::path file = to_.file_of(writer.state().camera, writer.state().part);
  if (std::error_code error; writer.state().part == 0 || fs::exists(file, error) || error) return {};
  if (writer.end_part_at_keyframe())
    host_.log(Severity::warning, fmt::format("{} has gone, so its camera goes on in a new file", file.string()));
  struct stat moved{};
  if (tether.part == writer.state().part && ::fstat(tether.file.get(), &moved) == 0 && moved.st_nlink > 0)
    return fmt::format("/proc/self/fd/{}", tether.file.get());
  tether.file = Descriptor();
  writer.end_part();
  return {};
}

Recording::Batch Recording::take_batch(Cut& cut, bool last) {
  OpenCamera& camera = cameras_.at(cut.camera);
  CameraReels& reels = camera.reels;
  CameraState& state = state_.cameras[camera.place];
  Batch batch;
  for (size_t reel = 0; reel < reels.size(); ++reel) {
    batch.reels.push_back(
        {follow_moved_file(reels.writer(reel), tethers_[{cut.camera, reel}]), reels.cut(reel, cut.through, last)});
    std::ranges::move(reels.writer(reel).take_leftovers(), std::back_inserter(batch.leftovers));
    half_frame_rows_ += reels.writer(reel).take_half_frame_rows();
  }
  cut.written = reels.written();
  state.lacks = cut.lacks;
  state.missing_pictures = gaps_.missing_pictures[cut.camera];
  state.pictures = gaps_.picture_maps[cut.camera].saved();
  std::string rows = reels.rows_of(cut.lacks);
  if (std::exchange(lack_rows_[cut.camera], rows) != rows) written_revision_.reset();
  return batch;
}

// False once no smaller size can help.
bool Recording::make_parts_smaller(CameraState& camera, size_t reel, const Batch::OfReel& refused) {
  constexpr uint64_t kSmallestPart = 16 << 10;
  uint64_t bytes = camera.reels[reel].file.bytes;
  for (const CameraFileWriter::Passage& passage : refused.passages) {
    for (const Sample& sample : passage.samples) bytes += sample.payload.size();
  }
  uint64_t& largest = largest_parts_.at(camera.name);
  largest = std::max(std::min(largest, bytes) / 4 * 3, kSmallestPart);
  end_full_part(camera, reel);
  return largest > kSmallestPart;
}

// The passages went into that reel's last parts.
void Recording::note_air(OpenCamera& camera, size_t reel, std::span<const CameraFileWriter::Passage> written) {
  const CameraState& state = state_.cameras[camera.place];
  for (const PartContents& part : state.parts | std::views::reverse) {
    if (written.empty()) return;
    if (part.reel != reel) continue;
    const std::string name = to_.file_of(state.name, part.part).filename();
    bool& was_on_air = camera.files_on_air.try_emplace(name, true).first->second;
    camera.on_air_rows += on_air::rows_of(name, written.back().air, was_on_air);
    written = written.first(written.size() - 1);
  }
}

Result<> Recording::write_batch(Cut& cut, const Batch& batch, bool last) {
  OpenCamera& camera = cameras_.at(cut.camera);
  CameraState& state = state_.cameras[camera.place];
  Result<> done = camera.leftovers.keep(batch.leftovers);
  for (const size_t reel : camera.reels.order_of_writing()) {
    if (!done) break;
    CameraFileWriter& writer = camera.reels.writer(reel);
    const auto& [moved_to, passages] = batch.reels[reel];
    const uint32_t first_part = reel < state.reels.size() ? state.reels[reel].file.reel.part : 0;
    done = write_passages(to_, passages, reel, writer.state(), (*cut.written)[reel], state, moved_to);
    writer.renumber_part(state.reels[reel].file.reel.part);
    for (const PartContents& each : state.parts) {
      if (each.reel == reel && each.part >= first_part && (last || each.part < writer.state().part))
        state_length(to_.file_of(cut.camera, each.part), each);
    }
    if (done) note_air(camera, reel, passages);
    if (!done && !moved_to.empty()) tethers_.at({cut.camera, reel}).file = Descriptor();
    if (!done && says_too_large(done.error())) cut.is_mended = make_parts_smaller(state, reel, batch.reels[reel]);
  }
  return done;
}

// Rows and leftovers go first, and the checkpoint last, so whatever a file's mark counts on is there.
Result<> Recording::write(std::span<Cut> cuts, bool last) {
  if (auto loaded = load_gaps(); !loaded) return loaded;
  std::vector<Batch> batches;
  for (Cut& cut : cuts) batches.push_back(take_batch(cut, last));
  if (auto written = write_gaps(); !written) return written;
  if (append_rows(to_.folder / half_frames::kFileName, half_frame_rows_))
    half_frame_rows_.clear();  // no picture waits for these
  do_side_by_side(cuts.size(), [&](size_t each) {
    if (const Result<> done = write_batch(cuts[each], batches[each], last); !done)
      cuts[each].written = tl::unexpected(done.error());
  });
  for (Cut& cut : cuts) {
    OpenCamera& camera = cameras_.at(cut.camera);
    cut.unplayable = camera.leftovers.of_unknown_format();
    if (append_rows(to_.folder / on_air::kFileName, camera.on_air_rows)) camera.on_air_rows.clear();
    tether_files(cut.camera);
  }
  return save_checkpoint(to_.folder, state_, false);
}

Result<> Recording::write_gaps() {
  for (const Term& term : state_.terms) {
    if (term.untraced_from == ClusterTime{}) continue;
    const std::array unknown{Lack{term.cameras, {0, 0, Stretch::kToEndOfRun}, Standing::expired, term.untraced_from}};
    gaps_.add_file(CameraReels(term.cameras, {}, calendar_, gaps_).rows_of(unknown), {});
  }
  const fs::path file = to_.folder / GapIndex::kFileName;
  if (std::error_code absent; written_revision_ == gaps_.revision() && fs::exists(file, absent)) return {};
  std::string text = std::string(GapIndex::kHeader) + gaps_.rows();
  for (const std::string& rows : lack_rows_ | std::views::values) text += rows;
  return replace_file(file, bytes_of(text)).map([this] { written_revision_ = gaps_.revision(); });
}

}  // namespace framealign::media
