#include "media/transport/flv_reader.h"

#include <algorithm>
#include <array>
#include <utility>

#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

constexpr unsigned kSoundTag = 8;
constexpr unsigned kPictureTag = 9;
constexpr size_t kTrailerBytes = 4;
constexpr unsigned kCommandFrame = 5;
constexpr unsigned kEnhancedSound = 9;
constexpr size_t kEnhancedHeaderBytes = 5;
constexpr size_t kLeadBytes = 3;
// Kinds of packet.
constexpr unsigned kSetup = 0;
constexpr unsigned kFrame = 1;
constexpr unsigned kPictureWithNoLead = 3;
constexpr unsigned kSeveralSounds = 5;
constexpr unsigned kSeveralPictures = 6;

constexpr std::array<AVCodecID, 16> kPictureCodecs{
    AV_CODEC_ID_NONE, AV_CODEC_ID_MJPEG,    AV_CODEC_ID_FLV1, AV_CODEC_ID_FLASHSV, AV_CODEC_ID_VP6F,
    AV_CODEC_ID_VP6A, AV_CODEC_ID_FLASHSV2, AV_CODEC_ID_H264, AV_CODEC_ID_H263,    AV_CODEC_ID_MPEG4,
    AV_CODEC_ID_NONE, AV_CODEC_ID_NONE,     AV_CODEC_ID_HEVC};  // the last is no standard's, but hardware sends it
constexpr std::array<AVCodecID, 16> kSoundCodecs{
    AV_CODEC_ID_PCM_S16LE,  AV_CODEC_ID_ADPCM_SWF,  AV_CODEC_ID_MP3,      AV_CODEC_ID_PCM_S16LE, AV_CODEC_ID_NELLYMOSER,
    AV_CODEC_ID_NELLYMOSER, AV_CODEC_ID_NELLYMOSER, AV_CODEC_ID_PCM_ALAW, AV_CODEC_ID_PCM_MULAW, AV_CODEC_ID_NONE,
    AV_CODEC_ID_AAC,        AV_CODEC_ID_SPEEX,      AV_CODEC_ID_NONE,     AV_CODEC_ID_NONE,      AV_CODEC_ID_MP3};
constexpr std::array<std::pair<std::string_view, AVCodecID>, 10> kEnhancedCodecs{{{"avc1", AV_CODEC_ID_H264},
                                                                                  {"hvc1", AV_CODEC_ID_HEVC},
                                                                                  {"av01", AV_CODEC_ID_AV1},
                                                                                  {"vp09", AV_CODEC_ID_VP9},
                                                                                  {"mp4a", AV_CODEC_ID_AAC},
                                                                                  {".mp3", AV_CODEC_ID_MP3},
                                                                                  {"Opus", AV_CODEC_ID_OPUS},
                                                                                  {"ac-3", AV_CODEC_ID_AC3},
                                                                                  {"ec-3", AV_CODEC_ID_EAC3},
                                                                                  {"fLaC", AV_CODEC_ID_FLAC}}};

ByteView after(size_t size, ByteView bytes) { return bytes.subspan(std::min(size, bytes.size())); }

AVCodecID enhanced_codec(ByteView body, AVMediaType type) {
  for (const auto& [name, codec] : kEnhancedCodecs) {
    if (text_of(after(1, body)).starts_with(name) && avcodec_get_type(codec) == type) return codec;
  }
  return AV_CODEC_ID_NONE;
}

Duration lead_at(ByteView bytes) { return (static_cast<int32_t>(BitReader(bytes).bits(24) << 8) / 256) * 1ms; }

}  // namespace

size_t FlvReader::size_of_tag(ByteView header) {
  return kTagHeaderBytes + BitReader(header).skip(8).bits(24) + kTrailerBytes;
}

void FlvReader::add(ByteView tag, MachineTime arrival) {
  const unsigned kind = byte_at(tag, 0);
  if ((kind != kSoundTag && kind != kPictureTag) || tag.size() != size_of_tag(tag)) return;
  const ByteView body = after(kTagHeaderBytes, tag.first(tag.size() - kTrailerBytes));
  if (body.empty()) return;
  const bool is_picture = kind == kPictureTag;
  const std::optional<Content> content = is_picture ? read_picture(body) : read_sound(body);
  if (!content) return;

  Track& track = is_picture ? picture_ : sound_;
  invariant(track.parameters != nullptr);
  track.parameters->codec_type = is_picture ? AVMEDIA_TYPE_VIDEO : AVMEDIA_TYPE_AUDIO;
  if (std::exchange(track.parameters->codec_id, content->codec) != content->codec) track.new_setup.clear();
  if (content->is_setup) return track.new_setup.assign(content->bytes.begin(), content->bytes.end());
  if (content->bytes.empty()) return;
  const TimelineTime dts = counter_.unwrap(BitReader(tag).skip(32).bits(24) | byte_at(tag, 7) << 24);
  const Piece piece{.track = is_picture ? 0U : 1U,
                    .bytes = content->bytes,
                    .timing = Timing{.pts = dts + content->decode_lead,
                                     .decode_lead = content->decode_lead,
                                     .stamp = {.fault = kNoCaptureTimes}},
                    .arrival = {arrival},
                    .end = Piece::End::of_frame,
                    .with_pictures = can_carry_picture(*picture_.parameters)};
  track.reader.pass(*track.parameters, std::exchange(track.new_setup, {}), piece, sink_);
}

std::optional<FlvReader::Content> FlvReader::read_picture(ByteView body) {
  BitReader header(body);
  const bool is_enhanced = header.bits(1) != 0;
  if (header.bits(3) == kCommandFrame) return std::nullopt;
  const unsigned code = header.bits(4);
  const AVCodecID codec = is_enhanced ? enhanced_codec(body, AVMEDIA_TYPE_VIDEO) : kPictureCodecs[code];
  if (!is_enhanced && !codec_of(codec)) return Content{.codec = codec, .bytes = body};
  const unsigned kind = is_enhanced ? code : byte_at(body, 1);
  const ByteView rest = after(is_enhanced ? kEnhancedHeaderBytes : 2, body);
  if (kind == kSetup)
    return Content{.codec = codec, .is_setup = true, .bytes = after(is_enhanced ? 0 : kLeadBytes, rest)};
  if (kind == kFrame) return Content{.codec = codec, .decode_lead = lead_at(rest), .bytes = after(kLeadBytes, rest)};
  if (is_enhanced && kind == kPictureWithNoLead) return Content{.codec = codec, .bytes = rest};
  if (kind == kSeveralPictures) sink_.remark("RTMP's further tracks of picture are left out");
  return std::nullopt;
}

std::optional<FlvReader::Content> FlvReader::read_sound(ByteView body) {
  const unsigned format = byte_at(body, 0) >> 4;
  const bool is_enhanced = format == kEnhancedSound;
  const AVCodecID codec = is_enhanced ? enhanced_codec(body, AVMEDIA_TYPE_AUDIO) : kSoundCodecs[format];
  if (!is_enhanced && codec != AV_CODEC_ID_AAC) return Content{.codec = codec, .bytes = after(1, body)};
  const unsigned kind = is_enhanced ? byte_at(body, 0) & 0xf : byte_at(body, 1);
  if (kind == kSeveralSounds) sink_.remark("RTMP's further tracks of sound are left out");
  if (kind != kSetup && kind != kFrame) return std::nullopt;
  return Content{
      .codec = codec, .is_setup = kind == kSetup, .bytes = after(is_enhanced ? kEnhancedHeaderBytes : 2, body)};
}

}  // namespace framealign::media
