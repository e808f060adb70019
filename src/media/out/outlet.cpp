#include "media/out/outlet.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

namespace framealign::media {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{128} << 20;
constexpr size_t kSampleOverhead = 256;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kStopWithin = 1s;
constexpr size_t kServiceTableBytes = 1000;
constexpr size_t kBytesPerService = 10;
static_assert(kMaxPrograms * kBytesPerService <= kServiceTableBytes);
constexpr int kTableVersions = 32;

// One connection's stream. It starts new tables when the programs change.
class TsWriter {
 public:
  explicit TsWriter(AVIOContext& into) : into_(into) {}

  void await_keyframes() { started_.assign(started_.size(), false); }

  Result<> write(const Outlet::Batch& batch) {
    if (batch.programs != programs_) {
      if (auto started = start(batch.programs); !started) return started;
    }
    for (const auto& [program, sample] : batch.samples) {
      if (!sample.sound && sample.key) started_[program] = true;
      if (!sample.sound && !started_[program]) continue;
      const int track = first_tracks_[program] + (sample.sound ? 1 : 0);
      // A frame that is not what its format says costs only itself.
      if (!muxer_->write(track, sample, sample.payload.view()) && !sample.sound) started_[program] = false;
    }
    avio_flush(&into_);
    return check(into_.error, "send");
  }

 private:
  Result<> start(const Outlet::Programs& programs) {
    programs_ = programs;
    started_.resize(programs->size());
    first_tracks_.clear();
    muxer_.emplace("mpegts", into_);
    muxer_->context().max_delay = static_cast<int>(kDecoderLead / 1us);
    size_t table_bytes = 0;
    for (const Program& program : *programs) table_bytes += kBytesPerService + 1 + program.name.size();
    for (const Program& program : *programs) add_program(program, table_bytes <= kServiceTableBytes);
    return muxer_->start({{"mpegts_copyts", "1"},
                          {"omit_video_pes_length", "0"},
                          {"pes_payload_size", "0"},
                          {"mpegts_flags", "initial_discontinuity"},
                          {"tables_version", std::to_string(version_++ % kTableVersions)}});
  }

  // Program N has the same PIDs whatever the others hold.
  void add_program(const Program& program, bool named) {
    constexpr int kFirstPid = 0x100;
    const int index = static_cast<int>(first_tracks_.size());
    AVFormatContext& context = muxer_->context();
    AVProgram* entry = av_new_program(&context, index + 1);
    invariant(entry != nullptr);
    av_dict_set(&entry->metadata, "service_provider", "", 0);
    av_dict_set(&entry->metadata, "service_name", named ? program.name.c_str() : "", 0);
    first_tracks_.push_back(static_cast<int>(context.nb_streams));
    const auto add_track = [&](const TrackFormat& format, int pid) {
      AVStream& stream = muxer_->add_track(format, kTsTick);
      stream.id = pid;
      av_program_add_stream_index(&context, entry->id, static_cast<unsigned>(stream.index));
    };
    add_track(program.picture, kFirstPid + 2 * index);
    if (program.sound) add_track(*program.sound, kFirstPid + 2 * index + 1);
  }

  AVIOContext& into_;
  Outlet::Programs programs_;
  std::optional<Muxer> muxer_;
  std::vector<int> first_tracks_;
  std::vector<bool> started_;
  int version_ = 0;
};

}  // namespace

struct Outlet::Queue {
  void run(const Endpoint& to) {
    const KeepWaiting keep_waiting = [this] { return !stopping; };
    Result<> result;
    do {
      Result<Owned<AVIOContext>> io = to.open(AVIO_FLAG_WRITE, keep_waiting);
      result = io ? send(**io) : tl::unexpected(io.error());
      const bool retry = io ? to.kind != Endpoint::Kind::pipe : to.srt.call;
      if (io && (*io)->error == AVERROR(EPIPE)) result = {};
      if (!retry) break;
      if (io && !result) logger(Severity::warning, result.error() + "; trying again");
      std::this_thread::sleep_for(kRetryInterval);
    } while (!stopping);
    const std::lock_guard lock(mutex);
    outcome = stopping ? Result<>() : result;
    changed.notify_all();
  }

  Result<> send(AVIOContext& into) {
    TsWriter writer(into);
    std::unique_lock lock(mutex);
    clear();
    reading = true;
    Result<> result;
    while (result && !stopping) {
      changed.wait(lock, [this] { return stopping || !batches.empty(); });
      if (std::exchange(dropped, false)) writer.await_keyframes();
      const std::deque<Batch> taken = std::exchange(batches, {});
      bytes = 0;
      lock.unlock();
      for (auto batch = taken.begin(); result && batch != taken.end(); ++batch) result = writer.write(*batch);
      lock.lock();
    }
    reading = false;
    return result;
  }

  void clear() {
    batches.clear();
    bytes = 0;
    dropped = true;
  }

  Logger logger;
  std::atomic<bool> stopping = false;
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Batch> batches;
  size_t bytes = 0;
  bool reading = false;
  bool dropped = false;
  std::optional<Result<>> outcome;
};

Outlet::Outlet(const Endpoint& to, Logger logger) : queue_(std::make_shared<Queue>()) {
  queue_->logger = std::move(logger);
  thread_ = std::thread([queue = queue_, to] { queue->run(to); });
}

Outlet::~Outlet() {
  std::unique_lock lock(queue_->mutex);
  queue_->stopping = true;
  queue_->changed.notify_all();
  const bool stopped = queue_->changed.wait_for(lock, kStopWithin, [this] { return queue_->outcome.has_value(); });
  lock.unlock();
  stopped ? thread_.join() : thread_.detach();
}

void Outlet::push(Batch batch) {
  const std::lock_guard lock(queue_->mutex);
  if (!queue_->reading) return;
  if (queue_->bytes > kMaxQueuedBytes) {
    queue_->logger(Severity::warning, "the reader is too far behind; skipping to the next keyframes");
    queue_->clear();
  }
  for (const auto& [program, sample] : batch.samples) queue_->bytes += kSampleOverhead + sample.payload.size();
  queue_->batches.push_back(std::move(batch));
  queue_->changed.notify_all();
}

std::optional<Result<>> Outlet::outcome() const {
  const std::lock_guard lock(queue_->mutex);
  return queue_->outcome;
}

}  // namespace framealign::media
