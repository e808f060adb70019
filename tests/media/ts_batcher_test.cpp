#include "media/out/ts_batcher.h"

#include <gtest/gtest.h>

#include "testbed/world/world.h"

namespace framealign::media {
namespace {

using std::string_view_literals::operator""sv;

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

// What a replay of one track makes of the frames with these indexes.
std::vector<Sample> replayed(Codec codec, std::string_view payload, const std::vector<uint64_t>& indexes) {
  const Camera camera{"camera"};
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {camera.name}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("output").start_process(), TsBatcher::Opening::kept);
  std::vector<Sample> samples;
  const auto keep = [&](const std::optional<TsBatch>& batch) {
    for (auto& [program, sample] : batch.value_or(TsBatch()).samples) samples.push_back(std::move(sample));
  };
  for (const uint64_t index : indexes) {
    EntryHeader header{.run = 1, .index = index, .seq = index, .key = true};
    header.format = static_cast<uint32_t>(codec);
    header.instant = header.capture = header.tick = ClusterTime(100s + static_cast<int>(index) * 100ms);
    const Frame frame{&camera, header, Bytes::copy_of(bytes_of(payload))};
    keep(batcher.take({.instant = header.instant, .to_decode = {frame}}, {}));
  }
  keep(batcher.take_kept({}));
  return samples;
}

TEST(TsBatcher, AReplayOfSoundAloneHasItsFirstFrames) {
  const std::string_view frame = "\xff\xf1\x4c\x80\x01\x1f\xfc\0"sv;
  EXPECT_EQ(replayed(Codec::aac, frame, {0, 1, 2}).size(), 3);
  EXPECT_EQ(replayed(Codec::aac, frame, {0, 1, 2, 6, 7, 8, 12, 13}).size(), 8);
}

TEST(TsBatcher, AnOpenHevcKeyframeAfterAGapIsABrokenLink) {
  const std::string_view open = "\0\0\1\x2a\1*"sv;
  const std::vector<Sample> samples = replayed(Codec::hevc, open, {0, 1, 5, 6});
  ASSERT_EQ(samples.size(), 4);
  for (size_t at = 0; at < samples.size(); ++at)
    EXPECT_EQ(text_of(samples[at].payload.view()), at == 2 ? "\0\0\1\x20\1*"sv : open);
}

}  // namespace
}  // namespace framealign::media
