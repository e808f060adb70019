#include "media/out/record/chunk_folder.h"
#include "media/out/record/folder_lock.h"
#include "media/out/record/recording.h"
#include "media/out/record/recording_place.h"
#include "media/out/record/show_notes.h"
#include "media/out/served_archive.h"

namespace framealign::media {
namespace {

class RecordingFolder final : public RecordingPlace {
 public:
  RecordingFolder(const Destination& to, std::shared_ptr<ObjectStore> archive)
      : to_(to), lock_(to.folder), chunks_(to.folder), archive_(std::move(archive)) {}

  Result<> hold() override { return lock_.hold(); }
  Result<> check_empty() override { return to_.create_empty(); }
  Result<std::optional<Checkpoint>> load() override { return load_checkpoint(to_.folder); }
  Result<> save(const Checkpoint& state) override { return save_checkpoint(to_.folder, state, true); }
  ChunkStore& chunks() override { return chunks_; }
  ObjectStore& archive() override { return *archive_; }
  Sink& begin(Host& host, Calendar calendar, Checkpoint& state) override {
    return recording_.emplace(host, calendar, to_, state);
  }
  const GapIndex* gaps() const override { return recording_ ? &recording_->gaps() : nullptr; }
  void tidy() override { chunks_.remove_if_empty(); }

  // It looks again at each revision, so a failure costs no more than a warning.
  void keep_notes(Host& host, const Catalog& catalog, const Checkpoint& state) override {
    if (std::exchange(noted_revision_, catalog.revision()) == catalog.revision()) return;
    Result<ShowNotes> notes = load_notes(to_.folder);
    if (notes && !notes->follow(catalog, state.asked_from)) return;
    if (const Result<> saved = notes.and_then(std::bind_front(save_notes, to_.folder)); !saved)
      host.log(Severity::warning, "marks and cuts are not being kept: " + saved.error());
  }

 private:
  Destination to_;
  uint64_t noted_revision_ = 0;
  FolderLock lock_;
  ChunkFolder chunks_;
  std::shared_ptr<ObjectStore> archive_;
  std::optional<Recording> recording_;
};

}  // namespace

Result<std::unique_ptr<RecordingPlace>> RecordingPlace::in_folder(const Destination& to) {
  return archive_store_of(to.folder).map([&](std::shared_ptr<ObjectStore>&& store) -> std::unique_ptr<RecordingPlace> {
    return std::make_unique<RecordingFolder>(to, std::move(store));
  });
}

}  // namespace framealign::media
