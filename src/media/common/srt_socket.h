#pragma once

#include <span>

#include "media/common/endpoint.h"

namespace framealign::media {

// A libsrt listener or connection. No call waits, except where it says so.
class SrtSocket {
 public:
  static constexpr size_t kLargestMessage = 1456;

  static Result<SrtSocket> listen(const Endpoint& at);
  // Waits for the answer. A failure says why the other end refused.
  static Result<SrtSocket> call(const Endpoint& to, const KeepWaiting& keep_waiting);

  SrtSocket() = default;
  SrtSocket(SrtSocket&& other) noexcept;
  SrtSocket& operator=(SrtSocket&& other) noexcept;
  ~SrtSocket();
  explicit operator bool() const { return handle_ != kNone; }

  SrtSocket accept() const;                                 // empty if nobody has called
  Duration receive_latency() const;                         // as the two ends agreed it
  Result<size_t> receive(std::span<std::byte> into) const;  // one message, or zero; fails once the connection is over
  Result<> send(ByteView transport_stream, const KeepWaiting& keep_waiting) const;  // waits for room

  // Until this or `other` has a message, a caller or an error. True if `other` has.
  bool await_input(Duration most, const SrtSocket& other) const;

 private:
  static constexpr int kNone = -1;

  explicit SrtSocket(int handle) : handle_(handle) {}
  static Result<SrtSocket> create(const Endpoint::Srt& options);
  bool await(int events, Duration most, const SrtSocket& other) const;

  int handle_ = kNone;
};

}  // namespace framealign::media
