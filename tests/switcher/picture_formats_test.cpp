#include <gtest/gtest.h>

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

TEST(PictureFormats, DISABLED_FieldsOfHevcAreNotCalledProgressive) {
  PictureDecoder decoder;
  for (const media::made::Frame& frame : media::made::video(media::Codec::hevc, 8, "interlace=tff:bframes=0")) {
    const EntryHeader header{.format = static_cast<uint32_t>(media::Codec::hevc), .key = frame.key};
    const Picture picture = decoder.decode({header, Bytes::copy_of(frame.bytes)}).value();
    EXPECT_TRUE(!picture || picture->interlaced_frame != 0);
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
