#include "media/common/codec.h"

#include <array>
#include <utility>

#include "media/common/sound_syntax.h"
#include "media/common/video_syntax.h"

namespace framealign::media {
namespace {

constexpr std::array<std::pair<Codec, AVCodecID>, 7> kCodecs{{{Codec::h264, AV_CODEC_ID_H264},
                                                              {Codec::hevc, AV_CODEC_ID_HEVC},
                                                              {Codec::aac, AV_CODEC_ID_AAC},
                                                              {Codec::mpeg_audio, AV_CODEC_ID_MP2},
                                                              {Codec::mpeg_audio, AV_CODEC_ID_MP3},
                                                              {Codec::ac3, AV_CODEC_ID_AC3},
                                                              {Codec::opus, AV_CODEC_ID_OPUS}}};

}  // namespace

uint32_t opus_format(int channels) {
  return static_cast<uint32_t>(Codec::opus) + (static_cast<uint32_t>(channels) << 24);
}

std::optional<Codec> codec_of(uint32_t format) {
  if (opus_channels_of(format) > 0) return Codec::opus;
  for (const auto& [codec, id] : kCodecs) {
    if (format == static_cast<uint32_t>(codec) && codec != Codec::opus) return codec;
  }
  return std::nullopt;
}

std::optional<Codec> codec_of(AVCodecID id) {
  for (const auto& [codec, its_id] : kCodecs) {
    if (its_id == id) return codec;
  }
  return std::nullopt;
}

bool is_sound(uint32_t format) { return !is_video(codec_of(format).value_or(Codec::h264)); }

AVCodecID id_of(Codec codec) {
  for (const auto& [its_codec, id] : kCodecs) {
    if (its_codec == codec) return id;
  }
  return AV_CODEC_ID_NONE;
}

std::optional<TrackFormat> TrackFormat::of(uint32_t format, FrameRate rate, ByteView keyframe) {
  const std::optional<Codec> codec = codec_of(format);
  if (!codec) return std::nullopt;
  if (!is_video(*codec)) {
    const std::optional<SoundHead> head = read_sound_head(format, keyframe);
    if (!head || head->size > keyframe.size()) return std::nullopt;
    return TrackFormat{.codec = *codec, .rate = head->rate, .setup = sound_setup(format, keyframe)};
  }
  TrackFormat track{.codec = *codec, .rate = rate};
  for (const ByteView set : read_picture_head(*codec, keyframe).parameter_sets) append_unit(track.setup, set);
  const PictureFacts facts = PictureParser(*codec).read(keyframe);
  track.width = facts.width;
  track.height = facts.height;
  if (track.setup.empty() || track.width <= 0 || track.height <= 0) return std::nullopt;
  return track;
}

void TrackFormat::describe(AVCodecParameters& parameters) const {
  parameters.codec_id = id_of(codec);
  parameters.codec_type = is_video(codec) ? AVMEDIA_TYPE_VIDEO : AVMEDIA_TYPE_AUDIO;
  parameters.width = width;
  parameters.height = height;
  if (is_video(codec)) return set_extradata(parameters, setup);
  parameters.sample_rate = static_cast<int>(rate.frames);
  parameters.frame_size = static_cast<int>(rate.seconds);
  describe_sound(codec, setup, parameters);
}

bool TrackFormat::continues(const TrackFormat& earlier) const {
  if (codec != earlier.codec) return false;
  if (is_video(codec)) return rate == earlier.rate && width == earlier.width && height == earlier.height;
  return rate.frames == earlier.rate.frames && setup == earlier.setup;
}

}  // namespace framealign::media
