#pragma once

#include "media/common/codec.h"

namespace framealign::media {

// The shape of a picture's pixels, and its colour, as far as its stream states them.
struct PictureLook {
  AVRational pixel_shape{0, 1};
  AVColorPrimaries primaries = AVCOL_PRI_UNSPECIFIED;
  AVColorTransferCharacteristic transfer = AVCOL_TRC_UNSPECIFIED;
  AVColorSpace matrix = AVCOL_SPC_UNSPECIFIED;
  AVColorRange range = AVCOL_RANGE_UNSPECIFIED;

  static PictureLook of(Codec codec, ByteView keyframe);
  void describe(AVStream& stream) const;
};

}  // namespace framealign::media
