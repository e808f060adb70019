#include "switcher/receiver/picture_decoder.h"

extern "C" {
#include <libswscale/swscale.h>
}

#include <algorithm>
#include <array>
#include <utility>

#include "media/common/video_syntax.h"

namespace framealign::switcher {
namespace {

using media::Owned;

constexpr int kSliceThreads = 4;  // threads that each took a frame would hold a frame each
constexpr std::array kFormatsGiven{AV_PIX_FMT_YUV420P,     AV_PIX_FMT_YUVJ420P,   AV_PIX_FMT_YUV422P,
                                   AV_PIX_FMT_YUVJ422P,    AV_PIX_FMT_YUV444P,    AV_PIX_FMT_YUVJ444P,
                                   AV_PIX_FMT_YUV420P10LE, AV_PIX_FMT_YUV422P10LE};

}  // namespace

Owned<AVFrame> converted(const AVFrame& picture, AVPixelFormat format) {
  const std::unique_ptr<SwsContext, void (*)(SwsContext*)> converter(
      sws_getContext(picture.width, picture.height, static_cast<AVPixelFormat>(picture.format), picture.width,
                     picture.height, format, SWS_BILINEAR, nullptr, nullptr, nullptr),
      sws_freeContext);
  Owned<AVFrame> result(av_frame_alloc());
  invariant(result && av_frame_copy_props(result.get(), &picture) == 0);
  result->width = picture.width;
  result->height = picture.height;
  result->format = format;
  if (picture.colorspace == AVCOL_SPC_RGB) {
    result->colorspace = AVCOL_SPC_SMPTE170M;  // as libswscale makes it
    result->color_range = AVCOL_RANGE_MPEG;
  }
  if (!converter || sws_scale_frame(converter.get(), result.get(), &picture) < 0) return nullptr;
  return result;
}

// A decoder also makes up pictures for missing references: H.264's before the frame's own, and HEVC's after it.
int PictureDecoder::allocate(AVCodecContext* context, AVFrame* picture, int flags) {
  const int outcome = avcodec_default_get_buffer2(context, picture, flags);
  Owned<AVFrame>& current = static_cast<PictureDecoder*>(context->opaque)->current_;
  if (outcome == 0 && (!current || context->codec_id == AV_CODEC_ID_H264)) current.reset(av_frame_clone(picture));
  return outcome;
}

Result<> PictureDecoder::open(media::Codec codec) {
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
  return media::check(avcodec_open2(context.get(), kind, nullptr), "open its decoder").map([&] {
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

// After a gap, only an IDR would make the decoder forget its old pictures, which then pass for the new ones'
// references.
void PictureDecoder::note_any_break(const Entry& frame, media::Codec codec) {
  const EntryHeader& header = frame.header;
  const std::optional<Position> expected = std::exchange(next_, Position{header.run, header.index + 1});
  if (!header.key) return;
  const media::PictureHead head = media::read_picture_head(codec, frame.payload.view());
  if (head.instant_refresh) frames_to_refresh_ = 0;
  if (expected == header.position()) return;
  avcodec_flush_buffers(context_.get());
  whole_from_ = header.instant;
  frames_to_refresh_ = head.instant_refresh ? 0 : head.recovers_after.value_or(0);
}

Result<Picture> PictureDecoder::decode(const Entry& frame) {
  const std::optional<media::Codec> codec = media::codec_of(frame.header.format);
  if (!codec || !is_video(*codec)) return failure("its frames are neither H.264 nor HEVC");
  if (const Result<> opened = open(*codec); !opened) return tl::unexpected(opened.error());
  if (frame.payload.empty()) return nullptr;  // which would tell libavcodec that the stream is over

  note_any_break(frame, *codec);
  const int outcome = avcodec_send_packet(context_.get(), media::packet_of(frame.payload.view()).get());
  take_reordered_pictures();
  Owned<AVFrame> picture = std::move(current_);
  if (const Result<> decoded = media::check(outcome, "decode it"); !decoded) return tl::unexpected(decoded.error());
  if (frames_to_refresh_ > 0) {
    --frames_to_refresh_;
    whole_from_ = std::max(whole_from_, frame.header.instant);
    return failure("it is waiting for intra refresh to make its picture whole");
  }
  if (!picture || frame.header.instant < whole_from_) return nullptr;
  return as_given(std::move(picture));
}

Result<Picture> PictureDecoder::as_given(Owned<AVFrame> picture) const {
  const auto spare_width = static_cast<size_t>(std::max(picture->width - context_->width, 0));
  const auto spare_height = static_cast<size_t>(std::max(picture->height - context_->height, 0));
  picture->crop_left = std::min(crop_left_, spare_width);
  picture->crop_right = spare_width - picture->crop_left;
  picture->crop_top = std::min(crop_top_, spare_height);
  picture->crop_bottom = spare_height - picture->crop_top;
  if (av_frame_apply_cropping(picture.get(), AV_FRAME_CROP_UNALIGNED) < 0) return failure("its pictures are empty");

  if (std::ranges::count(kFormatsGiven, picture->format) == 0) picture = converted(*picture, AV_PIX_FMT_YUV444P);
  if (!picture) return failure("its pixel format cannot be shown");
  return Picture(std::move(picture));
}

}  // namespace framealign::switcher
