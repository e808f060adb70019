#include <array>
#include <thread>
#include <utility>

#include "media/common/srt_socket.h"
#include "media/transport/inputs.h"
#include "media/transport/srt_arrivals.h"
#include "media/transport/ts_reader.h"

namespace framealign::media {
namespace {

// SRT takes 5 s to notice a dead peer, which is longer than a restarted encoder keeps calling. So a new caller replaces
// one that has fallen silent, and is turned away if the old one goes on.
constexpr Duration kSilentAfter = 250ms;
constexpr Duration kCallerWaits = 2s;
constexpr int kMessagesAtOnce = 64;
// libsrt needs this before it knows the encoder's latency. It is 11 s at 250 Mbps, and takes 8 MB while it is empty.
constexpr int kMessagesHeld = 1 << 18;

class SrtInput final : public Input {
 public:
  SrtInput(SrtSocket listener, const InputOptions& options, PieceSink& sink, Host& host)
      : listener_(std::move(listener)),
        from_(options.from),
        expect_stills_(options.expect_stills),
        watch_(options.times_by_arrival ? SrtArrivals::Watch::for_good : SrtArrivals::Watch::at_first),
        sink_(sink),
        host_(host),
        reader_(options.program, sink, host) {}

  Result<> run(const KeepWaiting& keep_waiting) override {
    while (keep_waiting()) {
      const SrtSocket connection = listener_ ? await_caller() : call(keep_waiting);
      if (!connection) continue;
      const Duration latency = connection.receive_latency();
      last_heard_ = host_.now() + latency;
      sink_.note_cipher(connection.encrypted() && !connection.is_authenticated());
      last_message_.reset();
      closed_at_.reset();
      unmeasured_round_trip_ = connection.round_trip();
      least_round_trip_ = Duration::max();
      SrtArrivals arrivals(latency, watch_);
      reader_.run([&] { return receive(connection, latency, arrivals) && keep_waiting(); });
    }
    return {};
  }

 private:
  SrtSocket await_caller() {
    if (caller_) return std::exchange(caller_, {});
    listener_.await_input(kInputPollInterval);
    return listener_.accept();
  }

  SrtSocket call(const KeepWaiting& keep_waiting) {
    Result<SrtSocket> connection = SrtSocket::call(from_, keep_waiting, kMessagesHeld);
    if (connection) return std::move(*connection);
    if (keep_waiting()) sink_.refuse(0, connection.error());
    std::this_thread::sleep_for(kReconnectInterval);
    return {};
  }

  // False once this connection is over.
  bool receive(const SrtSocket& connection, Duration latency, SrtArrivals& arrivals) {
    if (drained_ && !await_more(connection, latency, arrivals.pause())) return false;
    const size_t buffered = connection.messages_buffered();
    arrivals.look(buffered, host_.now());
    if (buffered > kMessagesHeld - kMessagesHeld / 8) {
      sink_.remark(fmt::format("more comes in SRT's latency of {:.0f} ms than its buffer holds; lower that latency",
                               to_ms(latency)));
    }
    std::array<std::byte, SrtSocket::kLargestMessage> buffer{};
    int messages = 0;
    for (; messages < kMessagesAtOnce; ++messages) {
      const Result<SrtSocket::Received> message = connection.receive(buffer);
      if (!message) return awaits_rest(connection, latency);
      if (message->size == 0) break;
      last_heard_ = host_.now();
      // SRT gives up on what is too late, and the stream's own counters may not show that.
      if (last_message_ && !message->follows(*last_message_)) reader_.note_loss();
      last_message_ = *message;
      reader_.add(ByteView(buffer).first(message->size), arrivals.take(last_heard_ - message->waited));
    }
    if (messages > 0) note_path(connection, arrivals);
    if (expect_stills_) reader_.note_connected();
    drained_ = messages < kMessagesAtOnce;
    return true;
  }

  void note_path(const SrtSocket& connection, SrtArrivals& arrivals) {
    const Duration round_trip = connection.round_trip();
    arrivals.note_round_trip(round_trip);
    arrivals.note_missed(connection.packets_missed());
    if (round_trip != unmeasured_round_trip_) least_round_trip_ = std::min(least_round_trip_, round_trip);
    if (least_round_trip_ != Duration::max()) sink_.note_path({least_round_trip_, arrivals.doubt()});
  }

  // What a peer sent before it closed is still given only at its time.
  bool awaits_rest(const SrtSocket& connection, Duration latency) {
    drained_ = true;
    if (!closed_at_) closed_at_ = host_.now();
    if (connection.messages_buffered() == 0) return false;
    if (host_.now() - *closed_at_ <= latency + kCallerWaits) return true;
    sink_.remark("an encoder hung up, and its last packets are lost, because their times were far ahead");
    return false;
  }

  bool await_more(const SrtSocket& connection, Duration latency, Duration pause) {
    if (caller_ && host_.now() - last_heard_ > kSilentAfter && connection.messages_buffered() == 0) return false;
    std::this_thread::sleep_for(pause);
    if (listener_ && !caller_) answer();
    if (caller_ && !closed_at_ && host_.now() - called_at_ > kCallerWaits + latency) {
      sink_.remark("a second encoder called while the first was sending, and was turned away");
      caller_ = {};
    }
    return true;
  }

  void answer() {
    caller_ = listener_.accept();
    called_at_ = host_.now();
  }

  SrtSocket listener_;
  Endpoint from_;
  bool expect_stills_;
  SrtArrivals::Watch watch_;
  PieceSink& sink_;
  Host& host_;
  TsReader reader_;
  SrtSocket caller_;
  MachineTime called_at_{};
  MachineTime last_heard_{};
  std::optional<MachineTime> closed_at_;
  std::optional<SrtSocket::Received> last_message_;
  Duration unmeasured_round_trip_{};  // libsrt begins with a constant, or with the last connection's
  Duration least_round_trip_{};       // of this one
  bool drained_ = false;
};

}  // namespace

Result<std::unique_ptr<Input>> open_srt(const InputOptions& options, PieceSink& sink, Host& host) {
  Result<SrtSocket> listener =
      options.from.srt.call ? Result<SrtSocket>() : SrtSocket::listen(options.from, kMessagesHeld);
  if (!listener) return tl::unexpected(listener.error());
  return std::make_unique<SrtInput>(std::move(*listener), options, sink, host);
}

}  // namespace framealign::media
