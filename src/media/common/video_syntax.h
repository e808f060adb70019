#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "media/common/bit_reader.h"
#include "media/common/codec.h"

// The little that the edges must know about the inside of an H.264 or HEVC frame. A unit is a NAL unit, without its
// start code.
namespace framealign::media {

// The units before a frame's first slice, and that slice's first bits.
struct PictureHead {
  std::vector<ByteView> parameter_sets;
  std::vector<ByteView> sei_units;
  size_t sets_at = 0;              // where parameter sets belong: after any delimiter
  std::optional<size_t> slice_at;  // of the first slice's start code
  bool has_top = false;            // that slice starts the picture
  bool has_sequence_set = false;   // an SPS
  bool instant_refresh = false;    // an IDR, or in HEVC any random access picture
  std::optional<int>
      recovers_after;  // with a recovery point: how many frames later a decoder that starts here is right

  bool marked_key() const { return has_top && (instant_refresh || recovers_after); }
};
PictureHead read_picture_head(Codec codec, ByteView frame);

// From the next start code on; empty if there is none.
ByteView from_start_code(ByteView bytes);
void append_unit(std::vector<std::byte>& frame, ByteView unit);
// After the unit's header, and without the bytes that keep start codes out of it.
std::vector<std::byte> body_of(Codec codec, ByteView unit);
// A message that claims more than its unit has is cut short.
void for_each_sei(Codec codec, ByteView unit, const std::function<void(size_t type, ByteView message)>& take);
bool is_all_intra_h264(ByteView frame);
int count_slices(Codec codec, ByteView frame);
// An open GOP's keyframe (CRA) as one that may follow another stream's pictures (BLA).
std::vector<std::byte> hevc_with_broken_link(ByteView keyframe);

void skip_to_hevc_sequence_id(BitReader& reader);  // from the start of an SPS's body

// A parameter set's type and number. Their order is the one in which a decoder needs them.
using ParameterSetId = std::pair<unsigned, unsigned>;
ParameterSetId id_of_parameter_set(Codec codec, ByteView unit);
bool is_picture_set(ParameterSetId id);   // a PPS
bool is_sequence_set(ParameterSetId id);  // an SPS

// How many frames may precede a frame in decode order and follow it in capture order.
int reorder_depth(Codec codec, ByteView keyframe);

struct PictureFacts {
  int width = 0;
  int height = 0;
  int order_count = 0;  // rises in capture order, from each IDR
  bool is_field = false;
  bool pairs_with_last = false;
  std::optional<bool> top_field_first;    // unless both fields are of one moment
  std::optional<bool> lone_field_is_top;  // HEVC codes each field as a picture, which is a frame of its own here
  std::optional<FrameRate> stated_rate;
};

// libavcodec's parser, given whole frames or fields in decode order. It remembers their parameter sets.
class PictureParser {
 public:
  explicit PictureParser(Codec codec);
  PictureFacts read(ByteView frame);

 private:
  Codec codec_;
  Owned<AVCodecParserContext> parser_;
  Owned<AVCodecContext> context_;
};

}  // namespace framealign::media
