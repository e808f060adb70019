#include "made_streams.h"

extern "C" {
#include <libavutil/bswap.h>
#include <libavutil/crc.h>
}

#include <algorithm>
#include <random>

namespace framealign::media::made {
namespace {

constexpr size_t kPayloadBytes = 184;
constexpr int kMapPid = 0x1000;

void put(Buffer& out, uint64_t value, int bytes) {
  while (bytes-- > 0) out.push_back(static_cast<std::byte>(value >> 8 * bytes));
}

void put_stamp(Buffer& out, uint64_t prefix, int64_t signed_ticks) {
  const auto ticks = static_cast<uint64_t>(signed_ticks);
  put(out, prefix << 36 | (ticks >> 30 & 7) << 33 | (ticks >> 15 & 0x7fff) << 17 | (ticks & 0x7fff) << 1 | 0x100010001,
      5);
}

void put_packets(Buffer& out, int pid, unsigned& counter, ByteView payload, std::optional<int64_t> pcr = {}) {
  for (bool first = true; !payload.empty(); first = false, pcr.reset()) {
    const size_t size = std::min(payload.size(), kPayloadBytes - (pcr ? 8 : 0));
    const size_t end = out.size() + 4 + kPayloadBytes - size;
    put(out, 0x47000010U | (first ? 0x400000U : 0) | pid << 8 | (size < kPayloadBytes ? 0x20 : 0) | counter++ % 16, 4);
    if (out.size() < end) put(out, end - out.size() - 1, 1);
    if (out.size() < end) put(out, pcr ? 0x10 : 0, 1);
    if (pcr) put(out, static_cast<uint64_t>(*pcr) << 15, 6);
    out.resize(end, std::byte{0xff});
    out.insert(out.end(), payload.begin(), payload.begin() + static_cast<ptrdiff_t>(size));
    payload = payload.subspan(size);
  }
}

Buffer table(uint64_t id, const Buffer& body) {
  Buffer out;
  put(out, id << 16 | 0xb000 | (body.size() + 9), 4);
  put(out, 0x0001c10000, 5);
  out.insert(out.end(), body.begin(), body.end());
  const auto* start = reinterpret_cast<const uint8_t*>(out.data()) + 1;
  put(out, av_bswap32(av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, start, out.size() - 1)), 4);
  out.resize(kPayloadBytes, std::byte{0xff});
  return out;
}

}  // namespace

std::vector<Frame> video(Codec codec, int count, const std::string& encoder_options) {
  av_log_set_level(AV_LOG_FATAL);
  const bool hevc = codec == Codec::hevc;
  const AVCodec* encoder = avcodec_find_encoder_by_name(hevc ? "libx265" : "libx264");
  const Owned<AVCodecContext> context(avcodec_alloc_context3(encoder));
  context->width = context->height = 64;
  context->pix_fmt = AV_PIX_FMT_YUV420P;
  context->time_base = {1, 30};
  context->framerate = {30, 1};
  context->thread_count = 1;
  // In a picture that is one CTU wide, what x265 writes depends on what the heap held before.
  const std::string common = hevc ? "log-level=none:pools=none:ctu=32:frame-threads=1:repeat-headers=1:" : "";
  Dictionary options(
      {{"preset", "veryfast"}, {hevc ? "x265-params" : "x264-params", common + "scenecut=0:" + encoder_options}});
  invariant(avcodec_open2(context.get(), encoder, options.get()) == 0);

  const std::unique_ptr<AVFrame, void (*)(AVFrame*)> picture(av_frame_alloc(),
                                                             [](AVFrame* frame) { av_frame_free(&frame); });
  picture->width = picture->height = context->width;
  picture->format = context->pix_fmt;
  invariant(av_frame_get_buffer(picture.get(), 0) == 0);
  std::mt19937 random(1);
  std::vector<Frame> frames;
  const Owned<AVPacket> packet(av_packet_alloc());
  for (int number = 0; number <= count; ++number) {
    invariant(av_frame_make_writable(picture.get()) == 0);
    std::ranges::generate(std::span(picture->buf[0]->data, picture->buf[0]->size),
                          [&] { return random() % 64 + number; });
    picture->pts = number + 10;
    avcodec_send_frame(context.get(), number < count ? picture.get() : nullptr);
    while (avcodec_receive_packet(context.get(), packet.get()) == 0) {
      const ByteView bytes = view_of(*packet);
      frames.push_back({{bytes.begin(), bytes.end()},
                        packet->pts * kPeriodTicks,
                        packet->dts * kPeriodTicks,
                        (packet->flags & AV_PKT_FLAG_KEY) != 0});
    }
  }
  return frames;
}

std::vector<ByteView> units_of(ByteView frame) {
  std::vector<ByteView> units;
  for (ByteView rest = from_start_code(frame); !rest.empty();) {
    ByteView unit = rest.subspan(3);
    rest = from_start_code(unit);
    unit = unit.first(unit.size() - rest.size());
    while (!unit.empty() && unit.back() == std::byte{0}) unit = unit.first(unit.size() - 1);
    units.push_back(unit);
  }
  return units;
}

std::vector<Pes> one_pes_each(const std::vector<Frame>& frames) {
  std::vector<Pes> packets;
  packets.reserve(frames.size());
  for (const Frame& frame : frames) packets.push_back({frame.bytes, {{frame.pts, frame.dts}}});
  return packets;
}

Buffer transport_stream(Codec codec, const std::vector<Pes>& packets, int pid, std::optional<int64_t> pcr_lead) {
  Buffer programs;
  put(programs, 0x0001e000 | kMapPid, 4);
  Buffer map;
  put(map, (0xe000U | pid) << 16 | 0xf000, 4);
  put(map, codec == Codec::hevc ? 0x24 : 0x1b, 1);
  put(map, (0xe000U | pid) << 16 | 0xf000, 4);
  Buffer out;
  std::array<unsigned, 3> counters{};
  for (size_t number = 0; number < packets.size(); ++number) {
    if (number % 8 == 0) {
      put_packets(out, 0, counters[0], table(0, programs));
      put_packets(out, kMapPid, counters[1], table(2, map));
    }
    const auto& [bytes, stamps, has_length, length_error] = packets[number];
    const auto length = static_cast<size_t>(std::ssize(bytes) + (stamps ? 13 : 3) + length_error);
    Buffer pes;
    put(pes, 0x1e0, 4);
    put(pes, has_length && length < 65536 ? length : 0, 2);
    put(pes, stamps ? 0x80c00a : 0x800000, 3);
    if (stamps) put_stamp(pes, 3, stamps->first);
    if (stamps) put_stamp(pes, 1, stamps->second);
    pes.insert(pes.end(), bytes.begin(), bytes.end());
    put_packets(out, pid, counters[2], pes,
                stamps && pcr_lead ? std::optional(stamps->second - *pcr_lead) : std::nullopt);
  }
  return out;
}

Buffer rtp_packet(unsigned payload_type, uint16_t sequence, uint32_t ticks, bool marker, ByteView payload) {
  Buffer out;
  put(out, 0x8000 | (marker ? 0x80 : 0) | payload_type, 2);
  put(out, sequence, 2);
  put(out, ticks, 4);
  put(out, 7, 4);
  out.insert(out.end(), payload.begin(), payload.end());
  return out;
}

void Collector::add(const Piece& piece) {
  if (piece.track != 0) return;
  const auto codec = static_cast<Codec>(piece.format);
  if (framer_ && framer_->codec() != codec) end_of_stream();
  if (!framer_) framer_.emplace(codec, trust_habit_);
  framer_->add(piece, pictures);
}

void Collector::end_of_stream() {
  if (framer_) framer_->finish(pictures);
  framer_.reset();
}

}  // namespace framealign::media::made
