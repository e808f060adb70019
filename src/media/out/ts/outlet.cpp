#include "media/out/ts/outlet.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "media/common/srt_socket.h"

namespace framealign::media {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{128} << 20;
constexpr size_t kSampleOverhead = 256;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kStopWithin = 1s;
constexpr Duration kPollInterval = 50ms;

using Send = std::function<Result<>(ByteView)>;

}  // namespace

struct Outlet::Queue {
  void run(const Endpoint& to) {
    const KeepWaiting keep_waiting = [this] { return !stopping; };
    const Result<> result = to.kind == Endpoint::Kind::srt ? run_srt(to, keep_waiting) : run_plain(to, keep_waiting);
    const std::scoped_lock lock(mutex);
    outcome = stopping ? Result<>() : result;
    changed.notify_all();
  }

  Result<> run_plain(const Endpoint& to, const KeepWaiting& keep_waiting) {
    while (!stopping) {
      const Result<Owned<AVIOContext>> opened = to.open_to_write(keep_waiting);
      if (!opened) return tl::unexpected(opened.error());
      AVIOContext* io = opened->get();
      Result<> sent = serve_reader([io](ByteView bytes) {
        avio_write(io, reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
        avio_flush(io);
        return check(io->error, "send");
      });
      if (to.kind == Endpoint::Kind::pipe) return io->error == AVERROR(EPIPE) ? Result<>() : sent;
      await_retry(sent);
    }
    return {};
  }

  Result<> run_srt(const Endpoint& to, const KeepWaiting& keep_waiting) {
    const Result<SrtSocket> listener = to.srt.call ? Result<SrtSocket>() : SrtSocket::listen(to);
    if (!listener) return tl::unexpected(listener.error());
    while (!stopping) {
      if (*listener) listener->await_input(kPollInterval);
      const Result<SrtSocket> reader = *listener ? listener->accept() : SrtSocket::call(to, keep_waiting);
      if (!reader) await_retry({});
      if (!reader || !*reader) continue;
      await_retry(serve_reader([&](ByteView bytes) { return reader->send(bytes, keep_waiting); },
                               [&] { reader->await_delivery(keep_waiting); }));
    }
    return {};
  }

  void await_retry(const Result<>& last) const {
    if (!last && !stopping) logger(Severity::warning, last.error() + "; trying again");
    std::this_thread::sleep_for(kRetryInterval);
  }

  Result<> serve_reader(const Send& send, const std::function<void()>& await_delivery = [] {}) {
    TsMuxer muxer;
    std::unique_lock lock(mutex);
    clear();
    reading = true;
    hangs_up = false;
    Result<> result;
    while (result && !stopping && !(finishing && batches.empty())) {
      changed.wait(lock, [this] { return stopping || finishing || !batches.empty(); });
      if (std::exchange(dropped, false)) muxer.await_keyframes();
      const std::deque<TsBatch> taken = std::exchange(batches, {});
      bytes = 0;
      if (hangs_up) result = failure("the reader cannot follow, so it is hung up on");
      lock.unlock();
      for (auto batch = taken.begin(); result && batch != taken.end(); ++batch) {
        result = muxer.write(*batch).and_then(send);
      }
      lock.lock();
    }
    if (result && finishing) {
      lock.unlock();
      await_delivery();
      lock.lock();
      stopping = true;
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
  std::deque<TsBatch> batches;
  size_t bytes = 0;
  bool reading = false;
  bool hangs_up = false;
  bool finishing = false;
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

void Outlet::push(TsBatch batch) {
  const std::scoped_lock lock(queue_->mutex);
  if (!queue_->reading) return;
  if (queue_->bytes > kMaxQueuedBytes) {
    queue_->logger(Severity::warning, "the reader is too far behind; skipping to the next keyframes");
    queue_->clear();
  }
  for (const auto& [program, sample] : batch.samples) queue_->bytes += kSampleOverhead + sample.payload.size();
  queue_->batches.push_back(std::move(batch));
  queue_->changed.notify_all();
}

void Outlet::hang_up() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->hangs_up = true;
}

bool Outlet::has_reader() const {
  const std::scoped_lock lock(queue_->mutex);
  return queue_->reading;
}

bool Outlet::finish() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->finishing = true;
  queue_->changed.notify_all();
  return !queue_->reading;
}

std::optional<Result<>> Outlet::outcome() const {
  const std::scoped_lock lock(queue_->mutex);
  return queue_->outcome;
}

}  // namespace framealign::media
