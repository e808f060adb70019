#include <gmock/gmock.h>

#include <random>

#include "media/in/rtp.h"
#include "media/in/ts_watcher.h"
#include "media/out/decode_order.h"
#include "media/out/gap_index.h"

namespace framealign::media {
namespace {

using ::testing::ElementsAre;

std::vector<std::byte> bytes(std::initializer_list<int> values) {
  std::vector<std::byte> all;
  for (const int value : values) all.push_back(static_cast<std::byte>(value));
  return all;
}

std::vector<std::byte> rtp_packet(int sequence, int ticks, bool marker, std::initializer_list<int> payload) {
  std::vector<std::byte> packet = bytes({0x80, marker ? 0xe0 : 0x60, 0, sequence, 0, 0, 0, ticks, 0, 0, 0, 7});
  std::ranges::copy(bytes(payload), std::back_inserter(packet));
  return packet;
}

TEST(Rtp, JoinsAggregatesAndFragmentsAtTheMarker) {
  RtpAssembler assembler(Codec::h264);
  EXPECT_TRUE(assembler.add(rtp_packet(1, 1, false, {24, 0, 2, 0x67, 1, 0, 2, 0x68, 2})).empty());
  EXPECT_TRUE(assembler.add(rtp_packet(2, 1, false, {0x7c, 0x85, 3})).empty());
  const RtpFrame frame = assembler.add(rtp_packet(3, 1, true, {0x7c, 0x45, 4})).at(0);
  EXPECT_EQ(frame.bytes, bytes({0, 0, 0, 1, 0x67, 1, 0, 0, 0, 1, 0x68, 2, 0, 0, 0, 1, 0x65, 3, 4}));
  const PictureHead head = read_picture_head(Codec::h264, frame.bytes);
  EXPECT_TRUE(head.key);
  EXPECT_EQ(head.parameter_sets, bytes({0, 0, 0, 1, 0x67, 1, 0, 0, 0, 1, 0x68, 2}));
}

TEST(Rtp, AFrameThatLacksAPacketIsLeftOutAndTheNextSaysSo) {
  RtpAssembler assembler(Codec::h264);
  assembler.add(rtp_packet(1, 1, false, {0x7c, 0x81, 3}));
  EXPECT_TRUE(assembler.add(rtp_packet(3, 1, true, {0x7c, 0x41, 5})).empty());
  EXPECT_TRUE(assembler.add(rtp_packet(4, 2, true, {0x41, 6})).at(0).after_loss);
  EXPECT_FALSE(assembler.add(rtp_packet(5, 3, true, {0x41, 7})).at(0).after_loss);
}

// The sanitizer build makes this a test of every bound.
TEST(Parsers, GarbageGivesNothingLargerThanItself) {
  std::mt19937 random(1);
  for (const Codec codec : {Codec::h264, Codec::hevc}) {
    RtpAssembler assembler(codec);
    for (int round = 0; round < 50000; ++round) {
      std::vector<std::byte> garbage = rtp_packet(round, round, true, {});
      garbage[0] |= static_cast<std::byte>(random() % 4 == 0 ? random() % 64 : 0);
      for (auto left = random() % 12; left > 0; --left) garbage.push_back(std::byte(random() >> (24 + random() % 8)));
      for (const RtpFrame& frame : assembler.add(garbage)) ASSERT_LE(frame.bytes.size(), 3 * garbage.size());
      ASSERT_LE(read_picture_head(codec, garbage).parameter_sets.size(), 2 * garbage.size());
      ASSERT_FALSE(first_adts_frame(garbage) || SenderReport::parse(garbage));
    }
  }
}

TEST(TsWatcher, SeesALossBetweenTwoFrames) {
  TsWatcher watcher;
  for (const int counter : {0, 1, 3, 4}) {
    std::vector<std::byte> packet = bytes({0x47, 0x41, 0x00, 0x10 | counter});
    packet.resize(188);
    watcher.feed(ByteView(packet).first(100));
    watcher.feed(ByteView(packet).subspan(100));
  }
  EXPECT_FALSE(watcher.take(0x100, 188).after_loss);
  EXPECT_TRUE(watcher.take(0x100, 376).after_loss);
  EXPECT_FALSE(watcher.take(0x100, 564).after_loss);
}

// Each GOP is a keyframe, then a P-frame with the two B-frames before it.
Frame frame_with(uint64_t seq) {
  constexpr std::array<uint64_t, 4> kIndexInGop{0, 2, 3, 1};
  const uint64_t place = kIndexInGop[seq % 4];
  return {.header = {.run = 1,
                     .index = seq / 4 * 4 + place,
                     .seq = seq,
                     .key = place == 0,
                     .bundle_offset = static_cast<uint8_t>(place == 0 ? 0 : place - 1),
                     .bundle_size = static_cast<uint8_t>(place == 0 ? 1 : 3)}};
}

std::vector<uint64_t> decodable(DecodeOrder& order, std::initializer_list<uint64_t> given) {
  DecodeOrder::Released released;
  for (const uint64_t seq : given) order.add_in_capture_order(frame_with(seq), seq, released);
  std::vector<uint64_t> seqs;
  seqs.reserve(released.decodable.size());
  for (const Frame& frame : released.decodable) seqs.push_back(frame.header.seq);
  return seqs;
}

TEST(DecodeOrder, GivesEachFrameOnceAcrossARestart) {
  DecodeOrder order({});
  EXPECT_THAT(decodable(order, {0, 1, 2, 3, 4, 5}), ElementsAre(0, 3, 1, 2, 4));
  EXPECT_EQ(order.oldest_group(), 5);
  DecodeOrder restarted(order.progress());
  EXPECT_THAT(decodable(restarted, {2, 3, 4, 5, 6, 7}), ElementsAre(7, 5, 6));
}

TEST(DecodeOrder, AMissingReferenceCostsTheRestOfItsGop) {
  DecodeOrder order({});
  EXPECT_THAT(decodable(order, {0, 1, 2, 4, 5, 6, 7}), ElementsAre(0, 4, 7, 5, 6));
}

TEST(DecodeOrder, AnOpenGopLosesOnlyItsLeadingFrames) {
  DecodeOrder order({});
  DecodeOrder::Released released;
  for (const uint64_t seq : {2, 3, 4}) {
    Frame frame = frame_with(seq);
    frame.header.key = seq == 3;
    order.add_in_capture_order(frame, seq, released);
  }
  ASSERT_EQ(released.decodable.size(), 2);
  EXPECT_EQ(released.undecodable.at(0).seq, 2);
}

TEST(Names, StayTextInPathsAndCsv) {
  EXPECT_EQ(file_name_of("cam-1", 1, "mp4"), "cam-1.mp4");
  EXPECT_EQ(file_name_of("-../a b", 2, "mov"), "%2D%2E%2E%2Fa%20b.2.mov");
  EXPECT_NE(file_name_of("a.2", 1, "mp4"), file_name_of("a", 2, "mp4"));
  const std::string dots(127, '.');
  EXPECT_LT(file_name_of(dots + "a", 1, "mp4").size(), 255);
  EXPECT_NE(file_name_of(dots + "a", 1, "mp4"), file_name_of(dots + "b", 1, "mp4"));

  GapIndex index;
  index.add_hole("=a,\"b\"", "10:00:00:00", 5);
  EXPECT_EQ(index.take(), "\"'=a,\"\"b\"\"\",10:00:00:00,5,no,hole,,,\n");
}

TEST(GapIndex, SaysThatAFrameIsInTheFileOnlyIfItCame) {
  const Camera camera{"a"};
  GapIndex index;
  index.add_gap({&camera, 1, 10, Gap::kToEndOfRun, GapReason::late}, std::vector<uint64_t>{12, 13}, "T");
  EXPECT_EQ(index.take(), "\"a\",T,2,no,late,1,10,11\n\"a\",T,2,yes,late,1,12,13\n\"a\",T,,no,late,1,14,\n");
}

}  // namespace
}  // namespace framealign::media
