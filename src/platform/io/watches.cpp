#include "platform/io/watches.h"

#include <asio/posix/stream_descriptor.hpp>
#include <asio/signal_set.hpp>

namespace framealign::io {
namespace {

class SignalWatch final : public WatchHandle {
 public:
  SignalWatch(Loop& loop, const std::vector<int>& signals, std::function<void(int)> caught)
      : loop_(loop), signals_(loop.context()), caught_(std::move(caught)) {
    for (const int signal : signals) signals_.add(signal);
    wait();
  }

 private:
  void wait() {
    signals_.async_wait(lifetime_.guard([this](asio::error_code error, int signal) {
      if (error) return;
      loop_.defer(lifetime_.guard([caught = caught_, signal] { caught(signal); }));
      wait();
    }));
  }

  Loop& loop_;
  asio::signal_set signals_;
  std::function<void(int)> caught_;
  Lifetime lifetime_;
};

class ReadableWatch final : public WatchHandle {
 public:
  ReadableWatch(Loop& loop, Loop::Work ready)
      : loop_(loop), descriptor_(loop.context()), ready_(std::make_shared<Loop::Work>(std::move(ready))) {}
  ReadableWatch(const ReadableWatch&) = delete;
  ReadableWatch& operator=(const ReadableWatch&) = delete;
  ~ReadableWatch() override { descriptor_.release(); }

  Result<> start(int descriptor) {
    asio::error_code error;
    if (descriptor_.assign(descriptor, error)) return failure("cannot watch a descriptor: {}", error.message());
    wait();
    return {};
  }

 private:
  // A regular file cannot be waited for and gives an error here, but it can always be read.
  void wait() {
    descriptor_.async_wait(
        asio::posix::stream_descriptor::wait_read,
        lifetime_.guard([this](asio::error_code /*error*/) { loop_.defer(lifetime_.guard([this] { call(); })); }));
  }

  void call() {
    const auto alive = lifetime_.token();
    const auto ready = ready_;  // it may destroy this watch
    (*ready)();
    if (!alive.expired()) wait();
  }

  Loop& loop_;
  asio::posix::stream_descriptor descriptor_;
  std::shared_ptr<Loop::Work> ready_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<WatchHandle> make_signal_watch(Loop& loop, const std::vector<int>& signals,
                                               std::function<void(int)> caught) {
  return std::make_unique<SignalWatch>(loop, signals, std::move(caught));
}

Result<std::unique_ptr<WatchHandle>> make_readable_watch(Loop& loop, int descriptor, Loop::Work ready) {
  auto watch = std::make_unique<ReadableWatch>(loop, std::move(ready));
  return watch->start(descriptor).map([&]() -> std::unique_ptr<WatchHandle> { return std::move(watch); });
}

}  // namespace framealign::io
