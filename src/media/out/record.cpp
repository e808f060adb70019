#include "media/out/record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/core/name_pattern.h"
#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/out/camera_scout.h"
#include "media/out/record_state.h"

namespace framealign::media {
namespace {

constexpr std::string_view kStateFile = "record.state";
constexpr std::string_view kDraftFile = "record.state.new";
constexpr Duration kCheckpointInterval = 1s;
constexpr Duration kCatchUpWithin = 15s;
constexpr Duration kPicturesWithin = 15s;

Result<> write_at(const std::filesystem::path& file, uint64_t& length, ByteView bytes) {
  const Result<> written =
      Descriptor::open(file, O_WRONLY | (length == 0 ? O_CREAT : 0)).and_then([&](const Descriptor& open) {
        return open.cut_to(length).and_then([&] { return open.write(bytes); }).and_then([&] { return open.sync(); });
      });
  if (!written) return failure("{}: {}", file.string(), written.error());
  // A new file's name must be on the disk before a checkpoint that counts on it.
  return std::exchange(length, length + bytes.size()) == 0 ? sync_folder_of(file) : Result<>();
}

Result<> write_fragment(const std::filesystem::path& file, uint64_t& length, const Fragments::Writes& writes) {
  for (const Fragments::Patch& patch : writes.patches) {
    const Result<> patched = Descriptor::open(file, O_WRONLY).and_then([&](const Descriptor& open) -> Result<> {
      if (::lseek(open.get(), static_cast<off_t>(patch.offset), SEEK_SET) < 0) return failure("{}", errno_text());
      return open.write(patch.bytes).and_then([&] { return open.sync(); });
    });
    if (!patched) return failure("{}: {}", file.string(), patched.error());
  }
  return write_at(file, length, writes.appended);
}

bool is_selected(const Selection& selection, const std::string& camera) {
  return std::ranges::any_of(selection.cameras, [&](const std::string& each) { return selects(each, camera); });
}

Result<Checkpoint> load_or_begin(const Selection& selection, const RecordOptions& options) {
  const Destination& to = options.to;
  if (std::error_code error; !std::filesystem::exists(to.folder / kStateFile, error) && !error) {
    std::error_code usually_absent;
    std::filesystem::remove(to.folder / kDraftFile, usually_absent);
    Checkpoint fresh{.container = to.container, .with_sound = selection.with_sound};
    return to.create_empty().map([&] { return fresh; });
  }
  const Result<std::string> saved = read_file(to.folder / kStateFile);
  if (!saved) return tl::unexpected(saved.error());
  const std::optional<Checkpoint> checkpoint = decode_checkpoint(bytes_of(*saved));
  if (!checkpoint) {
    return failure("{} is damaged, or from another version", (to.folder / kStateFile).string());
  }
  const auto goes_on = [&](const FileState& file) { return is_selected(selection, file.reel.camera); };
  if ((!options.take_new_cameras && !std::ranges::all_of(checkpoint->files, goes_on)) ||
      checkpoint->container != to.container || checkpoint->with_sound != selection.with_sound) {
    return failure("{} holds a recording with other cameras or options; repeat its command, or choose a new folder",
                   to.folder.string());
  }
  return *checkpoint;
}

class Recorder {
 public:
  Recorder(Feed& feed, Selection selection, const RecordOptions& options, Checkpoint checkpoint)
      : feed_(feed),
        selection_(std::move(selection)),
        options_(options),
        to_(options.to),
        state_(std::move(checkpoint)),
        reels_(feed, states(), {}, state_.noted_until),
        scout_(feed, selection_.output.name, std::max(state_.start, state_.noted_until), options.rewind) {
    for (const HoleTotal& hole : state_.holes.items) feed.output().note_hole(hole.camera, hole.frames);
    reels_.gaps().on_hole = std::bind_front(&Recorder::note_hole, this);
  }

  Result<> run() {
    MachineTime due = feed_.host().now() + kCheckpointInterval;
    const MachineTime patient_until = feed_.host().now() + kPicturesWithin;
    bool warned = false;
    if (auto followed = follow_selection(); !followed) return followed;
    while (!done()) {
      if (auto stepped = step(); !stepped) return stepped;
      // By the show's time too, so that catching up holds no more in memory than keeping up.
      if (feed_.host().now() < due && instant_ < checkpoint_instant_ + kCheckpointInterval) continue;
      if (auto saved = checkpoint(false); !saved) return saved;
      due = feed_.host().now() + kCheckpointInterval;
      if (due > patient_until && !std::exchange(warned, true)) warn_of_absent_cameras();
    }
    return checkpoint(true).and_then([this] { return sync_folder_of(to_.folder / kStateFile); }).and_then([this] {
      warn_of_absent_cameras();
      // One that is not closed shows in `framealign finish` as having stopped early.
      return check_reached_the_end().map([this] { feed_.output().close(); });
    });
  }

 private:
  Result<> step() {
    if (auto cameras = options_.take_new_cameras ? options_.take_new_cameras() : std::nullopt) {
      selection_.cameras = std::move(*cameras);
      if (auto followed = follow_selection(); !followed) return followed;
    }
    drop_the_unselected();
    if (has_patterns_) {
      for (const std::string& camera : scout_.look()) {
        if (!is_selected(selection_, camera)) continue;
        if (auto added = add_camera(camera); !added) return added;
      }
      if (!scout_.has_seen_past(instant_)) {
        scout_.wait();
        return {};
      }
    }
    const Group* group = feed_.next();
    return group != nullptr ? take(*group) : Result<>();
  }

  Result<> follow_selection() {
    has_patterns_ = std::ranges::any_of(selection_.cameras, is_pattern);
    scout_.forget();
    changed_at_ = ClusterTime::max();
    std::vector<std::string> cameras;
    for (const FileState& file : state_.files) {
      if (is_selected(selection_, file.reel.camera)) cameras.push_back(file.reel.camera);
    }
    std::ranges::remove_copy_if(selection_.cameras, std::back_inserter(cameras), is_pattern);
    for (const std::string& camera : cameras) {
      if (auto added = add_camera(camera); !added) return added;
    }
    return {};
  }

  // A camera that is no longer selected is recorded up to the moment of that change.
  void drop_the_unselected() {
    if (const auto now = changed_at_ == ClusterTime::max() ? feed_.output().now() : std::nullopt) {
      changed_at_ = now->estimate;
    }
    if (!changed_at_ || instant_ < *changed_at_) return;
    changed_at_.reset();
    for (size_t place = 0; place < state_.files.size(); ++place) {
      if (!is_selected(selection_, state_.files[place].reel.camera) && dropped_.insert(place).second)
        feed_.drop_camera(place);
    }
  }

  // A camera is in the checkpoint before any cursor that has it.
  Result<> add_camera(const std::string& camera) {
    const auto file = std::ranges::find(state_.files, camera,
                                        [](const FileState& each) -> const std::string& { return each.reel.camera; });
    const auto place = static_cast<size_t>(file - state_.files.begin());
    if (file == state_.files.end()) {
      state_.files.push_back({.reel = {.camera = camera}});
      reels_.add_reel(camera);
    }
    dropped_.erase(place);
    return feed_.add_camera(selection_, camera, place);
  }

  // A recording runs some seconds behind the show, and must still reach the moment at which it was stopped.
  bool done() {
    if (!feed_.stopping()) return false;
    const std::optional<ClockReading> now = feed_.output().now();
    if (!now || feed_.stopping_at_once()) return true;
    if (!stopped_at_) {
      stopped_at_ = now->estimate;
      feed_.host().log(Severity::info, "recording up to this moment; a second signal stops it at once");
    }
    return instant_ >= *stopped_at_ || now->estimate > *stopped_at_ + kCatchUpWithin;
  }

  void note_hole(const std::string& camera, uint64_t frames) {
    std::vector<HoleTotal>& holes = state_.holes.items;
    const auto total = std::ranges::find(holes, camera, &HoleTotal::camera);
    (total != holes.end() ? *total : holes.emplace_back(HoleTotal{camera})).frames += frames;
    feed_.output().note_hole(camera, frames);
  }

  Result<> check_reached_the_end() const {
    if (stopped_at_ && instant_ >= *stopped_at_) return {};
    const std::string end = stopped_at_ && last_group_
                                ? fmt::format("end {:.0f} s early", std::ceil(to_seconds(*stopped_at_ - instant_)))
                                : "may end early";
    return failure("the files {}; repeat the command while the cluster's history still has the rest", end);
  }

  void warn_of_absent_cameras() const {
    if (state_.files.empty()) feed_.host().log(Severity::warning, "no camera has matched; check the patterns");
    for (const FileState& file : state_.files) {
      if (file.reel.part > 0) continue;
      feed_.host().log(Severity::warning, fmt::format("no picture has come from {}; check its name", file.reel.camera));
    }
  }

  std::vector<CameraFileWriter::State> states() const {
    std::vector<CameraFileWriter::State> states;
    states.reserve(state_.files.size());
    for (const FileState& file : state_.files) states.push_back(file.reel);
    return states;
  }

  Result<> take(const Group& group) {
    reels_.take(group);
    instant_ = group.instant;
    last_group_ = group.number;
    if (state_.start != ClusterTime{}) return {};
    state_.start = checkpoint_instant_ = group.instant;
    return save();
  }

  Result<> checkpoint(bool last) {
    if (!last_group_) return {};
    uint64_t oldest_unwritten = *last_group_ + 1;
    for (size_t camera = 0; camera < state_.files.size(); ++camera) {
      CameraFileWriter& reel = reels_.all()[camera];
      if (auto written = write(reel, state_.files[camera], last); !written) return written;
      if (dropped_.contains(camera)) continue;  // the rest of its last bundle will never come
      oldest_unwritten = std::min(oldest_unwritten, reel.oldest_group().value_or(oldest_unwritten));
    }
    const std::string rows = std::string(state_.index_bytes == 0 ? GapIndex::kHeader : "") + reels_.gaps().take();
    if (!rows.empty()) {
      if (auto written = write_at(to_.folder / GapIndex::kFileName, state_.index_bytes, bytes_of(rows)); !written) {
        return written;
      }
    }
    cursors_[*last_group_] = feed_.output().cursor();
    while (!cursors_.empty() && cursors_.begin()->first < oldest_unwritten) {
      state_.cursor = std::move(cursors_.extract(cursors_.begin()).mapped());
    }
    state_.noted_until = std::max(state_.noted_until, instant_);
    checkpoint_instant_ = instant_;
    return save();
  }

  Result<> write(CameraFileWriter& reel, FileState& file, bool last) {
    for (const CameraFileWriter::Passage& passage : reel.cut(instant_, last)) {
      if (std::exchange(file.reel.part, passage.part) != passage.part) {
        file.fragments = {};
        file.bytes = 0;
      }
      const Result<> written =
          file.fragments.next(to_.container, passage.layout, passage.samples)
              .and_then([&](const Fragments::Writes& writes) {
                return write_fragment(to_.file_of(file.reel.camera, passage.part), file.bytes, writes);
              });
      if (!written) return written;
    }
    file.reel = reel.state();
    return {};
  }

  // Synced before it is renamed, so that a power loss leaves the old checkpoint or the new one.
  Result<> save() const {
    uint64_t length = 0;
    return write_at(to_.folder / kDraftFile, length, wire::encode(state_)).and_then([&]() -> Result<> {
      std::error_code error;
      std::filesystem::rename(to_.folder / kDraftFile, to_.folder / kStateFile, error);
      return error ? failure("cannot replace {}: {}", kStateFile, error.message()) : Result<>();
    });
  }

  Feed& feed_;
  Selection selection_;
  const RecordOptions& options_;
  const Destination& to_;
  Checkpoint state_;
  RecordingFolder reels_;
  CameraScout scout_;
  bool has_patterns_ = false;
  std::optional<ClusterTime> changed_at_;  // of the selection, until the files reach that; the most, until it is known
  std::set<size_t> dropped_;
  std::map<uint64_t, std::vector<std::byte>> cursors_;  // by the group that each follows
  std::optional<uint64_t> last_group_;
  ClusterTime instant_{};
  ClusterTime checkpoint_instant_{};
  std::optional<ClusterTime> stopped_at_;
};

}  // namespace

Result<> record(const Selection& selection, const RecordOptions& options) {
  const Destination& to = options.to;
  if (auto named = selection.places(); !named) return tl::unexpected(named.error());
  if (auto made = make_folder(to.folder); !made) return made;
  const Result<Descriptor> lock = Descriptor::open(to.folder, O_RDONLY | O_DIRECTORY);
  if (!lock) return tl::unexpected(lock.error());
  if (::flock(lock->get(), LOCK_EX | LOCK_NB) != 0) return failure("another recorder is using {}", to.folder.string());
  Result<Checkpoint> checkpoint = load_or_begin(selection, options);
  if (!checkpoint) return tl::unexpected(checkpoint.error());

  OutputOptions output = RecordingFolder::options_for(selection);
  output.cursor = checkpoint->cursor;
  if (checkpoint->start == ClusterTime{}) {
    output.rewind = options.rewind;
  } else if (output.cursor.empty()) {
    output.start = checkpoint->start;
  }
  Selection so_far = selection;
  so_far.cameras.clear();
  for (const FileState& file : checkpoint->files) so_far.cameras.push_back(file.reel.camera);
  return Feed::open(so_far, output).and_then([&](const std::unique_ptr<Feed>& feed) {
    return Recorder(*feed, selection, options, std::move(*checkpoint)).run();
  });
}

}  // namespace framealign::media
