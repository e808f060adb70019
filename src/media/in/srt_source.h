#pragma once

#include <atomic>
#include <future>
#include <span>
#include <thread>

#include "media/common/endpoint.h"

namespace framealign::media {

// The reading end of SRT, one connection after another. SRT takes 5 s to notice a dead peer, which is longer than a
// restarted encoder keeps calling. So a listener stays open, and a new caller replaces one that has fallen silent.
class SrtSource {
 public:
  SrtSource(Endpoint from, KeepWaiting keep_waiting);
  ~SrtSource() { closing_ = true; }
  SrtSource(const SrtSource&) = delete;
  SrtSource& operator=(const SrtSource&) = delete;

  // Drops the current connection, and waits for the next. False once `keep_waiting` has said no.
  Result<bool> connect();
  int read(std::span<uint8_t> into);  // a size, or libav's error

 private:
  bool keep_reading();
  void await_next();

  Endpoint from_;
  KeepWaiting keep_waiting_;
  std::thread::id reader_ = std::this_thread::get_id();
  std::atomic<bool> closing_ = false;
  KeepWaiting interrupt_;
  std::chrono::steady_clock::time_point last_heard_;
  Owned<AVIOContext> current_;
  std::future<Result<Owned<AVIOContext>>> next_;
};

}  // namespace framealign::media
