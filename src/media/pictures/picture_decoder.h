#pragma once

#include "base/wire/entry.h"
#include "media/common/codec.h"

namespace framealign::media {

using Picture = std::shared_ptr<const AVFrame>;

// Gives each frame's picture at once, in decode order. libavcodec would keep it until later frames came, which would
// delay every camera for one with B-frames, and lose the last pictures before a still.
// A picture is planar YUV: 4:2:0, 4:2:2 or 4:4:4 of 8 bits, or one of the first two with 10.
class PictureDecoder {
 public:
  PictureDecoder() = default;
  PictureDecoder(const PictureDecoder&) = delete;
  PictureDecoder& operator=(const PictureDecoder&) = delete;

  Result<Picture> decode(const Entry& frame);  // null if the frame has none
  void forget_references();                    // before a keyframe that does not follow the last frame

 private:
  static int allocate(AVCodecContext* context, AVFrame* picture, int flags);
  Result<> open(Codec codec);
  void take_reordered_pictures();

  Owned<AVCodecContext> context_;
  Owned<AVFrame> current_;
  size_t crop_left_ = 0;
  size_t crop_top_ = 0;
};

// The same size and colours in another pixel format. Null if there is no such conversion.
Owned<AVFrame> converted(const AVFrame& picture, AVPixelFormat format);

}  // namespace framealign::media
