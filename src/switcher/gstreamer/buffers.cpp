#include "switcher/gstreamer/buffers.h"

#include <gst/video/video.h>

extern "C" {
#include <gst/audio/audio.h>
#include <libavutil/imgutils.h>
}

#include <array>

namespace framealign::switcher::gstreamer {
namespace {

GstVideoFormat format_of(const AVFrame& picture) {
  switch (picture.format) {
    case AV_PIX_FMT_YUV422P:
    case AV_PIX_FMT_YUVJ422P:
      return GST_VIDEO_FORMAT_Y42B;
    case AV_PIX_FMT_YUV444P:
    case AV_PIX_FMT_YUVJ444P:
      return GST_VIDEO_FORMAT_Y444;
    case AV_PIX_FMT_YUV420P10LE:
      return GST_VIDEO_FORMAT_I420_10LE;
    case AV_PIX_FMT_YUV422P10LE:
      return GST_VIDEO_FORMAT_I422_10LE;
    default:
      return GST_VIDEO_FORMAT_I420;
  }
}

// What the stream leaves unsaid stays as GStreamer guesses it from the size.
void take_colours(const AVFrame& picture, GstVideoColorimetry& colours) {
  colours.range = picture.color_range == AVCOL_RANGE_JPEG ? GST_VIDEO_COLOR_RANGE_0_255 : GST_VIDEO_COLOR_RANGE_16_235;
  if (const auto matrix = gst_video_color_matrix_from_iso(picture.colorspace)) colours.matrix = matrix;
  if (const auto transfer = gst_video_transfer_function_from_iso(picture.color_trc)) colours.transfer = transfer;
  if (const auto primaries = gst_video_color_primaries_from_iso(picture.color_primaries)) colours.primaries = primaries;
}

GstAudioInfo layout_of(int channels) {
  GstAudioInfo layout;
  std::array<GstAudioChannelPosition, 64> positions{};
  gst_audio_channel_positions_from_mask(channels, gst_audio_channel_get_fallback_mask(channels), positions.data());
  gst_audio_info_set_format(&layout, GST_AUDIO_FORMAT_F32LE, kSampleRate, channels, positions.data());
  return layout;
}

std::vector<float> remixed(const Sound& sound, int channels) {
  const std::unique_ptr<GstAudioChannelMixer, void (*)(GstAudioChannelMixer*)> mixer(
      gst_audio_channel_mixer_new(GST_AUDIO_CHANNEL_MIXER_FLAGS_NONE, GST_AUDIO_FORMAT_F32LE, sound.channels,
                                  layout_of(sound.channels).position, channels, layout_of(channels).position),
      gst_audio_channel_mixer_free);
  std::vector<float> given = sound.samples;
  std::vector<float> mixed(static_cast<size_t>(sound.length().count() * channels));
  void* const from = given.data();
  void* to = mixed.data();
  gst_audio_channel_mixer_samples(mixer.get(), &from, &to, static_cast<int>(sound.length().count()));
  return mixed;
}

}  // namespace

Described copy_of(const AVFrame& picture, FrameRate rate, bool tells_of_fields) {
  GstVideoInfo layout;
  invariant(gst_video_info_set_format(&layout, format_of(picture), static_cast<guint>(picture.width),
                                      static_cast<guint>(picture.height)));
  layout.fps_n = static_cast<int>(rate.frames);
  layout.fps_d = static_cast<int>(rate.seconds);
  if (picture.sample_aspect_ratio.num > 0 && picture.sample_aspect_ratio.den > 0) {
    layout.par_n = picture.sample_aspect_ratio.num;
    layout.par_d = picture.sample_aspect_ratio.den;
  }
  take_colours(picture, layout.colorimetry);
  if (tells_of_fields) layout.interlace_mode = GST_VIDEO_INTERLACE_MODE_MIXED;

  Held<GstBuffer> buffer(gst_buffer_new_allocate(nullptr, layout.size, nullptr));
  GstVideoFrame copy;
  invariant(gst_video_frame_map(&copy, &layout, buffer.get(), GST_MAP_WRITE));
  for (int plane = 0; plane < static_cast<int>(GST_VIDEO_INFO_N_PLANES(&layout)); ++plane) {
    const int row_bytes = av_image_get_linesize(static_cast<AVPixelFormat>(picture.format), picture.width, plane);
    av_image_copy_plane(static_cast<uint8_t*>(copy.data[plane]), layout.stride[plane], picture.data[plane],
                        picture.linesize[plane], row_bytes, GST_VIDEO_INFO_COMP_HEIGHT(&layout, plane));
  }
  gst_video_frame_unmap(&copy);
  if (tells_of_fields && picture.interlaced_frame != 0) {
    GST_BUFFER_FLAG_SET(buffer.get(), GST_VIDEO_BUFFER_FLAG_INTERLACED);
    if (picture.top_field_first != 0) GST_BUFFER_FLAG_SET(buffer.get(), GST_VIDEO_BUFFER_FLAG_TFF);
  }
  return {std::move(buffer), Held<GstCaps>(gst_video_info_to_caps(&layout))};
}

Held<GstCaps> sound_caps(int channels) {
  const GstAudioInfo layout = layout_of(channels);
  return Held<GstCaps>(gst_audio_info_to_caps(&layout));
}

Described copy_of(const Sound& sound, int channels) {
  const std::vector<float> samples = sound.channels == channels ? sound.samples : remixed(sound, channels);
  return {Held<GstBuffer>(gst_buffer_new_memdup(samples.data(), samples.size() * sizeof(float))), sound_caps(channels)};
}

}  // namespace framealign::switcher::gstreamer
