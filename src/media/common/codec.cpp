#include "media/common/codec.h"

#include <algorithm>
#include <array>

#include "media/common/libav.h"

namespace framealign::media {
namespace {

constexpr std::array kStartCode{std::byte{0}, std::byte{0}, std::byte{1}};
constexpr std::array<uint32_t, 13> kSampleRates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                                22050, 16000, 12000, 11025, 8000,  7350};

enum class Unit : uint8_t { other, parameter_set, recovery_point, key_slice, slice };

unsigned byte_at(ByteView bytes, size_t index) { return index < bytes.size() ? unsigned(bytes[index]) : 0; }

Unit classify(Codec codec, ByteView unit) {
  if (codec == Codec::hevc) {
    const unsigned type = byte_at(unit, 0) >> 1 & 0x3f;
    if (type < 32) return type >= 16 && type <= 21 ? Unit::key_slice : Unit::slice;
    return type <= 34 ? Unit::parameter_set : Unit::other;
  }
  const unsigned type = byte_at(unit, 0) & 0x1f;
  if (type >= 1 && type <= 5) return type == 5 ? Unit::key_slice : Unit::slice;
  if (type == 6 && byte_at(unit, 1) == 6) return Unit::recovery_point;
  return type == 7 || type == 8 ? Unit::parameter_set : Unit::other;
}

// From the next start code on; empty if there is none.
ByteView from_start_code(ByteView bytes) { return {std::ranges::search(bytes, kStartCode).begin(), bytes.end()}; }

AVCodecID id_of(Codec codec) {
  if (codec == Codec::aac) return AV_CODEC_ID_AAC;
  return codec == Codec::hevc ? AV_CODEC_ID_HEVC : AV_CODEC_ID_H264;
}

void read_picture_size(TrackFormat& format, ByteView keyframe) {
  const Owned<AVCodecParserContext> parser(av_parser_init(id_of(format.codec)));
  const Owned<AVCodecContext> context(avcodec_alloc_context3(avcodec_find_decoder(id_of(format.codec))));
  if (!parser || !context) return;
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  const Owned<AVPacket> packet = packet_of(keyframe);
  uint8_t* parsed = nullptr;
  int parsed_size = 0;
  av_parser_parse2(parser.get(), context.get(), &parsed, &parsed_size, packet->data, packet->size, 0, 0, 0);
  format.width = parser->width;
  format.height = parser->height;
}

}  // namespace

std::optional<Codec> codec_of(uint32_t format) {
  for (const Codec codec : {Codec::h264, Codec::hevc, Codec::aac}) {
    if (format == static_cast<uint32_t>(codec)) return codec;
  }
  return std::nullopt;
}

PictureHead read_picture_head(Codec codec, ByteView frame) {
  PictureHead head;
  for (ByteView rest = from_start_code(frame); !rest.empty();) {
    const ByteView body = rest.subspan(kStartCode.size());
    const Unit unit = classify(codec, body);
    head.key = head.key || unit == Unit::key_slice || unit == Unit::recovery_point;
    if (unit == Unit::key_slice || unit == Unit::slice) break;
    const ByteView next = from_start_code(body);
    if (unit == Unit::parameter_set) {
      ByteView set = rest.first(rest.size() - next.size());
      while (set.back() == std::byte{0}) set = set.first(set.size() - 1);
      head.parameter_sets.push_back(std::byte{0});
      head.parameter_sets.insert(head.parameter_sets.end(), set.begin(), set.end());
    }
    rest = next;
  }
  return head;
}

std::optional<Codec> codec_by_delimiter(ByteView frame) {
  constexpr unsigned kH264Delimiter = 0x09;
  constexpr unsigned kHevcDelimiter = 0x46;
  const unsigned first = byte_at(from_start_code(frame), kStartCode.size());
  if (first == kH264Delimiter) return Codec::h264;
  if (first == kHevcDelimiter) return Codec::hevc;
  return std::nullopt;
}

int reorder_depth(Codec codec, ByteView keyframe) {
  const AVCodec* decoder = avcodec_find_decoder(id_of(codec));
  const Owned<AVCodecContext> context(avcodec_alloc_context3(decoder));
  if (!context || avcodec_open2(context.get(), decoder, nullptr) < 0) return 0;
  avcodec_send_packet(context.get(), packet_of(keyframe).get());
  return context->has_b_frames;
}

std::optional<AdtsFrame> first_adts_frame(ByteView bytes) {
  const auto at = [&](size_t index) { return byte_at(bytes, index); };
  const size_t header_size = (at(1) & 1) != 0 ? 7 : 9;
  const size_t size = (at(3) & 3) << 11 | at(4) << 3 | at(5) >> 5;
  const unsigned rate_index = at(2) >> 2 & 0xf;
  const bool synced = at(0) == 0xff && (at(1) & 0xf6) == 0xf0;
  if (!synced || size <= header_size || size > bytes.size() || rate_index >= kSampleRates.size()) return std::nullopt;
  const unsigned object_type = (at(2) >> 6) + 1;
  const unsigned channels = (at(2) & 1) << 2 | at(3) >> 6;
  return AdtsFrame{.whole = bytes.first(size),
                   .raw = bytes.first(size).subspan(header_size),
                   .sample_rate = kSampleRates[rate_index],
                   .config = static_cast<uint16_t>(object_type << 11 | rate_index << 7 | channels << 3)};
}

std::optional<TrackFormat> TrackFormat::of(uint32_t format, FrameRate rate, ByteView keyframe) {
  const std::optional<Codec> codec = codec_of(format);
  if (!codec) return std::nullopt;
  TrackFormat track{.codec = *codec, .rate = rate};
  if (*codec == Codec::aac) {
    const std::optional<AdtsFrame> frame = first_adts_frame(keyframe);
    if (!frame) return std::nullopt;
    track.rate = frame->rate();
    track.setup = {std::byte(frame->config >> 8), std::byte(frame->config & 0xff)};
    return track;
  }
  track.setup = read_picture_head(*codec, keyframe).parameter_sets;
  read_picture_size(track, keyframe);
  if (track.setup.empty() || track.width <= 0 || track.height <= 0) return std::nullopt;
  return track;
}

void TrackFormat::describe(AVCodecParameters& parameters) const {
  parameters.codec_id = id_of(codec);
  parameters.codec_type = codec == Codec::aac ? AVMEDIA_TYPE_AUDIO : AVMEDIA_TYPE_VIDEO;
  parameters.width = width;
  parameters.height = height;
  set_extradata(parameters, setup);
  if (codec != Codec::aac) return;
  constexpr int kSevenPointOne = 7;  // the one configuration that does not equal its count of channels
  const int configuration = static_cast<int>(byte_at(setup, 1) >> 3 & 0xf);
  av_channel_layout_default(&parameters.ch_layout, configuration == kSevenPointOne ? 8 : std::max(configuration, 1));
  parameters.sample_rate = static_cast<int>(rate.frames);
  parameters.frame_size = AdtsFrame::kSamples;
}

}  // namespace framealign::media
