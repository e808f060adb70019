#include "media/out/ts/ts_batcher.h"

#include <gtest/gtest.h>

#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/out/silence.h"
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

TEST(TsTimeline, ATickDoesNotDependOnCamerasOfAnotherFamily) {
  TsTimeline timeline;
  const ClusterTime tick(100s);
  timeline.as_first_given(tick, {60, 1});
  EXPECT_EQ(timeline.as_first_given(tick + 500us, {60000, 1001}), tick + 500us);
  EXPECT_EQ(timeline.as_first_given(tick + 500us, {30, 1}), tick);
}

TEST(TsTimeline, AReplayLeavesOutTheTimeThatANewEraSkipped) {
  View view;
  view.skips = {{ClusterTime(50s), 10s, 2, true}, {ClusterTime(112s), 10s, 3, true}};
  TsTimeline replay(ClusterTime(100s), 1);
  EXPECT_EQ(replay.without_skips(view, ClusterTime(102s)), ClusterTime(102s));
  EXPECT_EQ(replay.without_skips(view, ClusterTime(113s)), ClusterTime(103s));
  EXPECT_EQ(TsTimeline().without_skips(view, ClusterTime(113s)), ClusterTime(113s));
}

// Each picture's stamp and the hash of its first row, as a stock decoder shows them.
std::vector<std::pair<int64_t, uint64_t>> shown(const std::vector<made::Frame>& frames) {
  const Owned<AVCodecContext> decoder(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)));
  EXPECT_EQ(avcodec_open2(decoder.get(), nullptr, nullptr), 0);
  const Owned<AVFrame> picture(av_frame_alloc());
  std::vector<std::pair<int64_t, uint64_t>> pictures;
  const auto decode = [&](const AVPacket* packet) {
    avcodec_send_packet(decoder.get(), packet);
    while (avcodec_receive_frame(decoder.get(), picture.get()) >= 0)
      pictures.emplace_back(picture->pts, hash_of(std::as_bytes(std::span(picture->data[0], picture->width))));
  };
  for (const made::Frame& frame : frames) {
    const Owned<AVPacket> packet = packet_of(frame.bytes);
    packet->pts = frame.pts;
    decode(packet.get());
  }
  decode(nullptr);
  return pictures;
}

// With the frames from `from` to the keyframe `until` left out, and any that are shown before that one.
std::vector<made::Frame> served_around_a_gap(const std::vector<made::Frame>& frames, size_t from, size_t until) {
  const Camera camera{"camera"};
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {camera.name}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("output").start_process(), TsBatcher::Opening::kept);
  std::vector<made::Frame> served;
  for (size_t at = 0; at < frames.size(); ++at) {
    if (at >= from && frames[at].pts < frames[until].pts) continue;
    EntryHeader header{.run = 1, .index = at, .seq = at, .key = frames[at].key};
    header.format = static_cast<uint32_t>(Codec::h264);
    batcher.take({.to_decode = {{&camera, header, Bytes::copy_of(frames[at].bytes)}}}, {});
    const Bytes payload = batcher.take_kept({}).value_or(TsBatch()).samples.at(0).second.payload;
    served.push_back({{payload.view().begin(), payload.view().end()}, frames[at].pts});
  }
  return served;
}

TEST(TsBatcher, AnOpenH264GopAfterAGapPlaysInItsPlace) {
  for (const char* more : {"", ":slices=3", ":interlaced=1", ":b-pyramid=none"}) {
    const auto frames = made::video(Codec::h264, 120, std::string("keyint=20:bframes=3:b-adapt=0:open-gop=1") + more);
    const auto whole = shown(frames);
    for (size_t until = 30; until < 100; ++until) {
      for (size_t from = 5; frames[until].key && from < 25; ++from) {
        SCOPED_TRACE(fmt::format("{} from {} to {}", more, from, until));
        const std::vector<made::Frame> served = served_around_a_gap(frames, from, until);
        const auto pictures = shown(served);
        ASSERT_EQ(pictures.size(), served.size());
        ASSERT_TRUE(std::ranges::is_sorted(pictures));
        ASSERT_TRUE(std::ranges::includes(whole, pictures));
      }
    }
  }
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

TEST(TsBatcher, MonoAndStereoOpusShareAPidAndSurroundHasAnother) {
  const Camera camera{"camera"};
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {camera.name}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("output").start_process(), TsBatcher::Opening::kept);
  for (const int channels : {2, 1, 2, 6}) {
    const Frame frame{&camera, {.run = 1, .format = opus_format(channels)}, Bytes::copy_of(bytes_of("\xf8\xff\xfe"))};
    EXPECT_EQ(batcher.would_move({0, 1}, frame), channels == 6);
    batcher.take({.to_decode = {frame}}, {});
    const Program::Track track = batcher.take_kept({}).value_or(TsBatch()).programs->front().tracks[1];
    EXPECT_EQ(track.variants.at(track.current).pid, channels == 6 ? 0x901 : 0x101);
    EXPECT_EQ(track.format().setup, sound_setup(opus_format(channels), {}));
  }
}

TEST(TsBatcher, OnlyAStreamThatHadSoundsFormerCodecGoesOnWithItAsSilence) {
  const Camera camera{"camera"};
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {camera.name}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("output").start_process(), TsBatcher::Opening::kept);
  TsMuxer running;
  TsMuxer joined;
  std::map<const TsMuxer*, std::set<size_t>> tracks;
  for (uint64_t index = 0; index < 10; ++index) {
    const ClusterTime time(100s + 20ms * index);
    const EntryHeader header{1, index, index, time, time, time,    time,
                             0, 1,     0,     0,    0,    {50, 1}, opus_format(index == 0 ? 6 : 1)};
    batcher.take({.to_decode = {{&camera, header, Bytes::copy_of(bytes_of("\xf8\xff\xfe"))}}}, {});
    const TsBatch batch = batcher.take_kept({}).value_or(TsBatch());
    for (TsMuxer* muxer : {&running, &joined}) {
      if (index == 0 && muxer == &joined) continue;
      ASSERT_TRUE(muxer->write(
          batch, [&](const Sample& sample, const auto& /*packets*/) { tracks[muxer].insert(sample.track); }));
    }
  }
  EXPECT_EQ(tracks[&running], (std::set<size_t>{1, former_track(1, 0)}));
  EXPECT_EQ(tracks[&joined], std::set<size_t>{1});
}

TEST(TsBatcher, EveryPidOfSoundGoesOnInOneVersionOfTheTableThroughAnyChangesOfCodec) {
  const Camera camera{"camera"};
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {camera.name}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("output").start_process(), TsBatcher::Opening::kept);
  TsMuxer muxer;
  std::set<int> layouts;
  std::set<uint32_t> versions;
  uint64_t index = 0;
  for (const int channels : {2, 6, 4, 2, 3, 5, 7, 8, 4}) {
    layouts.insert(channels);
    std::map<uint32_t, int> frames_by_pid;
    for (int frame = 0; frame < 20; ++frame, ++index) {
      EntryHeader header{.run = 1, .index = index, .seq = index, .rate = {50, 1}, .format = opus_format(channels)};
      header.instant = header.capture = ClusterTime(100s + 20ms * index);
      batcher.take({.to_decode = {{&camera, header, Bytes::copy_of(bytes_of("\xf8\xff\xfe"))}}}, {});
      const std::vector<std::byte> packets = muxer.write(batcher.take_kept({}).value_or(TsBatch())).value();
      for (size_t at = 0; at < packets.size(); at += 188) {
        BitReader packet(ByteView(packets).subspan(at));
        const bool starts_unit = packet.skip(9).bits(1) != 0;
        const uint32_t pid = packet.skip(1).bits(13);
        const bool has_adaptation = (packet.bits(8) & 0x20) != 0;
        if (has_adaptation) packet.skip(size_t{8} * packet.bits(8));
        if (pid == 0x1000) versions.insert(packet.skip(50).bits(5));
        if (pid > 0x100 && pid != 0x1000 && starts_unit) ++frames_by_pid[pid];
      }
    }
    std::erase_if(frames_by_pid, [](const auto& each) { return each.second < 3; });
    EXPECT_EQ(frames_by_pid.size(), layouts.size()) << index;
  }
  EXPECT_EQ(versions.size(), 1);
}

TEST(SilenceFiller, GoesByTheLengthOfEachOpusFrame) {
  const Camera track{"cam.audio"};
  const EntryHeader header{.capture = ClusterTime(100s), .rate = {48000, 960}, .format = opus_format(1)};
  SilenceFiller filler;
  filler.note({&track, header, Bytes::copy_of(bytes_of("\x18\x01\x02"sv))});  // of 60 ms
  Group group;
  filler.fill(header.capture + 60ms, track, group);
  EXPECT_EQ(group.to_decode.size(), 0U);
}

TEST(TsBatcher, ASparesFramesAreNotMissed) {
  const Camera camera{"cam"};
  sim::World world;
  int lines = 0;
  world.on_log = [&](const sim::Process& /*process*/, Severity /*severity*/, std::string_view /*text*/) { ++lines; };
  TsTimeline timeline;
  TsBatcher batcher(
      {camera.name}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("output").start_process());
  for (const auto& [reason, expected] : {std::pair(GapReason::superseded, 0), {GapReason::lost, 1}}) {
    batcher.take({.gaps = {{.camera = &camera, .reason = reason}}}, {});
    EXPECT_EQ(lines, expected);
  }
}

}  // namespace
}  // namespace framealign::media
