// SPDX-License-Identifier: GPL-2.0-or-later
#include "switcher/obs/output.h"

#include <tuple>

namespace framealign::switcher::obs {
namespace {

constexpr size_t kPlanes = 3;

video_format format_of(const AVFrame& picture) {
  switch (picture.format) {
    case AV_PIX_FMT_YUV422P:
    case AV_PIX_FMT_YUVJ422P:
      return VIDEO_FORMAT_I422;
    case AV_PIX_FMT_YUV444P:
    case AV_PIX_FMT_YUVJ444P:
      return VIDEO_FORMAT_I444;
    case AV_PIX_FMT_YUV420P10LE:
      return VIDEO_FORMAT_I010;
    case AV_PIX_FMT_YUV422P10LE:
      return VIDEO_FORMAT_I210;
    default:
      return VIDEO_FORMAT_I420;
  }
}

video_trc transfer_of(const AVFrame& picture) {
  if (picture.color_trc == AVCOL_TRC_SMPTE2084) return VIDEO_TRC_PQ;
  return picture.color_trc == AVCOL_TRC_ARIB_STD_B67 ? VIDEO_TRC_HLG : VIDEO_TRC_DEFAULT;
}

video_colorspace matrix_of(const AVFrame& picture) {
  switch (picture.colorspace) {
    case AVCOL_SPC_BT470BG:
    case AVCOL_SPC_SMPTE170M:
      return VIDEO_CS_601;
    case AVCOL_SPC_BT2020_NCL:
      return transfer_of(picture) == VIDEO_TRC_HLG ? VIDEO_CS_2100_HLG : VIDEO_CS_2100_PQ;
    default:
      return VIDEO_CS_709;
  }
}

}  // namespace

void output_picture(obs_source_t* source, const Picture& picture, SwitcherTime time) {
  if (!picture) return obs_source_output_video2(source, nullptr);
  obs_source_frame2 frame{.width = static_cast<uint32_t>(picture->width),
                          .height = static_cast<uint32_t>(picture->height),
                          .timestamp = static_cast<uint64_t>(to_ns(time)),
                          .format = format_of(*picture),
                          .range = picture->color_range == AVCOL_RANGE_JPEG ? VIDEO_RANGE_FULL : VIDEO_RANGE_PARTIAL,
                          .trc = static_cast<uint8_t>(transfer_of(*picture))};
  for (size_t plane = 0; plane < kPlanes; ++plane) {
    frame.data[plane] = picture->data[plane];
    frame.linesize[plane] = static_cast<uint32_t>(picture->linesize[plane]);
  }
  video_format_get_parameters_for_format(matrix_of(*picture), frame.range, frame.format, frame.color_matrix,
                                         frame.color_range_min, frame.color_range_max);
  obs_source_output_video2(source, &frame);
}

// A deinterlacer has two pictures, and is given both, so that neither is left from before a cut. It takes the second
// half of its turn at once if their stamps are under 2 ms apart. Yadif takes a bottom field from the earlier one, and
// starts with the second field, which would put it a frame behind the other cameras.
void output_field(obs_source_t* source, const Picture& picture, Field field, const Picture& before, SwitcherTime time) {
  const auto shape_of = [](const AVFrame& each) { return std::tie(each.width, each.height, each.format); };
  const Picture& other = before && shape_of(*before) == shape_of(*picture) ? before : picture;
  const obs_deinterlace_mode mode = obs_source_get_deinterlace_mode(source);
  const bool is_yadif = mode == OBS_DEINTERLACE_MODE_YADIF || mode == OBS_DEINTERLACE_MODE_YADIF_2X;
  const bool is_top_first = obs_source_get_deinterlace_field_order(source) == OBS_DEINTERLACE_FIELD_ORDER_TOP;
  const bool is_second = field == Field::second || mode == OBS_DEINTERLACE_MODE_YADIF;
  const bool goes_first = is_yadif && is_second == is_top_first;
  const Duration apart = is_second != is_yadif ? 1us : 3000us;
  output_picture(source, goes_first ? picture : other, time - apart);
  output_picture(source, goes_first ? other : picture, time);
}

void output_sound(obs_source_t* source, const Sound& sound) {
  static_assert(SPEAKERS_MONO == 1 && SPEAKERS_STEREO == 2 && SPEAKERS_5POINT1 == 6 && SPEAKERS_7POINT1 == 8);
  const obs_source_audio audio{.data = {reinterpret_cast<const uint8_t*>(sound.samples.data())},
                               .frames = static_cast<uint32_t>(sound.length().count()),
                               .speakers = static_cast<speaker_layout>(sound.channels),
                               .format = AUDIO_FORMAT_FLOAT,
                               .samples_per_sec = kSampleRate,
                               .timestamp = static_cast<uint64_t>(to_ns(sound.time))};
  obs_source_output_audio(source, &audio);
}

// It heeds a step of 70 ms to 2 s. The first silent sample ends any longer break, and the second makes such a step.
void make_obs_heed_stamp(obs_source_t* source, const Sound& next) {
  for (const Duration ahead : {100ms, 400ms})
    output_sound(source, {next.time + ahead, next.channels, std::vector<float>(static_cast<size_t>(next.channels))});
}

}  // namespace framealign::switcher::obs
