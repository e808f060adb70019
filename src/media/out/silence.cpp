#include "media/out/silence.h"

#include "media/common/codec.h"
#include "media/common/sound_syntax.h"

namespace framealign::media {
namespace {

constexpr Duration kMostSilenceAtOnce = 1s;  // time can jump
constexpr int kFramesToSettle = 8;           // an encoder's first frames are late, or name the encoder

Owned<AVCodecContext> open_encoder(const TrackFormat& format) {
  const Owned<AVCodecParameters> parameters(avcodec_parameters_alloc());
  invariant(parameters != nullptr);
  format.describe(*parameters);
  const AVCodec* codec = avcodec_find_encoder(parameters->codec_id);
  Owned<AVCodecContext> encoder(codec != nullptr ? avcodec_alloc_context3(codec) : nullptr);
  if (!encoder) return nullptr;
  encoder->sample_rate = parameters->sample_rate;
  encoder->sample_fmt = codec->sample_fmts[0];
  av_channel_layout_default(&encoder->ch_layout, parameters->ch_layout.nb_channels);
  // Opus has no layout like the usual ones of three and four channels.
  const int channels = encoder->ch_layout.nb_channels;
  if (format.codec == Codec::opus && (channels == 3 || channels == 4))
    av_channel_layout_from_mask(&encoder->ch_layout, channels == 3 ? AV_CH_LAYOUT_SURROUND : AV_CH_LAYOUT_QUAD);
  // Neither option is every encoder's. They make each frame stand alone, and as long as the camera's.
  Dictionary options({{"reservoir", "0"}, {"frame_duration", std::to_string(to_ms(format.rate.period()))}});
  return avcodec_open2(encoder.get(), codec, options.get()) >= 0 ? std::move(encoder) : nullptr;
}

std::vector<std::byte> encode_silence(AVCodecContext& encoder) {
  const Owned<AVFrame> frame(av_frame_alloc());
  const Owned<AVPacket> packet(av_packet_alloc());
  invariant(frame && packet);
  frame->format = encoder.sample_fmt;
  frame->nb_samples = encoder.frame_size;
  frame->ch_layout = encoder.ch_layout;
  if (av_frame_get_buffer(frame.get(), 0) < 0) return {};
  av_samples_set_silence(frame->extended_data, 0, frame->nb_samples, frame->ch_layout.nb_channels, encoder.sample_fmt);
  std::vector<std::byte> last;
  for (int count = 0; count < kFramesToSettle && avcodec_send_frame(&encoder, frame.get()) >= 0; ++count) {
    while (avcodec_receive_packet(&encoder, packet.get()) >= 0)
      last.assign(view_of(*packet).begin(), view_of(*packet).end());
  }
  return last;
}

}  // namespace

Bytes silence_like(const Frame& sound) {
  const auto format_of = [&](ByteView frame) { return TrackFormat::of(sound.header.format, sound.header.rate, frame); };
  const std::optional<TrackFormat> format = format_of(sound.payload.view());
  const Owned<AVCodecContext> encoder = format && !is_video(format->codec) ? open_encoder(*format) : nullptr;
  if (!format || !encoder) return {};
  std::vector<std::byte> silence = encode_silence(*encoder);
  if (format->codec == Codec::aac) silence = with_adts_header_of(sound.payload.view(), silence);
  const std::optional<TrackFormat> made = format_of(silence);
  return made && made->continues(*format) && made->rate == format->rate ? Bytes::adopt(std::move(silence)) : Bytes();
}

void SilenceFiller::note(const Frame& sound) {
  last_ = sound;
  silence_.reset();
  // Opus may change its frames' length within a run.
  if (const auto head = read_sound_head(sound.header.format, sound.payload.view())) last_->header.rate = head->rate;
  sent_until_ = sound.header.capture + last_->header.rate.period();
}

void SilenceFiller::fill(ClusterTime until, const Camera& track, Group& group) {
  if (!last_ || sent_until_ + last_->header.rate.period() > until) return;
  if (!silence_) silence_ = silence_like(*last_);
  if (silence_->empty()) return;
  sent_until_ = std::max(sent_until_, until - kMostSilenceAtOnce);
  for (EntryHeader header = last_->header; sent_until_ + header.rate.period() <= until;) {
    header.capture = header.instant = sent_until_;
    group.to_decode.push_back({&track, header, *silence_});
    resumes_at_ = sent_until_ += header.rate.period();
  }
}

std::optional<Frame> Muter::mute(Frame sound) {
  const std::optional<TrackFormat> format =
      TrackFormat::of(sound.header.format, sound.header.rate, sound.payload.view());
  if (!format) return std::nullopt;
  if (!format_ || !format->continues(*format_) || format->rate != format_->rate) silence_ = silence_like(sound);
  format_ = format;
  sound.payload = silence_;
  return silence_.empty() ? std::nullopt : std::optional(std::move(sound));
}

}  // namespace framealign::media
