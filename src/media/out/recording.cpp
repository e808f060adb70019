#include "media/out/recording.h"

#include <algorithm>
#include <atomic>
#include <thread>

namespace framealign::media {
namespace {

constexpr size_t kMostHeldBytes = size_t{256} << 20;
constexpr size_t kFilesAtOnce = 32;

// Each file's write is mostly a wait for the disk. In turn, those of a second can take more than a second.
void do_side_by_side(size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto take_turns = [&] {
    for (size_t each = next++; each < count; each = next++) work(each);
  };
  std::vector<std::jthread> others;
  while (others.size() + 1 < std::min(count, kFilesAtOnce)) others.emplace_back(take_turns);
  take_turns();
}

}  // namespace

Result<std::unique_ptr<Recording>> Recording::open(Feed& feed, const Destination& to, Checkpoint& state) {
  Result<GapFile> gap_file = GapFile::open(to.folder, state.index_bytes);
  if (!gap_file) return tl::unexpected(gap_file.error());
  auto recording = std::make_unique<Recording>(feed, to, state, std::move(*gap_file));
  for (FileState& file : state.files) {
    if (auto begun = recording->begin_reel(file); !begun) return tl::unexpected(begun.error());
  }
  return recording;
}

Recording::Recording(Feed& feed, Destination to, Checkpoint& state, GapFile gap_file)
    : feed_(feed), to_(std::move(to)), state_(state), gap_file_(std::move(gap_file)), reels_(feed, {}) {
  feed_.output().note_written();
  reels_.skip_gaps_through(state.noted_until);
  reels_.gaps().on_hole = [this](const std::string& camera, uint64_t frames) {
    hole_frames_of(camera) += frames;
    feed_.output().note_hole(camera, frames);
  };
}

Result<> Recording::begin_reel(FileState& file) {
  uint64_t& hole_frames = hole_frames_of(file.reel.camera);
  return recover(to_, {file, state_.noted_until, hole_frames}).map([&](const Recovery& found) {
    file = found.mark.file;
    hole_frames = found.mark.hole_frames;
    if (hole_frames > 0) feed_.output().note_hole(file.reel.camera, hole_frames);
    state_.noted_until = std::max(state_.noted_until, found.mark.noted_until);
    reels_.skip_gaps_through(found.mark.noted_until);
    CameraFileWriter& reel = reels_.add_reel(file.reel);
    if (!found.can_go_on) reel.end_part();
  });
}

uint64_t& Recording::hole_frames_of(const std::string& camera) {
  std::vector<HoleTotal>& holes = state_.holes.items;
  const auto total = std::ranges::find(holes, camera, &HoleTotal::camera);
  return (total != holes.end() ? *total : holes.emplace_back(HoleTotal{camera})).frames;
}

Result<size_t> Recording::place_for(const std::string& camera) {
  const auto file = std::ranges::find(state_.files, camera,
                                      [](const FileState& each) -> const std::string& { return each.reel.camera; });
  const auto place = static_cast<size_t>(file - state_.files.begin());
  if (file != state_.files.end()) return place;
  return begin_reel(state_.files.emplace_back(FileState{.reel = {.camera = camera}})).map([&] { return place; });
}

void Recording::take(const Group& group) {
  reels_.take(group);
  instant_ = group.instant;
  last_group_ = group.number;
  for (const auto* frames : {&group.frames, &group.unaligned}) {
    for (const Frame& frame : *frames) held_bytes_ += frame.payload.size();
  }
}

bool Recording::holds_much() const { return held_bytes_ > kMostHeldBytes; }

void Recording::give_up_moved_files() {
  for (CameraFileWriter& reel : reels_.all()) {
    const std::filesystem::path file = to_.file_of(reel.state().camera, reel.state().part);
    std::error_code error;
    if (reel.state().part == 0 || std::filesystem::exists(file, error) || error || !reel.end_part()) continue;
    feed_.host().log(Severity::warning, fmt::format("{} has gone, so its camera goes on in a new file", file.string()));
  }
}

Result<> Recording::checkpoint(const std::set<size_t>& dropped, bool last) {
  return (last_group_ ? write(dropped, last) : Result<>()).map([this] { feed_.output().note_written(); });
}

// Rows go first, and the checkpoint last, so whatever a file's mark counts on is there.
Result<> Recording::write(const std::set<size_t>& dropped, bool last) {
  held_bytes_ = 0;
  give_up_moved_files();
  state_.noted_until = std::max(state_.noted_until, instant_);
  const size_t count = state_.files.size();
  std::vector<std::vector<CameraFileWriter::Passage>> cuts(count);
  std::vector<Mark> marks(count);
  uint64_t oldest_unwritten = *last_group_ + 1;
  for (size_t place = 0; place < count; ++place) {
    CameraFileWriter& reel = reels_.all()[place];
    cuts[place] = reel.cut(instant_, last);
    marks[place] = {state_.files[place], state_.noted_until, hole_frames_of(reel.state().camera)};
    marks[place].file.reel = reel.state();
    if (!dropped.contains(place))
      oldest_unwritten = std::min(oldest_unwritten, reel.oldest_group().value_or(oldest_unwritten));
  }
  if (auto added = gap_file_.add(reels_.gaps().take()); !added) return added;
  state_.index_bytes = gap_file_.bytes();

  std::vector<Result<>> results(count);
  do_side_by_side(count, [&](size_t place) {
    results[place] = write_passages(to_, state_.files[place].reel.part, cuts[place], marks[place]);
  });
  for (size_t place = 0; place < count; ++place) {
    if (!results[place]) return results[place];
    state_.files[place] = std::move(marks[place].file);
    reels_.all()[place].renumber_part(state_.files[place].reel.part);
  }

  cursors_[*last_group_] = feed_.output().cursor();
  while (!cursors_.empty() && cursors_.begin()->first < oldest_unwritten) {
    state_.cursor = std::move(cursors_.extract(cursors_.begin()).mapped());
  }
  return save_checkpoint(to_.folder, state_, false);
}

}  // namespace framealign::media
