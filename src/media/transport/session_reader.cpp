#include "media/transport/session_reader.h"

#include <algorithm>
#include <array>
#include <cstdarg>
#include <mutex>
#include <utility>

#include "media/transport/track_reader.h"

namespace framealign::media {
namespace {

constexpr std::string_view kNoCaptureTimes =
    "RTSP and RTMP cannot show when a frame was captured; declare the encoder's delay with --declared-delay-ms";

thread_local CallersPath heard_path;
thread_local bool heard_of_loss = false;  // libavformat goes on after one

std::optional<Timing> timing_of(const AVPacket& packet, AVRational tick) {
  if (packet.pts == AV_NOPTS_VALUE) return std::nullopt;
  const auto span_of = [&](int64_t ticks) {
    constexpr int64_t kMaxNs = int64_t{1} << 59;  // keeps sums of wild stamps from overflowing
    return Duration(std::clamp(av_rescale_q(ticks, tick, kNanoseconds), -kMaxNs, kMaxNs));
  };
  return Timing{.pts = TimelineTime(span_of(packet.pts)),
                .decode_lead = packet.dts == AV_NOPTS_VALUE ? 0ns : span_of(packet.pts) - span_of(packet.dts),
                .stamp = {.fault = kNoCaptureTimes}};
}

}  // namespace

void watch_session_log() {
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

CallersPath take_callers_path() { return std::exchange(heard_path, {}); }

void read_session(Demuxer& demuxer, const KeepWaiting& keep_waiting, PieceSink& sink, Host& host,
                  const std::function<void()>& on_packet) {
  std::array<TrackReader, kMaxTracks> readers;
  while (const AVPacket* packet = keep_waiting() ? demuxer.next() : nullptr) {
    on_packet();
    const std::span streams(demuxer.context().streams, demuxer.context().nb_streams);
    const AVStream& stream = *streams[packet->stream_index];
    const AVMediaType type = stream.codecpar->codec_type;
    const auto earlier = static_cast<size_t>(std::ranges::count(
        streams.first(packet->stream_index), type, [](const AVStream* other) { return other->codecpar->codec_type; }));
    const bool wanted =
        type == AVMEDIA_TYPE_AUDIO ? earlier < kMaxSoundTracks : type == AVMEDIA_TYPE_VIDEO && earlier == 0;
    if (!wanted || (packet->flags & AV_PKT_FLAG_CORRUPT) != 0) continue;
    Piece piece{
        .track = type == AVMEDIA_TYPE_AUDIO ? 1 + earlier : 0,
        .timing = timing_of(*packet, stream.time_base),
        .arrival = {host.now()},
        .end = Piece::End::of_sending,  // libavformat does not pass on RTP's marker
        .after_loss = std::exchange(heard_of_loss, false),
        .with_pictures = std::ranges::any_of(streams, [](const AVStream* any) { return can_carry_picture(*any); })};
    readers[piece.track].pass(stream, *packet, piece, sink);
  }
  sink.end_of_stream();
}

}  // namespace framealign::media
