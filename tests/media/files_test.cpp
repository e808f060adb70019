#include <gmock/gmock.h>

#include "media/out/decode_order.h"
#include "media/out/gap_index.h"

namespace framealign::media {
namespace {

using ::testing::ElementsAre;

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
  index.add_gap({&camera, 1, 10, Gap::kToEndOfRun, GapReason::late}, std::vector<uint64_t>{12, 13},
                [](uint64_t /*seq*/) { return "T"; });
  EXPECT_EQ(index.take(), "\"a\",T,2,no,late,1,10,11\n\"a\",T,2,yes,late,1,12,13\n\"a\",T,,no,late,1,14,\n");
}

}  // namespace
}  // namespace framealign::media
