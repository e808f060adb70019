#include "media/pictures/picture_encoder.h"

extern "C" {
#include <libavutil/imgutils.h>
#include <libswscale/swscale.h>
}

#include <algorithm>
#include <array>

namespace framealign::media {
namespace {

constexpr int kSliceThreads = 4;
constexpr double kMostBitsInAPixel = 0.16;  // which is 20 Mbps for 1080p60
constexpr double kLeastBitsInASecond = 2e6;
constexpr int kBarGrain = 32;  // libswscale wants its rows aligned

AVPixelFormat pixels_for(const AVCodec& codec, int wanted) {
  for (const AVPixelFormat* each = codec.pix_fmts; each != nullptr && *each != AV_PIX_FMT_NONE; ++each) {
    if (*each == wanted) return *each;
  }
  return AV_PIX_FMT_YUV420P;
}

double stretch_of(AVRational aspect) { return aspect.num > 0 ? av_q2d(aspect) : 1; }

void describe(AVCodecContext& context, const TrackFormat& format, const AVFrame& like) {
  const double frames_in_a_second = 1 / to_seconds(format.rate.period());
  context.width = format.width;
  context.height = format.height;
  context.pix_fmt = pixels_for(*context.codec, like.format);
  context.sample_aspect_ratio = like.sample_aspect_ratio;
  std::tie(context.color_range, context.color_primaries, context.color_trc, context.colorspace) =
      std::tie(like.color_range, like.color_primaries, like.color_trc, like.colorspace);
  if (like.interlaced_frame != 0) context.flags |= AV_CODEC_FLAG_INTERLACED_DCT;
  av_reduce(&context.framerate.num, &context.framerate.den, format.rate.frames, format.rate.seconds, 1 << 20);
  context.time_base = av_inv_q(context.framerate);
  context.gop_size = std::max(static_cast<int>(frames_in_a_second), 1);
  context.max_b_frames = 0;
  context.rc_max_rate = static_cast<int64_t>(
      std::max(kMostBitsInAPixel * format.width * format.height * frames_in_a_second, kLeastBitsInASecond));
  context.rc_buffer_size = static_cast<int>(context.rc_max_rate / 4);
  context.thread_type = FF_THREAD_SLICE;
  context.thread_count = kSliceThreads;
}

}  // namespace

void PictureEncoder::FreeScaler::operator()(SwsContext* scaler) const { sws_freeContext(scaler); }

Result<std::unique_ptr<PictureEncoder>> PictureEncoder::open(const TrackFormat& format, const AVFrame& like) {
  const bool is_hevc = format.codec == Codec::hevc;
  const char* name = is_hevc ? "libx265" : "libx264";
  const AVCodec* codec = avcodec_find_encoder_by_name(name);
  if (codec == nullptr) return failure("this machine's libavcodec has no {}, which a replay channel needs", name);
  auto encoder = std::make_unique<PictureEncoder>();
  encoder->format_ = format;
  encoder->context_.reset(avcodec_alloc_context3(codec));
  invariant(encoder->context_ != nullptr);
  describe(*encoder->context_, format, like);
  // Each encoder passes over the other's options. Captions would be garbled by any speed but 1.
  Dictionary options(
      {{"preset", is_hevc ? "ultrafast" : "superfast"},
       {"tune", "zerolatency"},
       {"crf", "20"},
       {"a53cc", "0"},
       {"x264-params", "scenecut=0"},
       {"x265-params", fmt::format("log-level=none:open-gop=0:info=0:frame-threads=1:pools={}", kSliceThreads)}});
  return check(avcodec_open2(encoder->context_.get(), codec, options.get()), "open its encoder").map([&] {
    return std::move(encoder);
  });
}

bool PictureEncoder::has_looks_of(const AVFrame& picture) const {
  const AVCodecContext& own = *context_;
  const bool has_fields = (static_cast<unsigned>(own.flags) & AV_CODEC_FLAG_INTERLACED_DCT) != 0;
  return std::tie(own.color_range, own.color_primaries, own.color_trc, own.colorspace) ==
             std::tie(picture.color_range, picture.color_primaries, picture.color_trc, picture.colorspace) &&
         own.pix_fmt == pixels_for(*own.codec, picture.format) && has_fields == (picture.interlaced_frame != 0) &&
         stretch_of(own.sample_aspect_ratio) == stretch_of(picture.sample_aspect_ratio);
}

Owned<AVFrame> PictureEncoder::fitted(const AVFrame& picture) {
  const auto [width, height, pixels] = std::tuple(context_->width, context_->height, context_->pix_fmt);
  if (picture.width == width && picture.height == height && picture.format == pixels)
    return Owned<AVFrame>(av_frame_clone(&picture));
  Owned<AVFrame> whole(av_frame_alloc());
  invariant(whole != nullptr);
  std::tie(whole->width, whole->height, whole->format) = std::tuple(width, height, pixels);
  if (av_frame_get_buffer(whole.get(), 0) < 0) return nullptr;
  std::array<ptrdiff_t, 4> strides{};
  std::copy_n(std::begin(whole->linesize), strides.size(), strides.begin());
  av_image_fill_black(whole->data, strides.data(), pixels, context_->color_range, width, height);

  const Owned<AVFrame> inner(av_frame_clone(whole.get()));
  invariant(inner != nullptr);
  const int side_bar = std::max(width - (picture.width * height / picture.height), 0) / 2;
  const int top_bar = std::max(height - (picture.height * width / picture.width), 0) / 2;
  inner->crop_left = inner->crop_right = static_cast<size_t>(side_bar - (side_bar % kBarGrain));
  inner->crop_top = inner->crop_bottom = static_cast<size_t>(top_bar - (top_bar % 2));
  if (av_frame_apply_cropping(inner.get(), AV_FRAME_CROP_UNALIGNED) < 0) return nullptr;
  scaler_.reset(sws_getCachedContext(scaler_.release(), picture.width, picture.height,
                                     static_cast<AVPixelFormat>(picture.format), inner->width, inner->height, pixels,
                                     SWS_BILINEAR, nullptr, nullptr, nullptr));
  if (!scaler_) return nullptr;
  sws_scale(scaler_.get(), picture.data, picture.linesize, 0, picture.height, inner->data, inner->linesize);
  return whole;
}

Result<Entry> PictureEncoder::encode(const AVFrame& picture) {
  const Owned<AVFrame> input = fitted(picture);
  if (!input) return failure("its pictures cannot be scaled to {}x{}", format_.width, format_.height);
  input->pts = count_++;
  input->pict_type = AV_PICTURE_TYPE_NONE;
  const Owned<AVPacket> packet(av_packet_alloc());
  invariant(packet != nullptr);
  return check(avcodec_send_frame(context_.get(), input.get()), "encode it")
      .and_then([&] { return check(avcodec_receive_packet(context_.get(), packet.get()), "encode it"); })
      .map([&] {
        const bool is_key = (static_cast<unsigned>(packet->flags) & AV_PKT_FLAG_KEY) != 0;
        return Entry{{.rate = format_.rate, .format = static_cast<uint32_t>(format_.codec), .key = is_key},
                     Bytes::adopt({view_of(*packet).begin(), view_of(*packet).end()})};
      });
}

}  // namespace framealign::media
