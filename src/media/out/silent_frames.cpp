#include "media/out/silent_frames.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "media/common/bit_reader.h"
#include "media/common/sound_syntax.h"

namespace framealign::media {
namespace {

using Buffer = std::vector<std::byte>;

class BitWriter {
 public:
  BitWriter& put(uint32_t value, int count) {
    for (; count > 0; --count, ++bits_) {
      if (bits_ % 8 == 0) bytes.emplace_back();
      bytes.back() |= static_cast<std::byte>((value >> (count - 1) & 1) << (7 - bits_ % 8));
    }
    return *this;
  }

  Buffer bytes;

 private:
  size_t bits_ = 0;
};

struct AacElement {
  enum Kind : uint8_t { single = 0, pair = 1, low = 3, end = 7 } kind = single;
  uint32_t tag = 0;
};

std::vector<AacElement> elements_in(ByteView channel_list) {
  BitReader reader(channel_list);
  uint32_t full = reader.skip(13).bits(4);  // in front, and then at the sides and the back
  full += reader.bits(4);
  full += reader.bits(4);
  const uint32_t low = reader.bits(2);
  reader.skip(7);
  for (const size_t mixdown_bits : {4, 4, 3}) reader.skip(reader.bits(1) * mixdown_bits);
  std::vector<AacElement> elements;
  for (uint32_t each = 0; each < full + low; ++each) {
    const auto kind = each < full ? static_cast<AacElement::Kind>(reader.bits(1)) : AacElement::low;
    elements.push_back({kind, reader.bits(4)});
  }
  return elements;
}

std::vector<AacElement> elements_of(uint32_t configuration) {
  constexpr std::array<std::string_view, 8> kKinds{"", "0", "1", "01", "010", "011", "0113", "01113"};
  std::vector<AacElement> elements;
  for (const char digit : kKinds[configuration]) {
    const auto kind = static_cast<AacElement::Kind>(digit - '0');
    elements.push_back({kind, static_cast<uint32_t>(std::ranges::count(elements, kind, &AacElement::kind))});
  }
  return elements;
}

// Each channel has a gain, and no bands.
Buffer silent_aac(const TrackFormat& format, ByteView frame) {
  constexpr uint32_t kUsualGain = 160;
  constexpr uint32_t kBlockSamples = 1024;
  const ByteView list = needs_channel_list(frame) ? channel_list_of(frame) : ByteView();
  BitWriter block;
  for (const auto [kind, tag] : list.empty() ? elements_of(BitReader(frame).skip(23).bits(3)) : elements_in(list)) {
    block.put(kind, 3).put(tag, 4);
    if (kind == AacElement::pair) block.put(0, 1).put(kUsualGain, 8).put(0, 14);
    block.put(kUsualGain, 8).put(0, 14);
  }
  block.put(AacElement::end, 3);
  Buffer sample(list.begin(), list.end());
  for (uint32_t samples = 0; samples < format.rate.seconds; samples += kBlockSamples)
    sample.insert(sample.end(), block.bytes.begin(), block.bytes.end());
  return with_adts_header_of(frame, sample);
}

// Zeros give no band any bits. The header says that there is no checksum.
Buffer silent_mpeg_audio(ByteView frame) {
  Buffer silence(frame.begin(), frame.begin() + 4);
  silence[1] |= std::byte{1};
  silence.resize(read_sound_head(static_cast<uint32_t>(Codec::mpeg_audio), silence).value_or(SoundHead{}).size);
  return silence;
}

// RFC 6716: each stream has so many equal frames, of the longest kind that fits. All but the last state their size.
Buffer silent_opus(const TrackFormat& format) {
  constexpr uint32_t kShortestFrame = 120;
  constexpr uint32_t kFullBand = 28;
  constexpr size_t kStreamsAt = 19;  // and then how many of them are pairs
  uint32_t doublings = 3;
  while (doublings > 0 && format.rate.seconds % (kShortestFrame << doublings) != 0) --doublings;
  const uint32_t frames = format.rate.seconds / (kShortestFrame << doublings);
  const int channels = opus_channels_in(format.setup);
  const unsigned streams = channels > 2 ? byte_at(format.setup, kStreamsAt) : 1;
  const unsigned pairs = channels > 2 ? byte_at(format.setup, kStreamsAt + 1) : static_cast<unsigned>(channels - 1);
  BitWriter packet;
  for (unsigned stream = 0; stream < streams; ++stream) {
    packet.put(kFullBand + doublings, 5).put(stream < pairs ? 1 : 0, 1).put(frames == 1 ? 0 : 3, 2);
    if (frames != 1) packet.put(frames, 8);
    if (stream + 1 < streams) packet.put(2, 8);
    for (uint32_t frame = 0; frame < frames; ++frame) packet.put(0xfffe, 16);
  }
  return std::move(packet.bytes);
}

Buffer silent_ac3(const TrackFormat& format) {
  const Owned<AVCodecParameters> parameters(avcodec_parameters_alloc());
  const AVCodec* codec = avcodec_find_encoder(AV_CODEC_ID_AC3);
  const Owned<AVCodecContext> encoder(codec != nullptr ? avcodec_alloc_context3(codec) : nullptr);
  const Owned<AVFrame> frame(av_frame_alloc());
  const Owned<AVPacket> packet(av_packet_alloc());
  invariant(parameters && frame && packet);
  if (!encoder) return {};
  format.describe(*parameters);
  encoder->sample_rate = parameters->sample_rate;
  encoder->sample_fmt = codec->sample_fmts[0];
  av_channel_layout_default(&encoder->ch_layout, parameters->ch_layout.nb_channels);
  if (avcodec_open2(encoder.get(), codec, nullptr) < 0) return {};
  frame->format = encoder->sample_fmt;
  frame->nb_samples = encoder->frame_size;
  frame->ch_layout = encoder->ch_layout;
  if (av_frame_get_buffer(frame.get(), 0) < 0) return {};
  av_samples_set_silence(frame->extended_data, 0, frame->nb_samples, frame->ch_layout.nb_channels, encoder->sample_fmt);
  if (avcodec_send_frame(encoder.get(), frame.get()) < 0 || avcodec_receive_packet(encoder.get(), packet.get()) < 0)
    return {};
  return {view_of(*packet).begin(), view_of(*packet).end()};
}

}  // namespace

std::vector<std::byte> silent_frame(const TrackFormat& format, ByteView frame) {
  if (format.codec == Codec::aac) return silent_aac(format, frame);
  if (format.codec == Codec::mpeg_audio) return silent_mpeg_audio(frame);
  return format.codec == Codec::opus ? silent_opus(format) : silent_ac3(format);
}

}  // namespace framealign::media
