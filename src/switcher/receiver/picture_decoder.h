#pragma once

#include "media/common/codec.h"
#include "switcher/lockstep/lane.h"

namespace framealign::switcher {

// Gives each frame's picture at once, in decode order. libavcodec would keep it until later frames came, which would
// delay every camera for one with B-frames, and lose the last pictures before a still.
// A picture is planar YUV: 4:2:0, 4:2:2 or 4:4:4 of 8 bits, or one of the first two with 10.
class PictureDecoder {
 public:
  PictureDecoder() = default;
  PictureDecoder(const PictureDecoder&) = delete;
  PictureDecoder& operator=(const PictureDecoder&) = delete;

  Result<Picture> decode(const Entry& frame);  // null if the frame has none, or needs one from before a gap

 private:
  static int allocate(AVCodecContext* context, AVFrame* picture, int flags);
  Result<> open(media::Codec codec);
  void take_reordered_pictures();
  void note_any_break(const Entry& frame, media::Codec codec);
  Result<Picture> as_given(media::Owned<AVFrame> picture) const;

  media::Owned<AVCodecContext> context_;
  media::Owned<AVFrame> current_;
  size_t crop_left_ = 0;
  size_t crop_top_ = 0;
  std::optional<Position> next_;
  int frames_to_refresh_ = 0;
  ClusterTime whole_from_{};
};

// The same size and colours in another pixel format. Null if there is no such conversion.
media::Owned<AVFrame> converted(const AVFrame& picture, AVPixelFormat format);

}  // namespace framealign::switcher
