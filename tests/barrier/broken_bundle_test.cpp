#include <gtest/gtest.h>

#include "playout/barrier/camera_release.h"

namespace framealign {
namespace {

constexpr RunId kRun = first_run_of(9);
constexpr FrameRate kRate{100, 1};

ClusterTime instant_of(uint64_t seq) { return ClusterTime(1s) + kRate.period() * seq; }

// An agent died while it sent I0 P3 B1 B2, and the last was never saved.
TEST(BrokenBundle, ItsSavedFramesAreGivenAndAreNotCalledLost) {
  const ReleaseRules rules{.sealed = instant_of(0) - 1ns, .keep_unaligned = true};
  CameraRelease track({.camera = "camera"}, 0, rules);
  track.subscribe(instant_of(0));
  for (uint8_t index = 0; const uint64_t seq : {0, 3, 1}) {
    EntryHeader header{kRun, index, seq, instant_of(std::min<uint64_t>(index, 1)), instant_of(seq)};
    header.rate = kRate;
    header.key = index == 0;
    header.bundle_offset = header.key ? 0 : index - 1;
    header.bundle_size = header.key ? 1 : 3;
    track.accept({header}, std::nullopt);
    ++index;
  }
  Group first{.instant = instant_of(0)};
  track.seal(first, kRun);
  track.give_up_before({kRun, 4}, GapReason::lost);
  Group second{.instant = instant_of(4)};
  track.seal(second, kRun);

  std::string story;
  for (const Gap& gap : second.gaps)
    story += fmt::format("[{}-{} {}] ", gap.first_seq, gap.last_seq, name_of(gap.reason));
  for (const Frame& frame : second.unaligned) story += fmt::format("{} ", frame.header.seq);
  EXPECT_EQ(story, "[1-1 awaiting_keyframe] [2-2 lost] [3-3 awaiting_keyframe] 1 3 ");
}

}  // namespace
}  // namespace framealign
