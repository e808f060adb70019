#pragma once

#include "media/common/video_syntax.h"

namespace framealign::media {

// How a coded picture stands to the fields of its camera.
enum class Scan : uint8_t { progressive, top_first, bottom_first, top_field, bottom_field };

// Reads that from each picture of one GOP. libavcodec tells of it only in the pictures that it has reordered.
class ScanReader {
 public:
  ScanReader(Codec codec, const PictureHead& keyframe);
  Scan read(ByteView frame);  // in decode order

 private:
  std::optional<PictureParser> parser_;  // if there may be fields
  bool is_said_to_be_interlaced_ = false;
};

// A progressive picture of the camera's height, from a picture's first or only field. It is planar, of up to 16 bits.
Owned<AVFrame> progressive_from(const AVFrame& picture, Scan scan);

}  // namespace framealign::media
