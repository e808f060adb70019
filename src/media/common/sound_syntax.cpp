#include "media/common/sound_syntax.h"

extern "C" {
#include <libavcodec/ac3_parser.h>
}

#include <algorithm>
#include <array>

#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

constexpr size_t kAdtsHeaderBytes = 7;
constexpr size_t kMaxAdtsBytes = (1 << 13) - 1;
constexpr uint32_t kOpusRate = 48000;
constexpr int kMaxOpusChannels = 8;
constexpr size_t kOpusChannelsAt = 9;
constexpr size_t kOpusMappingAt = 18;

std::vector<std::byte> bytes_from(std::initializer_list<unsigned> values) {
  std::vector<std::byte> bytes;
  for (const unsigned value : values) bytes.push_back(static_cast<std::byte>(value));
  return bytes;
}

size_t adts_header_size(ByteView frame) {
  return std::min(frame.size(), kAdtsHeaderBytes + (~byte_at(frame, 1) & 1) * size_t{2});
}

std::optional<SoundHead> read_adts(ByteView bytes) {
  constexpr std::array<uint32_t, 13> kRates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                            22050, 16000, 12000, 11025, 8000,  7350};
  BitReader header(bytes);
  if ((header.bits(16) & 0xfff6) != 0xfff0) return std::nullopt;
  const uint32_t rate = header.skip(2).bits(4);
  const size_t size = header.skip(8).bits(13);
  const uint32_t blocks = header.skip(11).bits(2) + 1;
  if (rate >= kRates.size() || size <= adts_header_size(bytes)) return std::nullopt;
  return SoundHead{size, {kRates[rate], 1024 * blocks}};
}

unsigned mpeg_layer(ByteView frame) { return 4 - (byte_at(frame, 1) >> 1 & 3); }

std::optional<SoundHead> read_mpeg_audio(ByteView bytes) {
  constexpr std::array<uint32_t, 3> kRates{44100, 48000, 32000};
  using Kilobits = std::array<uint32_t, 16>;
  constexpr Kilobits kLayer2{0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384};
  constexpr Kilobits kLayer3{0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320};
  constexpr Kilobits kLowRates{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160};
  BitReader header(bytes);
  const unsigned layer = mpeg_layer(bytes);
  if (header.bits(11) != 0x7ff || (layer != 2 && layer != 3)) return std::nullopt;
  const uint32_t version = header.bits(2);
  const bool low = version != 3;
  const Kilobits& full_rates = layer == 2 ? kLayer2 : kLayer3;
  const uint32_t kilobits = (low ? kLowRates : full_rates)[header.skip(3).bits(4)];
  const uint32_t rate_index = header.bits(2);
  if (version == 1 || kilobits == 0 || rate_index >= kRates.size()) return std::nullopt;
  const uint32_t rate = kRates[rate_index] >> (version == 0 ? 2 : 3 - version);
  const uint32_t samples = low && layer == 3 ? 576 : 1152;
  return SoundHead{samples * kilobits * 125 / rate + header.bits(1), {rate, samples}};
}

std::optional<SoundHead> read_ac3(ByteView bytes) {
  constexpr std::array<uint32_t, 4> kRates{48000, 44100, 32000};
  constexpr uint8_t kLastPlainVersion = 8;
  std::array<uint8_t, kLongestSoundHeader + AV_INPUT_BUFFER_PADDING_SIZE> header{};
  for (size_t at = 0; at < kLongestSoundHeader; ++at) header[at] = static_cast<uint8_t>(byte_at(bytes, at));
  uint8_t version = 0;
  uint16_t size = 0;
  if (av_ac3_parse_header(header.data(), kLongestSoundHeader, &version, &size) < 0 || version > kLastPlainVersion) {
    return std::nullopt;
  }
  return SoundHead{size, {kRates[header[4] >> 6], 1536}};
}

unsigned ac3_channels(ByteView frame) {
  constexpr std::array<unsigned, 8> kByMode{2, 1, 2, 3, 3, 4, 4, 5};
  BitReader header(frame);
  const uint32_t mode = header.skip(48).bits(3);
  for (const bool has_level : {(mode & 1) != 0 && mode != 1, (mode & 4) != 0, mode == 2})
    header.skip(has_level ? 2 : 0);
  return kByMode[mode] + header.bits(1);
}

std::optional<SoundHead> read_opus(ByteView packet) {
  constexpr std::array<uint32_t, 4> kSpeech{480, 960, 1920, 2880};
  const unsigned mode = byte_at(packet, 0) >> 3;
  const unsigned count_code = byte_at(packet, 0) & 3;
  const uint32_t frames = count_code == 3 ? byte_at(packet, 1) & 0x3f : std::min(count_code, 1U) + 1;
  const uint32_t samples = mode >= 16 ? 120U << mode % 4 : kSpeech[mode % (mode < 12 ? 4 : 2)];
  if (packet.empty() || frames == 0) return std::nullopt;
  return SoundHead{packet.size(), {kOpusRate, frames * samples}};
}

// RFC 7845. Beyond stereo: how many streams, how many of them pairs, and which of their channels is which speaker.
std::vector<std::byte> opus_head(int channels) {
  const std::array<std::vector<std::byte>, kMaxOpusChannels - 2> surround{bytes_from({2, 1, 0, 2, 1}),
                                                                          bytes_from({2, 2, 0, 1, 2, 3}),
                                                                          bytes_from({3, 2, 0, 4, 1, 2, 3}),
                                                                          bytes_from({4, 2, 0, 4, 1, 2, 3, 5}),
                                                                          bytes_from({4, 3, 0, 4, 1, 2, 3, 5, 6}),
                                                                          bytes_from({5, 3, 0, 6, 1, 2, 3, 4, 5, 7})};
  std::vector<std::byte> head =
      bytes_from({'O', 'p', 'u', 's', 'H', 'e', 'a', 'd', 1, static_cast<unsigned>(channels), 0, 0, kOpusRate & 0xff,
                  kOpusRate >> 8, 0, 0, 0, 0, channels > 2 ? 1U : 0U});
  if (channels > 2) std::ranges::copy(surround[channels - 3], std::back_inserter(head));
  return head;
}

struct Unwrapped {
  std::vector<std::byte> config;
  size_t sample_size = 0;  // without the header or any list of channels
};

Unwrapped unwrap_adts(ByteView frame) {
  AVCodecParameters parameters{.codec_type = AVMEDIA_TYPE_AUDIO, .codec_id = AV_CODEC_ID_AAC};
  const Owned<AVBSFContext> filter = open_filter("aac_adtstoasc", parameters);
  const Owned<AVPacket> packet = filter ? run_filter(*filter, frame) : nullptr;
  if (!packet) return {};
  const ByteView config = side_data_of(*packet, AV_PKT_DATA_NEW_EXTRADATA);
  return {{config.begin(), config.end()}, static_cast<size_t>(packet->size)};
}

int aac_channels(const AVCodecParameters& parameters) {
  const AVCodec* decoder = avcodec_find_decoder(AV_CODEC_ID_AAC);
  const Owned<AVCodecContext> context(avcodec_alloc_context3(decoder));
  const bool opened = context && avcodec_parameters_to_context(context.get(), &parameters) >= 0 &&
                      avcodec_open2(context.get(), decoder, nullptr) >= 0;
  return opened ? context->ch_layout.nb_channels : 0;
}

}  // namespace

Reservoir reservoir_of(uint32_t format, ByteView frame) {
  if (codec_of(format) != Codec::mpeg_audio || mpeg_layer(frame) != 3) return {};
  const bool is_low = (byte_at(frame, 1) & 0x08) == 0;
  const bool is_mono = byte_at(frame, 3) >> 6 == 3;
  const size_t header = (byte_at(frame, 1) & 1) != 0 ? 4 : 6;
  constexpr std::array<size_t, 3> kSideBytes{32, 17, 9};
  const size_t side = kSideBytes[(is_low ? 1 : 0) + (is_mono ? 1 : 0)];
  return {BitReader(frame).skip(8 * header).bits(is_low ? 8 : 9), frame.size() - std::min(frame.size(), header + side)};
}

int opus_channels_of(uint32_t format) {
  for (int channels = 1; channels <= kMaxOpusChannels; ++channels) {
    if (format == opus_format(channels)) return channels;
  }
  return 0;
}

int opus_channels_in(ByteView setup) { return static_cast<int>(byte_at(setup, kOpusChannelsAt)); }

std::optional<uint32_t> opus_format_of(const AVCodecParameters& parameters) {
  const ByteView head = extradata_of(parameters);
  const int channels = head.empty() ? parameters.ch_layout.nb_channels : opus_channels_in(head);
  if (channels < 1 || channels > kMaxOpusChannels) return std::nullopt;
  if (channels <= 2) return byte_at(head, kOpusMappingAt) == 0 ? std::optional(opus_format(channels)) : std::nullopt;
  const std::vector<std::byte> usual = opus_head(channels);
  for (size_t at = kOpusMappingAt; at < usual.size(); ++at) {
    if (byte_at(head, at) != byte_at(usual, at)) return std::nullopt;
  }
  return opus_format(channels);
}

std::optional<SoundHead> read_sound_head(uint32_t format, ByteView bytes) {
  const std::optional<Codec> codec = codec_of(format);
  if (codec == Codec::aac) return read_adts(bytes);
  if (codec == Codec::mpeg_audio) return read_mpeg_audio(bytes);
  if (codec == Codec::ac3) return read_ac3(bytes);
  return codec == Codec::opus ? read_opus(bytes) : std::nullopt;
}

bool is_one_adts_frame(ByteView bytes) {
  const std::optional<SoundHead> head = read_adts(bytes);
  return head && head->size == bytes.size();
}

std::vector<std::byte> sound_setup(uint32_t format, ByteView frame) {
  const std::optional<Codec> codec = codec_of(format);
  if (codec == Codec::aac) return unwrap_adts(frame).config;
  if (codec == Codec::mpeg_audio) return bytes_from({mpeg_layer(frame), byte_at(frame, 3) >> 6 == 3 ? 1U : 2U});
  if (codec == Codec::ac3) return bytes_from({0, ac3_channels(frame)});
  return opus_head(opus_channels_of(format));
}

void describe_sound(Codec codec, ByteView setup, AVCodecParameters& parameters) {
  auto channels = codec == Codec::opus ? opus_channels_in(setup) : static_cast<int>(byte_at(setup, 1));
  if (codec == Codec::aac || codec == Codec::opus) set_extradata(parameters, setup);
  if (codec == Codec::aac) channels = aac_channels(parameters);
  if (codec == Codec::mpeg_audio && byte_at(setup, 0) == 3) parameters.codec_id = AV_CODEC_ID_MP3;
  av_channel_layout_default(&parameters.ch_layout, std::max(channels, 1));
  // Only Opus's muxer needs the speakers. The rest state their own, which a guess here might contradict.
  if (codec != Codec::opus) parameters.ch_layout = {AV_CHANNEL_ORDER_UNSPEC, std::max(channels, 1)};
}

ByteView sample_for_movie(Codec codec, ByteView frame) {
  return codec == Codec::aac ? frame.subspan(adts_header_size(frame)) : frame;
}

bool needs_channel_list(ByteView adts_frame) { return BitReader(adts_frame).skip(23).bits(3) == 0; }

ByteView channel_list_of(ByteView adts_frame) {
  const ByteView body = sample_for_movie(Codec::aac, adts_frame);
  const Unwrapped unwrapped = unwrap_adts(adts_frame);
  return body.first(unwrapped.config.empty() ? 0 : body.size() - std::min(unwrapped.sample_size, body.size()));
}

std::vector<std::byte> with_channel_list(ByteView adts_frame, ByteView list) {
  const ByteView body = sample_for_movie(Codec::aac, adts_frame);
  const auto size = static_cast<unsigned>(kAdtsHeaderBytes + list.size() + body.size());
  if (size > kMaxAdtsBytes) return {adts_frame.begin(), adts_frame.end()};
  const auto at = [&](size_t index) { return byte_at(adts_frame, index); };
  std::vector<std::byte> frame = bytes_from({at(0), at(1) | 1, at(2), (at(3) & 0xfc) | size >> 11, size >> 3 & 0xff,
                                             (size & 7) << 5 | (at(5) & 0x1f), at(6)});
  for (const ByteView part : {list, body}) frame.insert(frame.end(), part.begin(), part.end());
  return frame;
}

std::vector<std::byte> with_adts_header_of(ByteView adts_frame, ByteView sample) {
  return with_channel_list(adts_frame.first(adts_header_size(adts_frame)), sample);
}

}  // namespace framealign::media
