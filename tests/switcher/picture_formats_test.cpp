#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>

#include "media/made_streams.h"
#include "media/pictures/picture_decoder.h"

namespace framealign::switcher {
namespace {

using media::converted;
using media::Picture;
using media::PictureDecoder;
using media::Pixels;

std::vector<Picture> pictures_of(const std::string& encoder, Pixels pixels = Pixels::as_coded) {
  PictureDecoder decoder(pixels);
  std::vector<Picture> pictures;
  for (const media::made::Frame& frame : media::made::video(media::Codec::h264, 8, encoder)) {
    const EntryHeader header{.format = static_cast<uint32_t>(media::Codec::h264), .key = frame.key};
    pictures.push_back(decoder.decode({header, Bytes::copy_of(frame.bytes)}).value());
  }
  return pictures;
}

TEST(PictureFormats, EveryPictureTellsOfItsFields) {
  for (const auto& [encoder, interlaced, top_first] :
       {std::tuple("tff=1", 1, 1), {"bff=1", 1, 0}, {"fake-interlaced=1", 0, 0}, {"keyint=30", 0, 0}}) {
    for (const Picture& picture : pictures_of(encoder))
      EXPECT_EQ(std::pair(picture->interlaced_frame, picture->top_field_first), std::pair(interlaced, top_first))
          << encoder;
  }
}

std::vector<int> row_of(const AVFrame& picture, ptrdiff_t row) {
  const uint8_t* start = picture.data[0] + row * picture.linesize[0];
  return {start, start + picture.width};
}

void expect_made_from_field(const AVFrame& whole, int first_row, const std::function<std::vector<int>(int)>& line) {
  EXPECT_EQ(whole.interlaced_frame, 0);
  for (int row = first_row; row + 2 < whole.height; row += 2) {
    std::vector<int> between = line(row / 2);
    ASSERT_EQ(row_of(whole, row), between) << row;
    std::ranges::transform(between, line(row / 2 + 1), between.begin(), [](int a, int b) { return (a + b + 1) / 2; });
    ASSERT_EQ(row_of(whole, row + 1), between) << row;
  }
}

// Only SEI says that a picture is a field.
Entry without_sei(const Entry& frame) {
  constexpr unsigned kPrefixSei = 39;
  std::vector<std::byte> rest;
  for (const ByteView unit : media::made::units_of(frame.payload.view())) {
    if (std::to_integer<unsigned>(unit[0]) >> 1 != kPrefixSei) media::append_unit(rest, unit);
  }
  return {frame.header, Bytes::adopt(std::move(rest))};
}

TEST(PictureFormats, EachFieldOfHevcIsAWholePictureWithItsLinesInPlace) {
  for (int first_row : {0, 1}) {
    PictureDecoder decoder;
    PictureDecoder unaware;
    const std::string encoder = first_row == 0 ? "bframes=0:interlace=tff" : "bframes=0:interlace=bff";
    for (const media::made::Frame& frame : media::made::video(media::Codec::hevc, 8, encoder)) {
      const Entry entry{{.format = static_cast<uint32_t>(media::Codec::hevc), .key = frame.key},
                        Bytes::copy_of(frame.bytes)};
      const Picture whole = decoder.decode(entry).value();
      const Picture field = unaware.decode(without_sei(entry)).value();
      EXPECT_EQ(field->interlaced_frame, 1);  // as its SPS says
      ASSERT_EQ(whole->height, 2 * field->height);
      expect_made_from_field(*whole, first_row, [&](int row) { return row_of(*field, row); });
      first_row = 1 - first_row;
    }
  }
}

TEST(PictureFormats, AnInterlacedPictureIsMadeProgressiveFromItsFirstField) {
  const Picture both = pictures_of("tff=1").back();
  for (const int first : {0, 1}) {
    const auto whole = progressive_from(*both, first == 0 ? media::Scan::top_first : media::Scan::bottom_first);
    ASSERT_EQ(whole->height, both->height);
    expect_made_from_field(*whole, first, [&](int row) { return row_of(*both, 2 * row + first); });
  }
}

TEST(PictureFormats, PixelsAreMadeSquareOnlyOnRequest) {
  EXPECT_EQ(pictures_of("sar=3/2", Pixels::square).front()->width, 96);
  EXPECT_EQ(pictures_of("sar=3/2").front()->width, 64);
  EXPECT_EQ(pictures_of("keyint=30", Pixels::square).front()->width, 64);
}

TEST(PictureFormats, GreyKeepsItsLevelsInEitherRange) {
  for (const auto& [range, level] :
       {std::pair(AVCOL_RANGE_MPEG, 16), {AVCOL_RANGE_MPEG, 235}, {AVCOL_RANGE_JPEG, 255}}) {
    const media::Owned<AVFrame> grey(av_frame_alloc());
    grey->width = grey->height = 16;
    grey->format = AV_PIX_FMT_GRAY8;
    grey->color_range = range;
    ASSERT_EQ(av_frame_get_buffer(grey.get(), 0), 0);
    std::memset(grey->buf[0]->data, level, grey->buf[0]->size);
    const auto shown = converted(*grey, AV_PIX_FMT_YUV444P);
    EXPECT_EQ(std::pair(shown->color_range, int{shown->data[0][0]}), std::pair(range, level));
  }
}

}  // namespace
}  // namespace framealign::switcher
