#pragma once

#include "base/wire/entry.h"
#include "media/common/codec.h"
#include "media/pictures/fields.h"

namespace framealign::media {

using Picture = std::shared_ptr<const AVFrame>;

enum class Pixels : uint8_t { as_coded, square };

// Gives each frame's picture at once, in decode order. libavcodec would keep it until later frames came, which would
// delay every camera for one with B-frames, and lose the last pictures before a still.
// A picture is planar YUV: 4:2:0, 4:2:2 or 4:4:4 of 8 bits, or one of the first two with 10. A field
// that HEVC codes alone is given as a progressive picture of the full height.
class PictureDecoder {
 public:
  explicit PictureDecoder(Pixels pixels = Pixels::as_coded) : pixels_(pixels) {}
  PictureDecoder(const PictureDecoder&) = delete;
  PictureDecoder& operator=(const PictureDecoder&) = delete;

  Result<Picture> decode(const Entry& frame);  // null if the frame has none, or needs one from before a gap
  void forget_references() { next_.reset(); }  // so that the next keyframe is taken to follow a gap
  void note_nothing_missing_before(Position next) { next_ = next; }  // though it may be of another run

 private:
  static int allocate(AVCodecContext* context, AVFrame* picture, int flags);
  Result<> open(Codec codec);
  void take_reordered_pictures();
  void note_keyframe(const Entry& frame, Codec codec);
  Result<Picture> as_given(Owned<AVFrame> picture, Scan scan) const;

  Pixels pixels_;
  Owned<AVCodecContext> context_;
  std::optional<ScanReader> scans_;
  Owned<AVFrame> current_;
  size_t crop_left_ = 0;
  size_t crop_top_ = 0;
  std::optional<Position> next_;
  int frames_to_refresh_ = 0;
  ClusterTime whole_from_{};
};

// The same colours in another pixel format. Null if there is no such conversion.
Owned<AVFrame> converted(const AVFrame& picture, AVPixelFormat format, Pixels pixels = Pixels::as_coded);

}  // namespace framealign::media
