#include "media/out/ts_batcher.h"

#include <gtest/gtest.h>

#include "testbed/world/world.h"

namespace framealign::media {
namespace {

// A mosaic doubles a picture if two cameras' PTSs for one exposure differ at all.
TEST(TsBatcher, OneTickHasOnePtsThoughTheBeatIsRevisedBetweenItsFrames) {
  const Camera quick{"quick"};
  const Camera slow{"slow"};
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {quick.name, slow.name}, [&](const Camera& camera) { return Selection::Place{&camera == &slow ? 1U : 0U}; },
      timeline, world.add_computer("output").start_process());
  const auto frame_at = [](const Camera& camera, uint64_t index, ClusterTime tick) {
    EntryHeader header{.run = 1, .index = index, .seq = index, .key = true};
    header.format = static_cast<uint32_t>(Codec::h264);
    header.kind = EntryKind::aligned;
    header.capture = header.tick = tick;
    return Frame{&camera, header};
  };
  const Duration period = FrameRate().period();
  std::vector<int64_t> times;
  for (int index = 0; index < 600; ++index) {
    Group group;
    group.instant = ClusterTime(100s + index * period);
    const Duration revision = (index % 7 - 3) * 150us;
    group.to_decode = {frame_at(quick, index, group.instant), frame_at(slow, index, group.instant + revision)};
    const std::optional<TsBatch> batch = batcher.take(group, {});
    if (!batch) continue;
    ASSERT_EQ(batch->samples.size(), 2);
    ASSERT_EQ(batch->samples[0].second.pts, batch->samples[1].second.pts) << index;
    times.push_back(batch->samples[0].second.pts);
  }
  ASSERT_GT(times.size(), 400);
  EXPECT_NEAR(static_cast<double>(times.back() - times.front()) / static_cast<double>(times.size() - 1), 1500, 0.1);
}

}  // namespace
}  // namespace framealign::media
