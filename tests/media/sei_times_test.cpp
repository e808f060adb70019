#include "media/common/sei_times.h"

#include <gmock/gmock.h>

#include "made_streams.h"
#include "media/common/frame_numbers.h"
#include "media/timing/sei_stamper.h"

namespace framealign::media {
namespace {

using made::Buffer;
using Fields = std::vector<std::pair<uint64_t, int>>;  // values, and their widths in bits

Buffer bytes_with(const Fields& fields) {
  Buffer bytes;
  size_t count = 0;
  for (auto [value, width] : fields) {
    for (; width-- > 0; ++count) {
      if (count % 8 == 0) bytes.emplace_back();
      bytes.back() |= static_cast<std::byte>((value >> width & 1) << (7 - count % 8));
    }
  }
  return bytes;
}

// The picture, with this message in place of its own SEI.
Buffer with_sei(Codec codec, ByteView picture, unsigned type, const Buffer& message) {
  Buffer body = bytes_with({{type, 8}, {message.size(), 8}});
  body.insert(body.end(), message.begin(), message.end());
  body.push_back(std::byte{0x80});
  Buffer unit = codec == Codec::h264 ? bytes_with({{6, 8}}) : bytes_with({{39, 7}, {1, 9}});
  for (const std::byte byte : body) {
    if (byte <= std::byte{3} && text_of(unit).ends_with(std::string_view("\0\0", 2))) unit.push_back(std::byte{3});
    unit.push_back(byte);
  }
  const PictureHead head = read_picture_head(codec, picture);
  Buffer out;
  for (const ByteView set : head.parameter_sets) append_unit(out, set);
  append_unit(out, unit);
  std::ranges::copy(picture.subspan(head.slice_at.value_or(0)), std::back_inserter(out));
  return out;
}

std::string timecode_by_libavcodec(Codec codec, ByteView picture) {
  const AVCodec* decoder = avcodec_find_decoder(id_of(codec));
  const Owned<AVCodecContext> context(avcodec_alloc_context3(decoder));
  const Owned<AVFrame> frame(av_frame_alloc());
  EXPECT_EQ(avcodec_open2(context.get(), decoder, nullptr), 0);
  avcodec_send_packet(context.get(), packet_of(picture).get());
  avcodec_send_packet(context.get(), nullptr);
  EXPECT_EQ(avcodec_receive_frame(context.get(), frame.get()), 0);
  const AVDictionaryEntry* entry = av_dict_get(frame->metadata, "timecode", nullptr, 0);
  return entry == nullptr ? "" : entry->value;
}

Fields operator+(Fields first, const Fields& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// From its counting type on.
Fields whole_timecode() { return {{0, 5}, {0b100, 3}, {5, 8}, {40, 6}, {39, 6}, {20, 5}}; }
constexpr Timecode kTimecode{(20 * 60 + 39) * 60 + 40, 5};

TEST(SeiTimes, ReadsH264AsLibavcodecDoesWhateverItsSpsPutsFirst) {
  for (const std::string options : {"pic-struct=1", "pic-struct=1:nal-hrd=vbr:vbv-maxrate=500:vbv-bufsize=500",
                                    "pic-struct=1:sar=7/5:overscan=show:colorprim=bt709:chromaloc=2:crop-rect=2,2,2,2",
                                    "tff=1:cqm=jvt:nal-hrd=cbr:bitrate=500:vbv-maxrate=500:vbv-bufsize=500"}) {
    const Buffer plain = made::video(Codec::h264, 1, options).at(0).bytes;
    EXPECT_FALSE(SeiTimeReader(Codec::h264).read(read_picture_head(Codec::h264, plain)).timecode);
    int matches = 0;
    for (int delay_bits = 0; delay_bits < 64; ++delay_bits) {
      const Fields fields = Fields{{0, delay_bits}, {0, 4}, {0b1000, 4}} + whole_timecode() + Fields{{1, 25}};
      const Buffer picture = with_sei(Codec::h264, plain, 1, bytes_with(fields));
      if (timecode_by_libavcodec(Codec::h264, picture) != "20:39:40:05") continue;
      ++matches;
      EXPECT_EQ(SeiTimeReader(Codec::h264).read(read_picture_head(Codec::h264, picture)).timecode, kTimecode)
          << options;
    }
    EXPECT_EQ(matches, 1) << options;
  }
}

TEST(SeiTimes, ReadsHevcAndKeepsTheUnitsThatALabelLeavesOut) {
  const Buffer plain = made::video(Codec::hevc, 1, "").at(0).bytes;
  SeiTimeReader reader(Codec::hevc);
  const auto picture_with = [&](const Fields& label) {
    return with_sei(Codec::hevc, plain, 136, bytes_with(Fields{{0b0110, 4}} + label + Fields{{1, 6}}));
  };
  const auto read = [&](const Fields& label) {
    return reader.read(read_picture_head(Codec::hevc, picture_with(label))).timecode;
  };
  const Fields whole{{0, 5}, {0b100, 3}, {5, 9}, {40, 6}, {39, 6}, {20, 5}};
  const Fields only_frames{{0, 5}, {0, 3}, {6, 9}, {0, 1}};
  EXPECT_EQ(timecode_by_libavcodec(Codec::hevc, picture_with(whole)), "20:39:40:05");
  EXPECT_FALSE(read(only_frames));
  EXPECT_EQ(read(whole), kTimecode);
  EXPECT_EQ(read(only_frames), (Timecode{kTimecode.second, 6}));
  EXPECT_EQ(read({{4, 5}, {0, 3}, {0, 9}, {1, 1}, {41, 6}, {0, 1}}), (Timecode{kTimecode.second + 1, 0, true}));
  EXPECT_FALSE(read({{0, 5}, {0b100, 3}, {5, 9}, {40, 6}, {39, 6}, {24, 5}}));
}

// Its label for that second of the day, with only so many of its units.
Fields partial_timecode(int32_t second, int32_t frame, int units) {
  Fields fields{{0, 5}, {0, 3}, {frame, 9}};
  for (int unit = 0; unit < units; ++unit, second /= 60)
    fields = fields + Fields{{1, 1}, {second % 60, unit < 2 ? 6 : 5}};
  return units < 3 ? fields + Fields{{0, 1}} : fields;
}

TEST(SeiTimes, UnitsThatAreLeftOutMayBeUnchangedOrZeroThroughMidnight) {
  constexpr int32_t kDay = 86'400;
  const Buffer plain = made::video(Codec::hevc, 1, "").at(0).bytes;
  const WallTime midnight = nearest_local_time(0s, WallTime(1'799'500'000s));
  for (const auto& [leaves_out_zeros, first] : {std::pair(false, -3), {true, -3}, {true, 58}}) {
    SeiTimeReader reader(Codec::hevc);
    SeiStamper stamper(TimeSource::timecode, {25, 1});
    for (int number = 0; number < 25 * 70; ++number) {
      const int32_t second = (kDay + first + number / 25) % kDay;
      const int changed = number == 0 || second % 3600 == 0 ? 3 : 1 + static_cast<int>(second % 60 == 0);
      const int not_zero =
          static_cast<int>(second > 0) + static_cast<int>(second >= 60) + static_cast<int>(second >= 3600);
      const int units = leaves_out_zeros ? not_zero : changed * static_cast<int>(number % 25 == 0);
      const Buffer label =
          bytes_with(Fields{{0b0110, 4}} + partial_timecode(second, number % 25, units) + Fields{{1, 6}});
      const WallTime exposed = midnight + first * 1s + number * 40ms;
      const SeiTimes times = reader.read(read_picture_head(Codec::hevc, with_sei(Codec::hevc, plain, 136, label)));
      const Stamp stamp = stamper.add(TimelineTime(number * 40ms), times, exposed + 700ms);
      ASSERT_EQ(to_ms(WallTime(stamp.reading) - exposed), 0) << leaves_out_zeros << first << " at " << number;
    }
  }
}

TEST(SeiTimes, ReadsMisbInEachOfItsFormsAndNoneThatIsCutShort) {
  const Buffer plain = made::video(Codec::hevc, 1, "").at(0).bytes;
  const auto read = [&](const Buffer& message) {
    return SeiTimeReader(Codec::hevc)
        .read(read_picture_head(Codec::hevc, with_sei(Codec::hevc, plain, 5, message)))
        .misb;
  };
  const Fields count{{6, 16}, {0xff, 8}, {0, 16}, {0xff, 8}, {0, 16}, {0xff, 8}, {0, 16}};
  constexpr int64_t kCount = int64_t{6} << 48;
  Buffer h264 = bytes_with(Fields{{0x4d4953506d696372, 64}, {0x6f73656374696d65, 64}, {0x1f, 8}} + count);
  EXPECT_EQ(read(h264), (MisbTime{kCount * 1us, true}));
  EXPECT_EQ(read(bytes_with(Fields{{0xa8687dd4d7593758, 64}, {0xa5cef0338b6545f1, 64}, {0x9f, 8}} + count)),
            (MisbTime{kCount * 1us, false}));
  EXPECT_EQ(read(bytes_with(Fields{{0xcf848278ee23306c, 64}, {0x9265e8fef22fb8b8, 64}, {0x1f, 8}} + count)),
            (MisbTime{kCount * 1ns, true}));
  for (h264.pop_back(); !h264.empty(); h264.pop_back()) EXPECT_FALSE(read(h264));
}

}  // namespace
}  // namespace framealign::media
