#include "apps/multiview/reel_filler.h"

#include <gtest/gtest.h>

#include "replay/numbered_ledger.h"

namespace framealign::multiview {
namespace {

using numbered::instant_of;

TEST(ReelFiller, EachPictureFromItsStartComesOnceWithItsReferencesOrIsNamed) {
  constexpr uint64_t kLost = 49;
  const std::vector<Entry> entries =
      numbered::pictures({"open", media::Codec::h264, "keyint=16:bframes=3:open-gop=1"}, 97, 0);
  for (int start = 20; start < 36; ++start) {
    ReelFiller filler("a", instant_of(start));
    for (const Entry& entry : entries) {
      if (entry.header.index != kLost) filler.tape()->add(entry);
    }
    std::set<uint64_t> decoded;
    std::vector<uint64_t> shown;
    size_t named = 0;
    for (const int through : {40, 41, 70, 96}) {
      filler.tape()->cover(instant_of(start), instant_of(through), {});
      for (const Group& group : filler.take_groups()) {
        for (const Frame& frame : group.to_decode) EXPECT_TRUE(decoded.insert(frame.header.index).second);
        for (const Frame& frame : group.frames) {
          EXPECT_TRUE(decoded.contains(frame.header.index) && decoded.contains(frame.header.bundle_first()));
          shown.push_back(frame.header.seq);
        }
        named += group.gaps.size();
      }
    }
    // The lost P-frame takes its bundle and the rest of its GOP, with the next keyframe's B-frames.
    EXPECT_EQ(named, 14);
    EXPECT_EQ(shown.size() + named + 1, 97 - start);
    EXPECT_EQ(shown.front(), start);
  }
}

TEST(ReelFiller, NoPictureBetweenItsFirstKeyframeAndItsStartIsLeftOut) {
  const std::vector<Entry> entries = numbered::pictures({"closed", media::Codec::h264, "keyint=16:bframes=3"}, 49, 0);
  for (int start = 16; start < 32; ++start) {
    ReelFiller filler("a", instant_of(start) + 5ms);
    for (const Entry& entry : entries) filler.tape()->add(entry);
    filler.tape()->cover(filler.through(), instant_of(48), {});
    size_t decoded = 0;
    for (const Group& group : filler.take_groups()) decoded += group.to_decode.size();
    EXPECT_EQ(decoded, 33) << start;
  }
}

TEST(ReelFiller, ADoubtedLastFrameIsNamedOnlyWhileItWouldBeShown) {
  std::vector<Entry> entries = numbered::pictures({"closed", media::Codec::h264, "keyint=16:bframes=3"}, 49, 0);
  entries.back().header.kind = EntryKind::unsynced;
  for (const int start : {48, 400}) {
    ReelFiller filler("a", instant_of(start) + 5ms);
    for (const Entry& entry : entries) filler.tape()->add(entry);
    filler.tape()->cover(filler.through(), instant_of(500), {});
    size_t named = 0;
    for (const Group& group : filler.take_groups()) named += group.gaps.size();
    EXPECT_EQ(named, start == 48 ? 1 : 0) << start;
  }
}

}  // namespace
}  // namespace framealign::multiview
