#include <set>

#include "media/out/record/patient_store.h"
#include "media/out/record/recording_place.h"
#include "media/out/served_archive.h"
#include "platform/objects/open_store.h"
#include "playout/archive/format.h"

namespace framealign::media {
namespace {

// The checkpoint lists the chunks, so nothing needs to list the bucket.
class RecordingBucket final : public RecordingPlace, private ChunkStore, private Sink {
 public:
  RecordingBucket(std::unique_ptr<PatientStore> store, std::unique_ptr<PatientStore> archive)
      : store_(std::move(store)), archive_(std::move(archive)) {}

  Result<> check_empty() override {
    return archive_->read(archive::kRootName, 0, 1).and_then([this](const ObjectStore::Contents& root) {
      return root ? failure("{} is not empty; choose a new prefix", store_->place_of("")) : Result<>();
    });
  }

  Result<std::optional<Checkpoint>> load() override {
    return store_->read(kStateFile, 0, ObjectStore::kAll)
        .and_then([this](const ObjectStore::Contents& saved) -> Result<std::optional<Checkpoint>> {
          std::optional<Checkpoint> state = saved ? decode_checkpoint(*saved) : std::nullopt;
          if (saved && !state) return failure("{} is damaged, or from another version", store_->place_of(kStateFile));
          return state;
        });
  }

  Result<> save(const Checkpoint& state) override {
    Result<> done = store_->replace(kStateFile, encode_checkpoint(state));
    for (const std::string& name : std::exchange(unlisted_, {})) done = done ? store_->remove(object_of(name)) : done;
    return done;
  }

  ChunkStore& chunks() override { return *this; }
  ObjectStore& archive() override { return *archive_; }

  Sink& begin(Host& /*host*/, Calendar /*calendar*/, Checkpoint& state) override {
    state_ = &state;
    store_->be_patient();
    archive_->be_patient();
    return *this;
  }

 private:
  static std::string object_of(const std::string& chunk) { return fmt::format(".ledger/{}.chunk", chunk); }

  Result<std::vector<std::string>> names() override { return state_->chunks_in_bucket; }

  Result<std::vector<std::byte>> read(const std::string& name, size_t most_bytes) override {
    return store_->read(object_of(name), 0, most_bytes)
        .and_then([](ObjectStore::Contents&& bytes) -> Result<std::vector<std::byte>> {
          if (!bytes) return failure("it is missing");
          return std::move(*bytes);
        });
  }

  Result<> write(std::span<const Chunk> chunks) override {
    for (const Chunk& chunk : chunks) {
      const std::string name = chunk.head.file_name();
      if (Result<> written = store_->replace(object_of(name), encode_chunk(chunk)); !written) return written;
      unlisted_.erase(name);
      state_->chunks_in_bucket.push_back(name);
    }
    return save(*state_);
  }

  void remove(const std::string& name) override {
    set_aside(name);
    unlisted_.insert(name);
  }
  void set_aside(const std::string& name) override { std::erase(state_->chunks_in_bucket, name); }

  CameraState& state_of(const std::string& camera) {
    const auto found = std::ranges::find(state_->cameras, camera, &CameraState::name);
    return found != state_->cameras.end() ? *found : state_->cameras.emplace_back(CameraState{camera});
  }

  Result<CameraRecord> open(const std::string& camera) override {
    const CameraState& state = state_of(camera);
    std::vector<Reel>& reels = reels_[camera] = {};
    for (const ReelState& reel : state.reels) reels.push_back(reel.written);
    return CameraRecord{reels, state.lacks, state.passed};
  }

  void take(const std::string& camera, size_t reel, const Handed& handed) override {
    std::vector<Reel>& reels = reels_.at(camera);
    reels.resize(std::max(reels.size(), reel + 1));
    reels[reel].note(handed);
  }

  // The archive has all that was taken by now.
  Result<> write(std::span<Cut> cuts, bool /*last*/) override {
    for (Cut& cut : cuts) {
      CameraState& state = state_of(cut.camera);
      const std::vector<Reel>& reels = reels_.at(cut.camera);
      state.lacks = cut.lacks;
      state.reels.resize(reels.size());
      for (size_t reel = 0; reel < reels.size(); ++reel) state.reels[reel].written = reels[reel];
      cut.written = reels;
    }
    return save(*state_);
  }

  std::unique_ptr<PatientStore> store_;
  std::unique_ptr<PatientStore> archive_;
  Checkpoint* state_ = nullptr;
  std::map<std::string, std::vector<Reel>> reels_;  // by camera, with all that was taken
  std::set<std::string> unlisted_;                  // chunks to remove, once a checkpoint no longer lists them
};

}  // namespace

Result<std::unique_ptr<RecordingPlace>> RecordingPlace::in_bucket(const std::string& url, const Logger& logger) {
  auto store = PatientStore::around(open_store(url), logger);
  auto archive = PatientStore::around(archive_store_of(url), logger);
  if (!store || !archive) return tl::unexpected(store ? archive.error() : store.error());
  return std::make_unique<RecordingBucket>(std::move(*store), std::move(*archive));
}

}  // namespace framealign::media
