#include "media/out/record/recording_copy.h"

#include <set>

#include "media/out/record/show_notes.h"
#include "media/out/served_archive.h"
#include "platform/objects/open_store.h"
#include "playout/archive/archive_copy.h"

namespace framealign::media {
namespace {

constexpr Duration kLookInterval = 1s;  // as often as a recorder makes a pack
constexpr Duration kLongestPause = 30s;

// One try after another at the two ends.
class Tries {
 public:
  enum class Progress : uint8_t { no_archive, behind, level };

  Tries(std::string from, std::string to, std::stop_token stop, const Logger& logger)
      : from_(std::move(from)), to_(std::move(to)), stop_(std::move(stop)), logger_(logger) {}

  Result<Progress> next() {
    const auto left = (archive_ ? Result<>() : open()).and_then([this] { return archive_->step(); });
    if (!left) return tl::unexpected(left.error());
    if (!*left) return Progress::no_archive;
    return copy_notes().map([&] { return **left > 0 ? Progress::behind : Progress::level; });
  }

 private:
  struct Stores {
    std::shared_ptr<ObjectStore> top;
    std::shared_ptr<ObjectStore> archive;
  };

  Result<Stores> stores_of(const std::string& recording) const {
    return open_store(recording, stop_).and_then([&](const std::shared_ptr<ObjectStore>& top) {
      return archive_store_of(recording, stop_).map([&](const auto& archive) { return Stores{top, archive}; });
    });
  }

  Result<> open() {
    const Result<Stores> original = stores_of(from_);
    const Result<Stores> copy = stores_of(to_);
    if (!original || !copy) return tl::unexpected(original ? copy.error() : original.error());
    std::tie(original_, copy_) = std::pair(*original, *copy);
    archive_.emplace(*original_.archive, *copy_.archive, [this](const std::string& damage) {
      if (named_damage_.insert(damage).second) logger_(Severity::error, damage);
    });
    return {};
  }

  Result<> copy_notes() {
    const Result<ObjectStore::Contents> notes = original_.top->read(ShowNotes::kFileName, 0, ObjectStore::kAll);
    if (!notes) return tl::unexpected(notes.error());
    if (!*notes || *notes == copied_notes_) return {};
    return copy_.top->replace(ShowNotes::kFileName, **notes).map([&] { copied_notes_ = *notes; });
  }

  std::string from_;
  std::string to_;
  std::stop_token stop_;
  const Logger& logger_;
  Stores original_;
  Stores copy_;
  std::optional<ArchiveCopy> archive_;
  ObjectStore::Contents copied_notes_;
  std::set<std::string> named_damage_;
};

Duration pause_after(const Result<Tries::Progress>& progress, Duration last_pause) {
  if (!progress) return std::min(kLookInterval + 2 * last_pause, kLongestPause);
  return *progress == Tries::Progress::behind ? 0ns : kLookInterval;
}

}  // namespace

RecordingCopy::RecordingCopy(std::filesystem::path folder, std::string place, Logger logger)
    : folder_(std::move(folder)),
      place_(std::move(place)),
      logger_(std::move(logger)),
      thread_(std::bind_front(&RecordingCopy::run, this)) {}

void RecordingCopy::run(const std::stop_token& stop) {
  using enum Tries::Progress;
  Tries tries(folder_, place_, stop, logger_);
  Duration pause{};
  for (bool was_failing = false;;) {
    std::unique_lock held(mutex_);
    // Only a try that begins after the last write can vouch for all of it.
    const bool is_last = changed_.wait_for(held, stop, pause, [this] { return phase_ == Phase::finishing; });
    held.unlock();
    const Result<Tries::Progress> progress = stop.stop_requested() ? level : tries.next();
    if (stop.stop_requested()) return;
    if (is_last && progress != behind) {
      held.lock();
      if (progress != level)
        outcome_ = failure("{}", progress ? folder_.string() + " has no archive" : progress.error());
      phase_ = Phase::finished;
      return changed_.notify_all();
    }
    if (!progress && (!was_failing || pause == kLongestPause))
      logger_(Severity::error, "the copy is falling behind, and is tried again: " + progress.error());
    if (progress && was_failing) logger_(Severity::info, fmt::format("the copy to {} goes on", place_));
    pause = pause_after(progress, pause);
    was_failing = !progress;
  }
}

Result<> RecordingCopy::finish(std::optional<Duration> patience) {
  std::unique_lock held(mutex_);
  invariant(phase_ == Phase::following);
  phase_ = Phase::finishing;
  changed_.notify_all();
  const auto is_finished = [this] { return phase_ == Phase::finished; };
  if (!patience) changed_.wait(held, is_finished);
  const bool is_in_time = changed_.wait_for(held, patience.value_or(0ns), is_finished);
  if (is_in_time && outcome_) return {};
  return failure("the copy in {} is not whole: {}. `framealign archive {} --copy-to {}` sends the rest", place_,
                 is_in_time ? outcome_.error() : "it is behind", folder_.string(), place_);
}

}  // namespace framealign::media
