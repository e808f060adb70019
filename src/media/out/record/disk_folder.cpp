// A recorder's folder on a real disk.
#include <csignal>

#include "media/out/record/chunk_folder.h"
#include "media/out/record/folder_lock.h"
#include "media/out/record/plain_files.h"
#include "media/out/record/record.h"
#include "media/out/record/recording.h"
#include "media/out/record/recording_archive.h"
#include "media/out/record/recording_copy.h"
#include "media/out/record/show_notes.h"
#include "platform/io/process_tuning.h"

namespace framealign::media {
namespace {

class DiskFiles final : public RecordFiles {
 public:
  DiskFiles(LedgerClient& client, const Destination& to, Checkpoint& state)
      : client_(client),
        folder_(to.folder),
        state_(state),
        chunks_(to.folder),
        recording_(client.host(), client.calendar(), to, state) {
    client.note_holes_grew_at(state.holes_grew_at);
  }

  Result<> open_archive(const Selection& selection, const RecordOptions& options) {
    return archive_.emplace(client_, selection, options).open(recording_);
  }

  Sink& sink() override { return archive_ ? archive_->sink() : recording_; }
  ChunkStore& chunks() override { return chunks_; }
  const GapIndex& gaps() const override { return recording_.gaps(); }
  Result<> prepare_write() override { return archive_ ? archive_->begin_again_if_gone() : Result<>(); }
  void tidy() override { chunks_.remove_if_empty(); }

  // It looks again at each revision, so a failure costs no more than a warning.
  void keep_notes() override {
    note_new_holes();
    const Catalog& catalog = client_.reader().catalog();
    if (std::exchange(noted_revision_, catalog.revision()) == catalog.revision()) return;
    if (const Result<> kept = update_notes(folder_, catalog, state_.asked_from); !kept)
      client_.host().log(Severity::warning, "marks and cuts are not being kept: " + kept.error());
  }

  std::vector<std::string> unwritten_cameras() const override {
    const auto has_pictures = [](const ReelState& each) { return each.file.reel.layout.format_of(0) != nullptr; };
    std::vector<std::string> unwritten;
    for (const CameraState& camera : state_.cameras) {
      if (camera.missing_pictures > 0 && std::ranges::none_of(camera.reels, has_pictures))
        unwritten.push_back(camera.name);
    }
    return unwritten;
  }

 private:
  // Status goes by this to tell the holes that were dismissed from new ones. The next write would save it too.
  void note_new_holes() {
    if (std::exchange(newly_missing_, gaps().newly_missing) >= gaps().newly_missing) return;
    state_.holes_grew_at = client_.host().wall_now();
    std::ignore = save_checkpoint(folder_, state_, false);
  }

  LedgerClient& client_;
  std::filesystem::path folder_;
  Checkpoint& state_;
  ChunkFolder chunks_;
  Recording recording_;
  std::optional<RecordingArchive> archive_;
  uint64_t newly_missing_ = 0;
  uint64_t noted_revision_ = 0;  // of the catalog
};

class DiskFolder final : public RecordFolder {
 public:
  DiskFolder(const Selection& selection, const RecordOptions& options)
      : selection_(selection), options_(options), path_(options.to.folder), lock_(path_) {}

  Result<> check_mounted() const override { return media::check_mounted(path_); }
  Result<> hold() override { return lock_.hold(); }
  void let_go() override { lock_ = FolderLock(path_); }
  uint64_t inode() const override { return lock_.inode(); }
  bool disk_is_unmounted() const override { return lock_.disk_is_unmounted(); }

  Result<std::optional<Checkpoint>> peek() const override { return peek_at_checkpoint(path_); }
  Result<std::optional<Checkpoint>> load() override { return load_checkpoint(path_); }
  Result<> create_empty() override { return options_.to.create_empty(); }
  Result<> save(const Checkpoint& state) override { return save_checkpoint(path_, state, true); }

  Result<std::unique_ptr<RecordFiles>> open_files(LedgerClient& client, Checkpoint& state) override {
    auto files = std::make_unique<DiskFiles>(client, options_.to, state);
    const Result<> opened = state.keeps_archive ? files->open_archive(selection_, options_) : Result<>();
    if (!opened) return tl::unexpected(opened.error());
    return files;
  }

  void excuse_holes(Checkpoint& state, WallTime until) const override {
    for (CameraState& camera : state.cameras) camera.pictures.excuse_until(until);
  }

  std::vector<std::string> make_plain(const Checkpoint& state, const std::function<bool()>& goes_on) override {
    return make_files_plain(options_.to, state, goes_on);
  }

  void begin_copy() override {
    copy_ = std::make_unique<RecordingCopy>(path_, options_.copy_to, selection_.host.logger);
  }
  Result<> finish_copy(std::optional<Duration> patience) override { return copy_->finish(patience); }

 private:
  const Selection& selection_;
  const RecordOptions& options_;
  std::filesystem::path path_;
  FolderLock lock_;
  std::unique_ptr<RecordingCopy> copy_;
};

}  // namespace

Result<> record(const Selection& selection, const RecordOptions& options) {
  io::raise_open_file_limit();                  // each camera has one
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);  // the write fails instead, and the camera goes on in another file
  DiskFolder folder(selection, options);
  return record(selection, options, folder, [&] { return LedgerClient::open(selection, false); });
}

}  // namespace framealign::media
