#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <asio/ip/tcp.hpp>
#include <cstdarg>
#include <mutex>
#include <thread>
#include <utility>

#include "media/transport/demuxer.h"
#include "media/transport/inputs.h"
#include "media/transport/track_reader.h"

namespace framealign::media {
namespace {

constexpr Duration kSilentAfter = 5s;
constexpr Duration kCallAgainAfter = 1s;
constexpr std::string_view kNoCaptureTimes =
    "RTSP and RTMP cannot show when a frame was captured; declare the encoder's delay with --declared-delay-ms";

// libavformat's RTMP listener takes any caller, and logs the path that it gave only where that differs from its own.
// So it listens at a path that is nobody's.
constexpr std::string_view kNobodysPath = "/\x01/\x01";

struct CallersPath {
  std::optional<std::string> application;
  std::optional<std::string> stream_key;
};

// libavformat tells these things only to its log. It goes on after a loss.
thread_local CallersPath heard_path;
thread_local bool heard_of_loss = false;

void watch_log() {
  static std::once_flag once;
  std::call_once(once, av_log_set_callback, [](void* source, int level, const char* format, va_list arguments) {
    if (std::string_view(format).starts_with("RTP: missed")) heard_of_loss = true;
    if (std::string_view(format).starts_with("Unexpected stream %s")) {
      heard_path.stream_key = va_arg(arguments, const char*);
    } else if (std::string_view(format).starts_with("App field don't match up: %s")) {
      heard_path.application = va_arg(arguments, const char*);
    } else {
      av_log_default_callback(source, level, format, arguments);
    }
  });
}

// libavformat does not say which socket it has accepted.
std::optional<int> connection_at(const Address& ours) {
  constexpr int kMostDescriptors = 1024;
  for (int handle = 0; handle < kMostDescriptors; ++handle) {
    asio::ip::tcp::endpoint end;
    auto size = static_cast<socklen_t>(end.capacity());
    if (::getsockname(handle, end.data(), &size) != 0 || end.data()->sa_family == AF_UNIX) continue;
    if (end.port() == ours.port && ::getpeername(handle, end.data(), &size) == 0) return handle;
  }
  return std::nullopt;
}

// libavformat reads each RTMP chunk with four system calls, and announces chunks of 128 bytes, which ffmpeg then sends.
// This is Set Chunk Size, for 65,536. All that libavformat writes after its handshake fits one chunk of either size.
void announce_large_chunks(const Address& ours) {
  constexpr std::array<uint8_t, 16> kMessage{2, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 0, 0, 1, 0, 0};
  if (const auto connection = connection_at(ours)) ::send(*connection, kMessage.data(), kMessage.size(), MSG_NOSIGNAL);
}

// An RTSP camera that we call, or an RTMP encoder that calls us. libavformat has the connection.
class SessionInput final : public Input {
 public:
  SessionInput(Endpoint from, PieceSink& sink, Host& host) : from_(std::move(from)), sink_(sink), host_(host) {
    watch_log();
  }

  Result<> run(const KeepWaiting& keep_waiting) override {
    while (keep_waiting()) {
      Demuxer demuxer;
      heard_path = {};
      const int code = open(demuxer, keep_waiting);
      if (!keep_waiting()) break;
      if (code == AVERROR(EADDRINUSE) || code == AVERROR(EADDRNOTAVAIL) || code == AVERROR(EACCES)) {
        if (!is_rtsp()) return check(code, "listen at " + from_.url());
      }
      if (!is_rtsp() && (code >= 0 || heard_path.stream_key) && !admits(heard_path)) {
        sink_.remark("an encoder with the wrong stream key was turned away");
      } else if (code >= 0) {
        if (!is_rtsp()) announce_large_chunks(from_.address);
        read(demuxer, keep_waiting);
      } else if (is_rtsp()) {
        sink_.refuse(0, check(code, "play " + from_.url()).error());
      }
      const MachineTime next_try = host_.now() + (is_rtsp() ? kCallAgainAfter : kInputPollInterval);
      while (host_.now() < next_try && keep_waiting()) std::this_thread::sleep_for(kInputPollInterval);
    }
    return {};
  }

 private:
  bool is_rtsp() const { return from_.kind == Endpoint::Kind::rtsp; }

  // The key is the path's last part. Where that is its only part, encoders send it as the application's name.
  bool admits(const CallersPath& caller) const {
    const size_t last_slash = from_.path.rfind('/');
    const std::string key = from_.path.substr(last_slash + 1);
    return key.empty() || caller.stream_key == key || (last_slash == 0 && caller.application == key);
  }

  int open(Demuxer& demuxer, const KeepWaiting& keep_waiting) const {
    const std::string patience = std::to_string(kSilentAfter / 1us);
    if (!is_rtsp()) {
      return demuxer.open_url("flv", from_.url() + std::string(kNobodysPath),
                              {{"rtmp_listen", "1"}, {"rw_timeout", patience}, {"protocol_whitelist", "rtmp,tcp"}},
                              keep_waiting);
    }
    // Even over TCP, a camera or a relay may leave packets out. Only the queue for reordering notices.
    const std::string login = from_.login.empty() ? "" : from_.login + '@';
    return demuxer.open_url(
        "rtsp", "rtsp://" + login + from_.address.text() + from_.path,
        {{"rtsp_transport", "tcp"}, {"reorder_queue_size", "8"}, {"timeout", patience}, {"protocol_whitelist", "tcp"}},
        keep_waiting);
  }

  void read(Demuxer& demuxer, const KeepWaiting& keep_waiting) {
    std::array<TrackReader, kMaxTracks> readers;
    while (const AVPacket* packet = keep_waiting() ? demuxer.next() : nullptr) {
      const std::span streams(demuxer.context().streams, demuxer.context().nb_streams);
      const AVStream& stream = *streams[packet->stream_index];
      const AVMediaType type = stream.codecpar->codec_type;
      const auto earlier =
          static_cast<size_t>(std::ranges::count(streams.first(packet->stream_index), type,
                                                 [](const AVStream* other) { return other->codecpar->codec_type; }));
      const bool wanted =
          type == AVMEDIA_TYPE_AUDIO ? earlier < kMaxSoundTracks : type == AVMEDIA_TYPE_VIDEO && earlier == 0;
      if (!wanted || (packet->flags & AV_PKT_FLAG_CORRUPT) != 0) continue;
      Piece piece{
          .track = type == AVMEDIA_TYPE_AUDIO ? 1 + earlier : 0,
          .timing = timing_of(*packet, stream.time_base),
          .arrival = {host_.now()},
          .after_loss = std::exchange(heard_of_loss, false),
          .with_pictures = std::ranges::any_of(streams, [](const AVStream* any) { return can_carry_picture(*any); })};
      readers[piece.track].pass(stream, *packet, piece, sink_);
    }
    sink_.end_of_stream();
  }

  static std::optional<Timing> timing_of(const AVPacket& packet, AVRational tick) {
    if (packet.pts == AV_NOPTS_VALUE) return std::nullopt;
    const auto span_of = [&](int64_t ticks) {
      constexpr int64_t kMaxNs = int64_t{1} << 59;  // keeps sums of wild stamps from overflowing
      return Duration(std::clamp(av_rescale_q(ticks, tick, kNanoseconds), -kMaxNs, kMaxNs));
    };
    return Timing{.pts = TimelineTime(span_of(packet.pts)),
                  .decode_lead = packet.dts == AV_NOPTS_VALUE ? 0ns : span_of(packet.pts) - span_of(packet.dts),
                  .stamp = {.fault = kNoCaptureTimes}};
  }

  Endpoint from_;
  PieceSink& sink_;
  Host& host_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_session(const InputOptions& options, PieceSink& sink, Host& host) {
  return std::make_unique<SessionInput>(options.from, sink, host);
}

}  // namespace framealign::media
