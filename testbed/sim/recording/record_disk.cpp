#include "testbed/sim/recording/record_disk.h"

#include <ranges>

#include "media/out/record/record_folder.h"

namespace framealign::sim {
namespace {

using media::Checkpoint;

constexpr Duration kLongestWaitForALock = 5s;
constexpr Duration kLockInterval = 50ms;
constexpr size_t kMostUnsyncedStates = 5;  // a file system commits its journal every few seconds

}  // namespace

class RecordDisk::Handle final : public media::RecordFolder {
 public:
  Handle(RecordDisk& disk, std::string path, Sleep sleep)
      : disk_(disk), path_(std::move(path)), sleep_(std::move(sleep)) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override { let_go(); }

  Result<> check_mounted() const override {
    return is_unmounted() ? failure("the disk of {} is not mounted", path_) : Result<>();
  }

  Result<> hold() override {
    if (held_ && held_ == disk_.find(path_)) return {};
    if (auto usable = disk_.find(path_) ? Result<>() : check_writable(); !usable) return usable;
    const std::shared_ptr<Folder> folder = disk_.make(path_);
    for (Duration waited{}; folder->is_held; waited += kLockInterval) {
      if (waited >= kLongestWaitForALock) return failure("another recorder is using {}", path_);
      sleep_(kLockInterval);
    }
    let_go();
    held_ = folder;
    held_->is_held = true;
    return {};
  }

  void let_go() override {
    if (held_) std::exchange(held_, nullptr)->is_held = false;
  }
  uint64_t inode() const override { return held_ ? held_->inode : 0; }
  bool disk_is_unmounted() const override { return held_ && is_unmounted(); }

  Result<std::optional<Checkpoint>> peek() const override {
    if (!disk_.has_state(path_)) return std::nullopt;
    std::optional<Checkpoint> state = media::decode_checkpoint(disk_.find(path_)->states.back());
    invariant(state.has_value());
    return state;
  }
  Result<std::optional<Checkpoint>> load() override { return peek(); }

  Result<> create_empty() override {
    return held_->frames.files().empty() ? Result<>() : failure("{} is not empty; choose a new folder", path_);
  }

  Result<> save(const Checkpoint& state) override {
    return check_writable().map([&] { held_->states = {media::encode_checkpoint(state)}; });
  }

  Result<std::unique_ptr<media::RecordFiles>> open_files(media::LedgerClient& client, Checkpoint& state) override;
  void excuse_holes(Checkpoint& /*state*/, WallTime /*until*/) const override {}
  std::vector<std::string> make_plain(const Checkpoint& /*state*/, const std::function<bool()>& /*goes_on*/) override {
    return {};
  }
  void begin_copy() override {}
  Result<> finish_copy(std::optional<Duration> /*patience*/) override { return failure("there is no bucket"); }

  Folder& folder() const { return *held_; }
  bool is_read_only() const { return disk_.trouble_of(path_) == FolderFate::read_only; }
  Result<> check_writable() const {
    if (disk_.trouble_of(path_) == FolderFate::full) return failure("cannot write {}: No space left on device", path_);
    return is_read_only() ? failure("cannot write {}: Read-only file system", path_) : check_mounted();
  }

 private:
  bool is_unmounted() const { return disk_.trouble_of(path_) == FolderFate::unmounted; }

  RecordDisk& disk_;
  std::string path_;
  Sleep sleep_;
  std::shared_ptr<Folder> held_;
};

// As in a real folder, the frames are synced and the checkpoint is not, so the files can be ahead of it.
class RecordDisk::Files final : public media::RecordFiles, Sink, ChunkStore {
 public:
  Files(RecordDisk& disk, Handle& handle, Checkpoint& state) : disk_(disk), handle_(handle), state_(state) {}

  Sink& sink() override { return *this; }
  ChunkStore& chunks() override { return *this; }
  const media::GapIndex& gaps() const override { return gaps_; }
  Result<> prepare_write() override { return {}; }
  void keep_notes() override {}
  void tidy() override {}
  std::vector<std::string> unwritten_cameras() const override { return {}; }

 private:
  MemoryFolder& frames() { return handle_.folder().frames; }

  media::CameraState& state_of(const std::string& camera) {
    const auto found = std::ranges::find(state_.cameras, camera, &media::CameraState::name);
    return found != state_.cameras.end() ? *found : state_.cameras.emplace_back(media::CameraState{camera});
  }

  Result<CameraRecord> open(const std::string& camera) override {
    return frames().open(camera).map([&](CameraRecord record) {
      record.lacks = state_of(camera).lacks;
      return record;
    });
  }

  void take(const std::string& camera, size_t reel, const Handed& handed) override {
    frames().take(camera, reel, handed);
    ++unwritten_;
  }

  Result<> write(std::span<Cut> cuts, bool last) override {
    return handle_.check_writable().and_then([&] { return frames().write(cuts, last); }).map([&] {
      disk_.writes_ += std::exchange(unwritten_, 0);
      for (const Cut& cut : cuts) {
        media::CameraState& camera = state_of(cut.camera);
        camera.lacks = cut.lacks;
        camera.reels.resize(cut.written->size());
        for (media::ReelState& reel : camera.reels) reel.file.reel.part = 1;
      }
      auto& states = handle_.folder().states;
      states.push_back(media::encode_checkpoint(state_));
      if (states.size() > kMostUnsyncedStates + 1) states.erase(states.begin());
    });
  }

  Result<std::vector<std::string>> names() override {
    return handle_.check_mounted().and_then([this] { return frames().names(); });
  }
  Result<std::vector<std::byte>> read(const std::string& name, size_t most_bytes) override {
    return handle_.check_mounted().and_then([&] { return frames().read(name, most_bytes); });
  }
  Result<> write(std::span<const Chunk> chunks) override {
    return handle_.check_writable().and_then([&] {
      disk_.writes_ += chunks.size();
      return frames().write(chunks);
    });
  }
  void remove(const std::string& name) override {
    if (handle_.check_mounted() && !handle_.is_read_only()) frames().remove(name);
  }
  void set_aside(const std::string& name) override { remove(name); }

  RecordDisk& disk_;
  Handle& handle_;
  Checkpoint& state_;
  media::GapIndex gaps_;
  uint64_t unwritten_ = 0;
};

Result<std::unique_ptr<media::RecordFiles>> RecordDisk::Handle::open_files(media::LedgerClient& /*client*/,
                                                                           Checkpoint& state) {
  return std::make_unique<Files>(disk_, *this, state);
}

std::unique_ptr<media::RecordFolder> RecordDisk::open(const std::string& path, Sleep sleep) {
  return std::make_unique<Handle>(*this, path, std::move(sleep));
}

FolderFate RecordDisk::trouble_of(const std::string& path) const {
  const auto found = troubles_.find(path);
  return found != troubles_.end() ? found->second : FolderFate::kept;
}

std::shared_ptr<RecordDisk::Folder> RecordDisk::find(const std::string& path) const {
  const auto found = in_place_.find(path);
  return found != in_place_.end() && trouble_of(path) != FolderFate::unmounted ? found->second : nullptr;
}

std::shared_ptr<RecordDisk::Folder> RecordDisk::make(const std::string& path) {
  std::shared_ptr<Folder>& folder = in_place_[path];
  if (!folder) folder = all_.emplace_back(std::make_shared<Folder>(Folder{.inode = all_.size() + 1}));
  return folder;
}

bool RecordDisk::has_state(const std::string& path) const {
  const std::shared_ptr<Folder> folder = find(path);
  return folder && !folder->states.empty();
}

void RecordDisk::lose_power() {
  for (const std::shared_ptr<Folder>& folder : in_place_ | std::views::values) {
    if (!folder->states.empty()) folder->states = {folder->states[random_.below(folder->states.size())]};
  }
}

void RecordDisk::befall(const std::string& path, FolderFate fate) {
  if (fate != FolderFate::archived && fate != FolderFate::emptied) {
    troubles_[path] = fate;
    return;
  }
  const auto gone = in_place_.extract(path);
  if (!gone) return;
  invariant(!gone.mapped()->is_held);
  taken_away_[path] = gone.mapped();
  if (fate == FolderFate::emptied) make(path)->inode = gone.mapped()->inode;
}

void RecordDisk::mend_all() {
  troubles_.clear();
  for (const auto& [path, folder] : std::exchange(taken_away_, {})) {
    if (const std::shared_ptr<Folder> there = find(path); !there || (there->states.empty() && !there->is_held))
      in_place_[path] = folder;
  }
}

}  // namespace framealign::sim
