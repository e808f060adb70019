#include "switcher/receiver/sound_decoder.h"

extern "C" {
#include <libswresample/swresample.h>
}

#include <algorithm>

namespace framealign::switcher {
namespace {

using media::check;
using media::Owned;

// Mixers disagree about what the other counts of channels mean.
int channels_for(int decoded) {
  if (decoded <= 2 || decoded == 8) return decoded;
  return decoded == 3 ? 2 : 6;
}

// AAC that lists its channels is decoded with only their count, and the resampler must know where each belongs.
void name_channels(AVChannelLayout& layout) {
  constexpr int kNamedChannels = 18;
  const int count = layout.nb_channels;
  if (layout.order == AV_CHANNEL_ORDER_UNSPEC) av_channel_layout_default(&layout, count);
  if (layout.order == AV_CHANNEL_ORDER_UNSPEC && count <= kNamedChannels)
    av_channel_layout_from_mask(&layout, (uint64_t{1} << count) - 1);
}

}  // namespace

void SoundDecoder::FreeResampler::operator()(SwrContext* resampler) const { swr_free(&resampler); }

Result<> SoundDecoder::open(const Entry& frame) {
  auto format = media::TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
  if (!format) return failure("its sound is damaged");
  if (format_ && format->continues(*format_)) return {};
  const Owned<AVCodecParameters> parameters(avcodec_parameters_alloc());
  format->describe(*parameters);
  const AVCodec* kind = avcodec_find_decoder(parameters->codec_id);
  Owned<AVCodecContext> context(avcodec_alloc_context3(kind));
  invariant(context && avcodec_parameters_to_context(context.get(), parameters.get()) >= 0);
  // A frame's capture time is that of its first sample, so none may be left out as a lead-in.
  context->flags2 |= AV_CODEC_FLAG2_SKIP_MANUAL;
  return check(avcodec_open2(context.get(), kind, nullptr), "open a decoder for its sound").map([&] {
    context_ = std::move(context);
    format_ = std::move(format);
    resampler_.reset();
  });
}

Result<> SoundDecoder::resample(const AVFrame& decoded, double stretch, Sound& sound) {
  constexpr int kStretchedOver = 10 * kSampleRate;
  const Owned<AVFrame> result(av_frame_alloc());
  result->format = AV_SAMPLE_FMT_FLT;
  result->sample_rate = kSampleRate;
  sound.channels = channels_for(decoded.ch_layout.nb_channels);
  av_channel_layout_default(&result->ch_layout, sound.channels);
  // Room for whatever stretching adds, which would otherwise gather inside the resampler.
  result->nb_samples = static_cast<int>(2 * av_rescale(decoded.nb_samples, kSampleRate, decoded.sample_rate)) + 1;
  int outcome = av_frame_get_buffer(result.get(), 0);
  if (outcome >= 0 && !resampler_) {
    resampler_.reset(swr_alloc());
    outcome = swr_config_frame(resampler_.get(), result.get(), &decoded);
  }
  if (outcome >= 0)
    outcome = swr_set_compensation(resampler_.get(), static_cast<int>(stretch * kStretchedOver), kStretchedOver);
  if (outcome >= 0) outcome = swr_convert_frame(resampler_.get(), result.get(), &decoded);
  if (outcome < 0) {
    resampler_.reset();  // its channels may have changed
    return check(outcome, "resample its sound");
  }
  const std::span samples(reinterpret_cast<const float*>(result->data[0]),
                          static_cast<size_t>(result->nb_samples) * static_cast<size_t>(sound.channels));
  sound.samples.insert(sound.samples.end(), samples.begin(), samples.end());
  return {};
}

Result<Sound> SoundDecoder::decode(const Entry& frame, SwitcherTime wanted) {
  if (pacer_.starts_afresh(wanted)) format_.reset();  // or the decoder would overlap this frame with the last
  Result<> outcome = open(frame).and_then([&] {
    return check(avcodec_send_packet(context_.get(), media::packet_of(frame.payload.view()).get()), "decode its sound");
  });
  const SoundPacer::Plan plan = pacer_.plan(wanted);
  Sound sound;
  const Owned<AVFrame> decoded(av_frame_alloc());
  while (context_ && avcodec_receive_frame(context_.get(), decoded.get()) == 0) {
    name_channels(decoded->ch_layout);
    if (outcome) outcome = resample(*decoded, plan.stretch, sound);
  }
  if (!outcome) return tl::unexpected(outcome.error());

  sound.skip(plan.skip);
  sound.samples.insert(sound.samples.begin(), static_cast<size_t>(plan.silence.count() * sound.channels), 0.0F);
  sound.time = pacer_.give(sound.length());
  return sound;
}

}  // namespace framealign::switcher
