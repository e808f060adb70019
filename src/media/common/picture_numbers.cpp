#include "media/common/picture_numbers.h"

#include <algorithm>
#include <array>

#include "media/common/video_syntax.h"

namespace framealign::media {
namespace {

void skip_scaling_list(BitReader& reader, int size) {
  for (uint32_t scale = 8; size > 0 && scale != 0; --size) {
    const uint32_t code = reader.exp_golomb();
    scale = (code % 2 == 1 ? scale + (code + 1) / 2 : scale - code / 2) % 256;
  }
}

}  // namespace

void skip_codes(BitReader& reader, uint32_t count) {
  for (; count > 0 && !reader.at_end(); --count) reader.exp_golomb();
}

int read_number_bits(BitReader& reader) {
  return static_cast<int>(std::min(reader.exp_golomb(), kMostNumberBits - 4) + 4);
}

uint32_t H264Numbering::read_frame_number(BitReader& slice) const {
  skip_codes(slice, 3);
  return slice.skip(has_colour_planes ? 2 : 0).bits(number_bits);
}

H264Numbering read_h264_numbering(ByteView sequence_set) {
  const std::vector<std::byte> body = body_of(Codec::h264, sequence_set);
  BitReader reader(body);
  return read_h264_numbering(reader);
}

H264Numbering read_h264_numbering(BitReader& reader) {
  constexpr std::array<uint32_t, 3> kPlainProfiles{66, 77, 88};
  const uint32_t profile = reader.bits(8);
  skip_codes(reader.skip(16), 1);
  H264Numbering numbering;
  if (std::ranges::count(kPlainProfiles, profile) == 0) {
    const bool is_444 = reader.exp_golomb() == 3;
    numbering.has_colour_planes = is_444 && reader.bits(1) != 0;
    skip_codes(reader, 2);
    const bool has_lists = reader.skip(1).bits(1) != 0;
    for (int list = 0; has_lists && list < (is_444 ? 12 : 8); ++list) {
      if (reader.bits(1) != 0) skip_scaling_list(reader, list < 6 ? 16 : 64);
    }
  }
  numbering.number_bits = read_number_bits(reader);
  const uint32_t order_type = reader.exp_golomb();
  if (order_type == 0) numbering.order_bits = read_number_bits(reader);
  if (order_type == 1) {
    skip_codes(reader.skip(1), 2);
    skip_codes(reader, reader.exp_golomb());
  }
  skip_codes(reader, 1);
  numbering.may_skip = reader.bits(1) != 0;
  skip_codes(reader, 2);
  numbering.may_have_fields = reader.bits(1) == 0;
  return numbering;
}

}  // namespace framealign::media
