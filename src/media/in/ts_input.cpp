#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "agent/capture/tick_counter.h"
#include "base/core/limits.h"
#include "base/files/descriptor.h"
#include "media/in/input.h"
#include "media/in/srt_source.h"
#include "media/in/ts_watcher.h"

namespace framealign::media {
namespace {

constexpr int kPtsBits = 33;
constexpr int kReadBytes = 2 * kLargestDatagram;
constexpr Duration kDefaultMuxDelay = 700ms;
constexpr std::string_view kMuxDelay =
    "the muxer has its default delay, which moves every PTS by up to 1.4 s; give ffmpeg -mpegts_copyts 1 -muxdelay 0";

struct CloseDemuxer {
  void operator()(AVFormatContext* demuxer) const { avformat_close_input(&demuxer); }
  void operator()(AVIOContext* io) const {
    av_free(io->buffer);
    avio_context_free(&io);
  }
};

class TsInput final : public Input {
 public:
  TsInput(Endpoint from, Descriptor descriptor, Host& host, KeepWaiting keep_waiting)
      : from_(std::move(from)),
        descriptor_(std::move(descriptor)),
        host_(host),
        keep_waiting_(std::move(keep_waiting)) {}

  Result<std::optional<Packet>> next() override {
    while (!ended_ && keep_waiting_()) {
      if (!demuxer_) {
        if (auto opened = open(); !opened) return tl::unexpected(opened.error());
        continue;
      }
      const Owned<AVPacket> raw(av_packet_alloc());
      if (const int code = av_read_frame(demuxer_.get(), raw.get()); code < 0) {
        close(code);
      } else if (std::optional<Packet> packet = convert(*raw)) {
        return packet;
      }
    }
    return read_outcome_.map([] { return std::optional<Packet>(); });
  }

 private:
  Result<> open() {
    if (from_.kind == Endpoint::Kind::srt) {
      if (!srt_) srt_.emplace(from_, keep_waiting_);
      const Result<bool> connected = srt_->connect();
      if (!connected) return tl::unexpected(connected.error());
      if (!*connected) return {};
    }
    const auto read = [](void* self, uint8_t* buffer, int size) {
      return static_cast<TsInput*>(self)->read({buffer, static_cast<size_t>(size)});
    };
    io_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kReadBytes)), kReadBytes, 0, this, read, {}, {}));
    AVFormatContext* demuxer = avformat_alloc_context();
    invariant(io_ && demuxer != nullptr);
    io_->max_packet_size = kLargestDatagram;  // or a read may be given only 32 KB, and the rest is thrown away
    demuxer->pb = io_.get();
    // The parser would hold each frame until the next has begun, and we undo wraps ourselves.
    demuxer->flags |= AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
    demuxer->correct_ts_overflow = 0;
    Dictionary options({{"max_packet_size", std::to_string(kMaxFrameBytes)}, {"scan_all_pmts", "0"}});
    const int code = avformat_open_input(&demuxer, nullptr, av_find_input_format("mpegts"), options.get());
    demuxer_.reset(demuxer);
    if (code < 0) close(code);
    return {};
  }

  void close(int code) {
    ended_ = from_.kind == Endpoint::Kind::pipe && (code == AVERROR_EOF || io_->eof_reached != 0);
    demuxer_.reset();
    io_.reset();
    watcher_ = {};
    video_pid_ = audio_pid_ = 0;
    damaged_ = true;
  }

  int read(std::span<uint8_t> into) {
    const int size = srt_ ? srt_->read(into) : receive(into);
    if (size > 0) watcher_.feed(std::as_bytes(into.first(static_cast<size_t>(size))));
    return size == 0 ? AVERROR_EOF : size;
  }

  int receive(std::span<uint8_t> into) {
    while (true) {
      if (descriptor_.readable_within(kInputPollInterval)) {
        const Result<size_t> size = descriptor_.read(std::as_writable_bytes(into));
        const bool piped = from_.kind == Endpoint::Kind::pipe;
        if (piped && !size) read_outcome_ = failure("{}: {}", from_.url(), size.error());
        if (piped || size.value_or(0) > 0) return static_cast<int>(size.value_or(0));
      }
      if (!keep_waiting_()) return AVERROR_EXIT;
    }
  }

  // The first video and the first audio stream that we can carry.
  std::optional<Codec> choose(const AVStream& stream) {
    const AVCodecID id = stream.codecpar->codec_id;
    if (id != AV_CODEC_ID_H264 && id != AV_CODEC_ID_HEVC && id != AV_CODEC_ID_AAC) {
      if (!std::exchange(warned_, true)) {
        host_.log(Severity::warning, fmt::format("leaving out a stream of {}: only H.264, HEVC and AAC are carried",
                                                 avcodec_get_name(id)));
      }
      return std::nullopt;
    }
    int& pid = id == AV_CODEC_ID_AAC ? audio_pid_ : video_pid_;
    if (pid == 0) pid = stream.id;
    if (pid != stream.id) return std::nullopt;
    if (id == AV_CODEC_ID_AAC) return Codec::aac;
    return id == AV_CODEC_ID_HEVC ? Codec::hevc : Codec::h264;
  }

  std::optional<Packet> convert(const AVPacket& raw) {
    const AVStream& stream = *demuxer_->streams[raw.stream_index];
    const std::optional<Codec> codec = choose(stream);
    if (!codec) return std::nullopt;
    const TsWatcher::FrameStart start = watcher_.take(stream.id, raw.pos);
    const bool usable = (raw.flags & AV_PKT_FLAG_CORRUPT) == 0 && raw.pts != AV_NOPTS_VALUE && raw.size > 0;
    if (*codec != Codec::aac) damaged_ = damaged_ || start.after_loss || !usable;
    if (!usable) return std::nullopt;

    const auto pts = static_cast<uint64_t>(raw.pts);
    const uint64_t dts = raw.dts == AV_NOPTS_VALUE ? pts : static_cast<uint64_t>(raw.dts);
    if (start.pcr) has_mux_delay_ = counter_.between(*start.pcr, dts) / 1ms == kDefaultMuxDelay / 1ms;
    Packet packet{.codec = *codec,
                  .payload = Bytes::copy_of(view_of(raw)),
                  .pts = counter_.unwrap(pts),
                  .decode_lead = counter_.between(dts, pts),
                  .stamp = {.reading = nearest_time_of_day(pts), .fault = has_mux_delay_ ? kMuxDelay : ""},
                  .arrival = host_.now()};
    if (*codec != Codec::aac) {
      // The demuxer does not notice when a restarted encoder changes its codec.
      packet.codec = codec_by_delimiter(view_of(raw)).value_or(*codec);
      packet.after_loss = std::exchange(damaged_, false);
    }
    return packet;
  }

  Duration nearest_time_of_day(uint64_t pts) const {
    const auto second = std::chrono::floor<std::chrono::seconds>(read_clock(SenderClock::wall));
    return second + counter_.between(static_cast<uint64_t>(second.count()) * kVideoTicksPerSecond, pts);
  }

  Endpoint from_;
  Descriptor descriptor_;
  Host& host_;
  KeepWaiting keep_waiting_;
  std::optional<SrtSource> srt_;
  std::unique_ptr<AVIOContext, CloseDemuxer> io_;
  std::unique_ptr<AVFormatContext, CloseDemuxer> demuxer_;
  TsWatcher watcher_;
  TickCounter counter_{kVideoTicksPerSecond, kPtsBits};
  int video_pid_ = 0;
  int audio_pid_ = 0;
  bool damaged_ = false;
  bool has_mux_delay_ = false;
  bool warned_ = false;
  bool ended_ = false;
  Result<> read_outcome_;
};

Result<Descriptor> open_descriptor(const Endpoint& from, Host& host) {
  if (from.kind == Endpoint::Kind::udp) return listen_udp(from.address, host);
  if (from.kind == Endpoint::Kind::srt) return Descriptor();
  if (from.path.empty()) return Descriptor(::dup(STDIN_FILENO));
  // A named pipe that we also hold open for writing never ends, so its encoder can restart.
  std::error_code missing;
  return Descriptor::open(from.path, std::filesystem::is_fifo(from.path, missing) ? O_RDWR : O_RDONLY);
}

}  // namespace

Result<std::unique_ptr<Input>> open_transport_stream(const Endpoint& from, Host& host, KeepWaiting keep_waiting) {
  return open_descriptor(from, host).map([&](Descriptor&& descriptor) -> std::unique_ptr<Input> {
    return std::make_unique<TsInput>(from, std::move(descriptor), host, std::move(keep_waiting));
  });
}

}  // namespace framealign::media
