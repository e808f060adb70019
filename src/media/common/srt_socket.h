#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "media/common/endpoint.h"
#include "media/common/srt_filter.h"

namespace framealign::media {

// A libsrt listener or connection. No call waits, except where it says so.
class SrtSocket {
 public:
  static constexpr size_t kLargestMessage = 1456;
  static constexpr int kUsualMessagesHeld = 8192;

  // Gives the passphrase that a caller with this stream id must have, or nothing to refuse it. It runs on libsrt's
  // threads.
  using Admit = std::function<std::optional<std::string>(std::string_view stream_id)>;

  struct Received {
    size_t size = 0;    // zero if no message is due
    Duration waited{};  // since it fell due
    int32_t sequence = 0;

    bool follows(const Received& last) const {
      return sequence == (last.sequence == INT32_MAX ? 0 : last.sequence + 1);
    }
  };

  // With a passphrase, no peer is connected that lacks it. `messages_held` must cover all that comes in one latency.
  static Result<SrtSocket> listen(const Endpoint& at, int messages_held = kUsualMessagesHeld);
  // Listeners on one port, for callers who only read. libsrt gives each its own threads, and the kernel deals callers
  // out among them. `admit` must outlive them.
  static Result<std::vector<SrtSocket>> listen_for_readers(const Endpoint& at, size_t count, const Admit& admit);
  static int64_t now();  // for `sent_at`
  // Waits for the answer. A failure says why the other end refused. It takes AES-GCM if both ends have that.
  static Result<SrtSocket> call(const Endpoint& to, const KeepWaiting& keep_waiting,
                                int messages_held = kUsualMessagesHeld);

  SrtSocket() = default;
  SrtSocket(SrtSocket&& other) noexcept;
  SrtSocket& operator=(SrtSocket&& other) noexcept;
  ~SrtSocket();
  explicit operator bool() const { return handle_ != kNone; }

  SrtSocket accept() const;                                                         // empty if nobody has called
  Duration receive_latency() const;                                                 // as the two ends agreed it
  Result<Received> receive(std::span<std::byte> into) const;                        // fails once the connection is over
  Result<> send(ByteView transport_stream, const KeepWaiting& keep_waiting) const;  // waits for room

  // As much as there is room for, which it returns. Readers that share `sent_at` get it at the same moment.
  Result<size_t> send_some(ByteView transport_stream, int64_t sent_at = 0) const;

  // Until the other end has played what was sent, since hanging up would discard that.
  void await_delivery(const KeepWaiting& keep_waiting) const;

  size_t messages_buffered() const;  // due or not, up to the first that is missing
  Duration round_trip() const;
  int64_t packets_missed() const;  // so far, whether or not they were repaired
  bool connected() const;
  bool encrypted() const;
  bool is_authenticated() const;  // by AES-GCM, so altered packets are dropped
  std::string stream_id() const;
  std::string peer() const;

  void await_input(Duration most) const;  // until it has a message, a caller or an error

 private:
  static constexpr int kNone = -1;

  explicit SrtSocket(int handle) : handle_(handle) {}
  static Result<SrtSocket> create(const Endpoint::Srt& options, int messages_held);
  Result<> bind(const Descriptor& port, SrtSide side, bool needs_passphrase) const;
  Result<> connect(const Endpoint& to, const KeepWaiting& keep_waiting) const;
  template <class T>
  bool set(int option, T value) const;
  int get(int option) const;
  void await(int events, Duration most) const;

  int handle_ = kNone;
};

}  // namespace framealign::media
