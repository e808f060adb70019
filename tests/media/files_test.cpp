#include <gmock/gmock.h>

#include "media/out/gap_index.h"
#include "media/out/record/decodability.h"
#include "media/out/record/destination.h"

namespace framealign::media {
namespace {

using ::testing::ElementsAre;

// Each GOP is a keyframe, then a P-frame with the two B-frames before it.
EntryHeader header_with(uint64_t seq) {
  constexpr std::array<uint64_t, 4> kIndexInGop{0, 2, 3, 1};
  const uint64_t place = kIndexInGop[seq % 4];
  return {.run = 1,
          .index = seq / 4 * 4 + place,
          .seq = seq,
          .key = place == 0,
          .bundle_offset = static_cast<uint8_t>(place == 0 ? 0 : place - 1),
          .bundle_size = static_cast<uint8_t>(place == 0 ? 1 : 3)};
}

std::vector<uint64_t> decodable(std::initializer_list<uint64_t> given, std::optional<uint64_t> open_key = {}) {
  Decodability order;
  std::vector<uint64_t> seqs;
  for (const uint64_t seq : given) {
    EntryHeader header = header_with(seq);
    header.key = header.key || seq == open_key;
    if (order.admit(header, header.position() == order.next)) seqs.push_back(seq);
  }
  return seqs;
}

TEST(Decodability, AMissingReferenceCostsTheRestOfItsGop) {
  EXPECT_THAT(decodable({0, 1, 2, 4, 7, 5, 6}), ElementsAre(0, 4, 7, 5, 6));
}

TEST(Decodability, AnOpenGopLosesOnlyItsLeadingFrames) { EXPECT_THAT(decodable({3, 2, 4}, 3), ElementsAre(3, 4)); }

TEST(Names, StayTextInPathsAndCsv) {
  EXPECT_EQ(file_name_of("cam-1", 1, "mp4"), "cam-1.mp4");
  EXPECT_EQ(file_name_of("-../a b", 2, "mov"), "%2D%2E%2E%2Fa%20b.2.mov");
  EXPECT_NE(file_name_of("a.2", 1, "mp4"), file_name_of("a", 2, "mp4"));
  const std::string dots(127, '.');
  EXPECT_LT(file_name_of(dots + "a", 1, "mp4").size(), 255);
  EXPECT_NE(file_name_of(dots + "a", 1, "mp4"), file_name_of(dots + "b", 1, "mp4"));

  GapIndex index;
  index.add_hole("=a,\"b\"", "10:00:00:00", 5);
  EXPECT_EQ(index.rows(), "\"'=a,\"\"b\"\"\",10:00:00:00,5,no,hole,,,\n");
}

TEST(GapIndex, ALackHasItsReasonAndOnlyAnEndThatIsKnown) {
  EXPECT_EQ(GapIndex::row_of({"a", {1, 10, 12}, Standing::unavailable}, "T"), "\"a\",T,2,no,unavailable,1,10,11\n");
  EXPECT_EQ(GapIndex::row_of({"a", {1, 14, Stretch::kToEndOfRun}}, "T"), "\"a\",T,,no,pending,1,14,\n");
}

}  // namespace
}  // namespace framealign::media
