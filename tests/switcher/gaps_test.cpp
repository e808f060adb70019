#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "media/made_streams.h"
#include "media/pictures/picture_decoder.h"

namespace framealign::switcher {
namespace {

using media::Codec;
using media::Picture;
using media::PictureDecoder;

std::vector<Entry> entries_of(Codec codec, int count, const std::string& encoder) {
  std::vector<Entry> entries;
  for (const media::made::Frame& frame : media::made::video(codec, count, encoder)) {
    entries.push_back({{.run = 1,
                        .index = entries.size(),
                        .instant = ClusterTime(frame.pts * 11us),
                        .format = static_cast<uint32_t>(codec),
                        .key = frame.key},
                       Bytes::copy_of(frame.bytes)});
  }
  return entries;
}

using Pictures = std::map<ClusterTime, std::vector<uint8_t>>;

Pictures decoded(const std::vector<Entry>& entries) {
  PictureDecoder decoder;
  Pictures pictures;
  for (const Entry& entry : entries) {
    const Picture picture = decoder.decode(entry).value_or(nullptr);
    for (ptrdiff_t row = 0; picture && row < picture->height; ++row) {
      std::copy_n(picture->data[0] + row * picture->linesize[0], picture->width,
                  std::back_inserter(pictures[entry.header.instant]));
    }
  }
  return pictures;
}

void expect_only_true_pictures_after_any_gap(const std::vector<Entry>& entries, size_t most_hidden) {
  const Pictures truth = decoded(entries);
  ASSERT_EQ(truth.size(), entries.size());
  for (const ptrdiff_t start : {0, 40}) {
    for (ptrdiff_t end = start + 1; end < std::ssize(entries); ++end) {
      if (!entries[end].header.key) continue;
      std::vector<Entry> given = entries;
      given.erase(given.begin() + start, given.begin() + end);
      const Pictures shown = decoded(given);
      EXPECT_TRUE(std::ranges::includes(truth, shown)) << "without " << start << " to " << end;
      EXPECT_GE(shown.size() + most_hidden, given.size());
    }
  }
}

TEST(PicturesAfterAGap, OpenGopsOfHevcAreWhole) {
  expect_only_true_pictures_after_any_gap(entries_of(Codec::hevc, 400, "keyint=60:bframes=3:b-adapt=0:open-gop=1"), 3);
}

TEST(PicturesAfterAGap, OpenGopsOfH264AreWhole) {
  expect_only_true_pictures_after_any_gap(entries_of(Codec::h264, 300, "keyint=30:bframes=3:b-adapt=0:open-gop=1"), 3);
}

// Noise is predicted only if it is coded coarsely. The recovery points have every value of frame_num.
TEST(PicturesAfterAGap, NoneIsShownUntilItIsRefreshed) {
  for (const std::string encoder :
       {"keyint=9:bframes=0", "keyint=16:bframes=0:slices=2", "keyint=15:bframes=2:b-adapt=0"})
    expect_only_true_pictures_after_any_gap(entries_of(Codec::h264, 260, encoder + ":intra-refresh=1:qp=48"), 9);
}

// `ingest` begins a run after a long still. It calls no recovery point there a keyframe, as HeldStill checks.
TEST(PicturesAfterAStill, NoneIsHiddenAtARecoveryPoint) {
  std::vector<Entry> entries = entries_of(Codec::h264, 60, "keyint=15:bframes=0:intra-refresh=1:qp=48");
  const Pictures truth = decoded(entries);
  ASSERT_EQ(truth.size(), entries.size());
  const auto next_run =
      std::ranges::find_if(entries.begin() + 1, entries.end(), [](const Entry& each) { return each.header.key; });
  for (auto each = next_run; each != entries.end(); ++each)
    std::tie(each->header.run, each->header.index) = std::pair(2, each - next_run);
  next_run->header.key = false;
  EXPECT_EQ(decoded(entries), truth);
}

}  // namespace
}  // namespace framealign::switcher
