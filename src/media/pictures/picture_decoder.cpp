#include "media/pictures/picture_decoder.h"

extern "C" {
#include <libavutil/opt.h>
#include <libswscale/swscale.h>
}

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace framealign::media {
namespace {

constexpr int kSliceThreads = 4;  // threads that each took a frame would hold a frame each
constexpr std::array kFormatsGiven{AV_PIX_FMT_YUV420P,     AV_PIX_FMT_YUVJ420P,   AV_PIX_FMT_YUV422P,
                                   AV_PIX_FMT_YUVJ422P,    AV_PIX_FMT_YUV444P,    AV_PIX_FMT_YUVJ444P,
                                   AV_PIX_FMT_YUV420P10LE, AV_PIX_FMT_YUV422P10LE};

// The height stays, so that fields do too.
int width_with(Pixels pixels, const AVFrame& picture) {
  constexpr double kMostStretch = 4;
  const double stretch = av_q2d(picture.sample_aspect_ratio);
  const bool is_plausible = stretch >= 1 / kMostStretch && stretch <= kMostStretch;
  if (pixels == Pixels::as_coded || !is_plausible || stretch == 1) return picture.width;
  return 2 * std::max(static_cast<int>(std::lround(picture.width * stretch / 2)), 1);
}

}  // namespace

Owned<AVFrame> converted(const AVFrame& picture, AVPixelFormat format, Pixels pixels) {
  Owned<AVFrame> result(av_frame_alloc());
  invariant(result && av_frame_copy_props(result.get(), &picture) == 0);
  result->width = width_with(pixels, picture);
  result->height = picture.height;
  result->format = format;
  if (pixels == Pixels::square) result->sample_aspect_ratio = {1, 1};
  const bool is_rgb = picture.colorspace == AVCOL_SPC_RGB;
  if (is_rgb) {
    result->colorspace = AVCOL_SPC_SMPTE170M;  // as libswscale makes it
    result->color_range = AVCOL_RANGE_MPEG;
  }
  // libswscale takes grey for full range, so only calling both sides that leaves the levels as they are.
  const int range = is_rgb ? 0 : 1;
  const std::unique_ptr<SwsContext, void (*)(SwsContext*)> converter(sws_alloc_context(), sws_freeContext);
  for (const auto& [name, value] : {std::pair("srcw", picture.width),
                                    {"srch", picture.height},
                                    {"src_format", picture.format},
                                    {"src_range", range},
                                    {"dstw", result->width},
                                    {"dsth", result->height},
                                    {"dst_format", result->format},
                                    {"dst_range", range},
                                    {"sws_flags", SWS_BILINEAR}})
    invariant(av_opt_set_int(converter.get(), name, value, 0) == 0);
  if (sws_init_context(converter.get(), nullptr, nullptr) < 0 ||
      sws_scale_frame(converter.get(), result.get(), &picture) < 0)
    return nullptr;
  return result;
}

// A decoder also makes up pictures for missing references: H.264's before the frame's own, and HEVC's after it.
int PictureDecoder::allocate(AVCodecContext* context, AVFrame* picture, int flags) {
  const int outcome = avcodec_default_get_buffer2(context, picture, flags);
  Owned<AVFrame>& current = static_cast<PictureDecoder*>(context->opaque)->current_;
  if (outcome == 0 && (!current || context->codec_id == AV_CODEC_ID_H264)) current.reset(av_frame_clone(picture));
  return outcome;
}

Result<> PictureDecoder::open(Codec codec) {
  if (context_ && context_->codec_id == id_of(codec)) return {};
  const AVCodec* kind = avcodec_find_decoder(id_of(codec));
  Owned<AVCodecContext> context(avcodec_alloc_context3(kind));
  invariant(context != nullptr);
  context->opaque = this;
  context->get_buffer2 = allocate;
  context->thread_type = FF_THREAD_SLICE;
  context->thread_count = kSliceThreads;
  context->apply_cropping = 0;
  context->export_side_data |= AV_CODEC_EXPORT_DATA_FILM_GRAIN;  // which would be drawn in a second picture
  return check(avcodec_open2(context.get(), kind, nullptr), "open its decoder").map([&] {
    context_ = std::move(context);
  });
}

// Only these say which edges are cropped. Nearly always those are the right and the bottom.
void PictureDecoder::take_reordered_pictures() {
  const Owned<AVFrame> picture(av_frame_alloc());
  while (avcodec_receive_frame(context_.get(), picture.get()) == 0) {
    crop_left_ = picture->crop_left;
    crop_top_ = picture->crop_top;
  }
}

void PictureDecoder::note_keyframe(const Entry& frame, Codec codec) {
  const PictureHead head = read_picture_head(codec, frame.payload.view());
  scans_.emplace(codec, head);
  if (head.instant_refresh) frames_to_refresh_ = 0;
  if (frame.header.position() == next_) return;
  // After a gap, the decoder's old pictures would pass for the new ones' references.
  avcodec_flush_buffers(context_.get());
  whole_from_ = frame.header.instant;
  frames_to_refresh_ = head.instant_refresh ? 0 : head.recovers_after.value_or(0);
  // libavcodec makes up a reference only for a frame_num above zero, and skips a picture that has none. So this one is
  // decoded twice, or its part of the refresh could be lost.
  if (frames_to_refresh_ == 0 || codec != Codec::h264) return;
  avcodec_send_packet(context_.get(), packet_of(frame.payload.view()).get());
  take_reordered_pictures();
}

Result<Picture> PictureDecoder::decode(const Entry& frame) {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  if (!codec || !is_video(*codec)) return failure("its frames are neither H.264 nor HEVC");
  if (const Result<> opened = open(*codec); !opened) return tl::unexpected(opened.error());
  if (frame.payload.empty()) return nullptr;  // which would tell libavcodec that the stream is over

  if (frame.header.key) note_keyframe(frame, *codec);
  next_ = {frame.header.run, frame.header.index + 1};
  const Scan scan = scans_ ? scans_->read(frame.payload.view()) : Scan::progressive;
  const int outcome = avcodec_send_packet(context_.get(), packet_of(frame.payload.view()).get());
  take_reordered_pictures();
  Owned<AVFrame> picture = std::move(current_);
  if (const Result<> decoded = check(outcome, "decode it"); !decoded) return tl::unexpected(decoded.error());
  if (frames_to_refresh_ > 0) {
    --frames_to_refresh_;
    whole_from_ = std::max(whole_from_, frame.header.instant);
    return failure("it is waiting for intra refresh to make its picture whole");
  }
  if (!picture || frame.header.instant < whole_from_) return nullptr;
  return as_given(std::move(picture), scan);
}

Result<Picture> PictureDecoder::as_given(Owned<AVFrame> picture, Scan scan) const {
  picture->interlaced_frame = scan == Scan::top_first || scan == Scan::bottom_first ? 1 : 0;
  picture->top_field_first = scan == Scan::top_first ? 1 : 0;
  const auto spare_width = static_cast<size_t>(std::max(picture->width - context_->width, 0));
  const auto spare_height = static_cast<size_t>(std::max(picture->height - context_->height, 0));
  picture->crop_left = std::min(crop_left_, spare_width);
  picture->crop_right = spare_width - picture->crop_left;
  picture->crop_top = std::min(crop_top_, spare_height);
  picture->crop_bottom = spare_height - picture->crop_top;
  if (av_frame_apply_cropping(picture.get(), AV_FRAME_CROP_UNALIGNED) < 0) return failure("its pictures are empty");

  const auto coded = static_cast<AVPixelFormat>(picture->format);
  const AVPixelFormat format = std::ranges::count(kFormatsGiven, coded) == 0 ? AV_PIX_FMT_YUV444P : coded;
  if (format != coded || width_with(pixels_, *picture) != picture->width)
    picture = converted(*picture, format, pixels_);
  if (!picture) return failure("its pixel format cannot be shown");
  if (scan == Scan::top_field || scan == Scan::bottom_field) picture = progressive_from(*picture, scan);
  return Picture(std::move(picture));
}

}  // namespace framealign::media
