#pragma once

#include "media/pictures/picture_decoder.h"

struct SwsContext;

namespace framealign::media {

// Gives each picture's frame at once, with an IDR first and then each second. A picture of another shape is fitted
// into the stream's, between black bars.
class PictureEncoder {
 public:
  // The stream has the pixels and colours of `like`, as far as the encoder knows them.
  static Result<std::unique_ptr<PictureEncoder>> open(const TrackFormat& format, const AVFrame& like);

  bool has_looks_of(const AVFrame& picture) const;  // its colours, the shape of its pixels, and any fields
  Result<Entry> encode(const AVFrame& picture);     // of its header, only the format, rate and `key` are set

 private:
  struct FreeScaler {
    void operator()(SwsContext* scaler) const;
  };

  Owned<AVFrame> fitted(const AVFrame& picture);

  TrackFormat format_;
  Owned<AVCodecContext> context_;
  std::unique_ptr<SwsContext, FreeScaler> scaler_;
  int64_t count_ = 0;
};

}  // namespace framealign::media
