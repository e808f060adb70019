#pragma once

#include "media/common/bit_reader.h"

// How H.264 and HEVC number their pictures. The fields are those of their sections 7.3.
namespace framealign::media {

inline constexpr uint32_t kMostNumberBits = 16;

void skip_codes(BitReader& reader, uint32_t count);
int read_number_bits(BitReader& reader);

// What an SPS says of its slices' headers.
struct H264Numbering {
  int number_bits = 0;
  int order_bits = 0;  // zero unless each slice states its order count
  bool has_colour_planes = false;
  bool may_skip = false;
  bool may_have_fields = false;

  uint32_t read_frame_number(BitReader& slice) const;  // from the start of its body
};
H264Numbering read_h264_numbering(ByteView sequence_set);
H264Numbering read_h264_numbering(BitReader& reader);  // of an SPS's body, which it leaves after those fields

}  // namespace framealign::media
