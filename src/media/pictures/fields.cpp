#include "media/pictures/fields.h"

extern "C" {
#include <libavutil/pixdesc.h>
}

#include <algorithm>

#include "media/common/picture_numbers.h"

namespace framealign::media {
namespace {

bool has_interlaced_source(ByteView hevc_sequence_set) {
  constexpr size_t kBitsBeforeSourceFlags = 48;
  constexpr uint32_t kInterlacedAndNotProgressive = 1;
  const std::vector<std::byte> body = body_of(Codec::hevc, hevc_sequence_set);
  return BitReader(body).skip(kBitsBeforeSourceFlags).bits(2) == kInterlacedAndNotProgressive;
}

// By HEVC's table D.2.
bool shows_bottom_first(ByteView hevc_frame) {
  constexpr size_t kPictureTiming = 1;
  uint32_t structure = 0;
  for (const ByteView unit : read_picture_head(Codec::hevc, hevc_frame).sei_units) {
    for_each_sei(Codec::hevc, unit, [&](size_t type, ByteView message) {
      if (type == kPictureTiming) structure = BitReader(message).bits(4);
    });
  }
  return structure == 4 || structure == 6;
}

template <class Level>
void blend(const uint8_t* above, const uint8_t* below, uint8_t* to, int width) {
  const auto* first = reinterpret_cast<const Level*>(above);
  std::transform(first, first + width, reinterpret_cast<const Level*>(below), reinterpret_cast<Level*>(to),
                 [](unsigned one, unsigned other) { return static_cast<Level>((one + other + 1) / 2); });
}

}  // namespace

ScanReader::ScanReader(Codec codec, const PictureHead& keyframe) {
  for (const ByteView set : keyframe.parameter_sets) {
    if (!is_sequence_set(id_of_parameter_set(codec, set))) continue;
    if (codec == Codec::hevc || read_h264_numbering(set).may_have_fields) parser_.emplace(codec);
    is_said_to_be_interlaced_ = codec == Codec::hevc && has_interlaced_source(set);
  }
}

Scan ScanReader::read(ByteView frame) {
  if (!parser_) return Scan::progressive;
  const PictureFacts facts = parser_->read(frame);
  if (facts.lone_field_is_top) return *facts.lone_field_is_top ? Scan::top_field : Scan::bottom_field;
  if (facts.top_field_first) return *facts.top_field_first ? Scan::top_first : Scan::bottom_first;
  if (!is_said_to_be_interlaced_) return Scan::progressive;
  return shows_bottom_first(frame) ? Scan::bottom_first : Scan::top_first;
}

Owned<AVFrame> progressive_from(const AVFrame& picture, Scan scan) {
  invariant(scan != Scan::progressive);
  const bool has_both = scan == Scan::top_first || scan == Scan::bottom_first;
  const int first_row = scan == Scan::top_first || scan == Scan::top_field ? 0 : 1;
  Owned<AVFrame> whole(av_frame_alloc());
  invariant(whole && av_frame_copy_props(whole.get(), &picture) == 0);
  std::tie(whole->format, whole->width) = std::tie(picture.format, picture.width);
  whole->height = picture.height * (has_both ? 1 : 2);
  whole->interlaced_frame = whole->top_field_first = 0;
  invariant(av_frame_get_buffer(whole.get(), 0) == 0);
  const AVPixFmtDescriptor& layout = *av_pix_fmt_desc_get(static_cast<AVPixelFormat>(picture.format));
  const auto blend_rows = layout.comp[0].depth > 8 ? blend<uint16_t> : blend<uint8_t>;
  for (int plane = 0; plane < layout.nb_components; ++plane) {
    const auto rows_of = [&](const AVFrame& each) {
      return AV_CEIL_RSHIFT(each.height, plane == 0 ? 0 : layout.log2_chroma_h);
    };
    const auto row_of_field = [&](int number) {
      const ptrdiff_t row = std::min(has_both ? 2 * number + first_row : number, rows_of(picture) - 1);
      return picture.data[plane] +
             (has_both && row % 2 != first_row && row > 0 ? row - 1 : row) * picture.linesize[plane];
    };
    const int width = AV_CEIL_RSHIFT(picture.width, plane == 0 ? 0 : layout.log2_chroma_w);
    for (int row = 0; row < rows_of(*whole); ++row) {
      blend_rows(row_of_field((row - first_row) / 2), row_of_field((row - first_row + 1) / 2),
                 whole->data[plane] + ptrdiff_t{row} * whole->linesize[plane], width);
    }
  }
  return whole;
}

}  // namespace framealign::media
