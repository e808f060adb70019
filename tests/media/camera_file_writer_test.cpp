#include "media/out/record/camera_file_writer.h"

#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/out/mp4/fragments.h"
#include "media/out/record/camera_reels.h"
#include "media/out/timecode.h"
#include "media/project/project.h"
#include "shoot.h"
#include "time/beat/instants.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using namespace shooting;
using made::Buffer;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

Footage footage_of(Shoot& shoot, std::string camera) {
  const CameraFileWriter::Passage& file = shoot.files.at(0);
  const int64_t frames = (file.samples.back().pts / file.layout.ticks_per_frame()) + 1;
  const std::string rows = "\ntorn\t12:0" + shoot.writer->take_half_frame_rows();
  return {.camera = std::move(camera),
          .rate = shoot.rate,
          .first_frame = file.layout.first_frame,
          .length = flicks_of(frames, shoot.rate),
          .width = 16,
          .shifts = half_frames::parse(rows)[{"cam", timecode_of(file.layout.first_frame, shoot.rate)}]};
}

// The project's frame in which that picture begins, if it shows it.
std::optional<int64_t> place_of(const Shoot& shoot, size_t picture, const Project& project, size_t angle) {
  const CameraFileWriter::Passage& file = shoot.files.at(0);
  const Flicks into = flicks_of(file.samples.at(picture).pts / file.layout.ticks_per_frame(), shoot.rate);
  for (const Project::Shot& shot : project.angles.at(angle).shots) {
    if (shot.into_file <= into && into < shot.into_file + shot.length)
      return (shot.at + into - shot.into_file) / project.frame();
  }
  return std::nullopt;
}

// The house signal drifts through a whole frame of the time of day.
TEST(CameraFileWriter, AProjectHasAnExposureOfASlowCameraWithThatOfAFastOne) {
  for (const Duration period : {20'020us, 19'980us}) {
    for (const Duration phase : {1111us, 13'111us, 27'111us}) {
      Shoot fast({}, {50, 1});
      Shoot slow;
      for (int frame = 0; frame < 2000; ++frame) {
        fast.add_picture(phase + period * frame);
        if (frame % 2 == 0) slow.add_picture(phase + period * frame);
      }
      for (Shoot* shoot : {&fast, &slow}) shoot->cut(1min, true);
      const Project project = plan_project("", {footage_of(fast, "fast"), footage_of(slow, "slow")}, {}).value();
      ASSERT_EQ(project.angles.size(), 2);
      int apart = 0;
      for (size_t picture = 0; picture < 1000; ++picture)
        apart += place_of(slow, picture, project, 1) == place_of(fast, 2 * picture, project, 0) ? 0 : 1;
      EXPECT_LE(apart, period < 20ms ? 1 : 0) << "only where two pictures share a timecode";
      const std::vector<Project::Shot>& shots = project.angles[1].shots;
      EXPECT_LE(shots.size(), 4);
      for (size_t shot = 1; shot < shots.size(); ++shot) EXPECT_EQ(shots[shot].at, shots[shot - 1].end());
    }
  }
}

TEST(CameraFileWriter, AnEncoderThatReturnsWithOtherSoundStartsAFileWithAllOfIt) {
  Shoot shoot;
  shoot.play(0s, 4s, 0s);
  shoot.restart_encoder();
  shoot.channels = 2;
  shoot.play(5s, 11s, 5600ms);
  shoot.cut(11s, true);
  EXPECT_THAT(shoot.counts(0), ElementsAre(100, 150));
  EXPECT_THAT(shoot.counts(1), ElementsAre(200, 30 + 270));  // with silence before it
}

TEST(CameraFileWriter, AHoleInSoundIsFilledSoThatCountingSamplesKeepsTheTime) {
  Shoot shoot;
  shoot.play(0s, 4s, 0s);
  shoot.restart_encoder();
  shoot.play(7s, 10s, 7s);
  shoot.cut(10s, true);
  EXPECT_THAT(shoot.counts(0), ElementsAre(175));
  ASSERT_THAT(shoot.counts(1), ElementsAre(500));
  for (int64_t counted = 0; const Sample& sample : shoot.files[0].samples) {
    if (sample.track != 1) continue;
    ASSERT_EQ(sample.pts, std::exchange(counted, counted + sample.duration));
  }
}

TEST(CameraFileWriter, AHeaderHasItsPicturesParameterSetsOrSaysThatTheyVary) {
  for (const Codec codec : {Codec::h264, Codec::hevc}) {
    for (const bool restarts : {false, true}) {
      Shoot shoot;
      for (const uint64_t second : {0, 1}) {
        const Buffer bytes = made::video(codec, 1, second == 0 ? "bframes=0:ref=1" : "bframes=0:ref=4").at(0).bytes;
        const uint64_t index = restarts ? 0 : second;
        const EntryHeader header = shoot.header_at(5s * second, index, static_cast<uint32_t>(codec), shoot.rate);
        shoot.writer->add({&shoot.camera, header, Bytes::copy_of(bytes)}, 0, index > 0);
        if (restarts) shoot.restart_encoder();
      }
      const std::vector<CameraFileWriter::Passage> passages = shoot.writer->cut(kStart + 9s, true);
      ASSERT_EQ(passages.size(), restarts ? 2 : 1);
      EXPECT_EQ(passages.back().sets_vary, !restarts);
    }
  }
}

TEST(CameraFileWriter, AStretchOfUnsyncedFramesIsOneRow) {
  Shoot shoot;
  shoot.play(0s, 1s);
  shoot.kind = EntryKind::unsynced;
  shoot.play(1s, 9s);
  shoot.cut(9s, true);
  EXPECT_EQ(shoot.gaps.rows(), "\"cam\",12:00:01:00,200,yes,unsynced,1,25,224\n");
}

TEST(CameraFileWriter, AFileThatBeginsWithUnsyncedPicturesPutsThemOnTheBeatAsARunningOneDoes) {
  Shoot shoot;
  constexpr uint64_t kPeriod = uint64_t{20'000'000} << 32;
  shoot.view.beats = {{kPeriod, {}, {{{}, kStart + 12ms, kPeriod}}}};
  const Duration tick = next_tick(shoot.view, shoot.rate, kStart) - kStart;
  ASSERT_EQ(tick, 12ms);
  shoot.kind = EntryKind::unsynced;
  shoot.add_picture(tick + 12ms);
  shoot.cut(1s, true);
  EXPECT_EQ(shoot.files.at(0).layout.first_frame, frame_number_at(kNoon + tick, shoot.rate));
}

TEST(CameraFileWriter, SoundThatChangesWithinAGopWaitsForTheNextFile) {
  Shoot shoot;
  shoot.play(0s, 3s, 0s);
  shoot.channels = 2;
  const uint64_t first_waiting = shoot.sounds;
  shoot.play(3s, 3600ms, 0s);
  EXPECT_EQ(shoot.writer->state().tracks[1].order.next.index, first_waiting);
  EXPECT_TRUE(shoot.writer->waits_with(shoot.sound, {shoot.run, first_waiting}));
  shoot.play(3600ms, 6s, 0s);
  shoot.cut(6s, true);
  EXPECT_THAT(shoot.counts(1), ElementsAre(150, 150));
  EXPECT_THAT(shoot.gaps.rows(), IsEmpty());
}

TEST(CameraFileWriter, ABacklogsSoundMayComeBeforeItsPictures) {
  for (const bool is_clip : {false, true}) {
    Shoot shoot(is_clip ? std::optional(CameraFileWriter::Bounds{kStart, kStart + 2s}) : std::nullopt);
    for (Duration at = 0s; at < 2s; at += kSoundPeriod) shoot.add_sound(at);
    shoot.cut(60s);
    for (Duration at = 0s; at < 2s; at += shoot.rate.period()) shoot.add_picture(at);
    shoot.cut(60s, true);
    EXPECT_THAT(shoot.counts(1), ElementsAre(100));
  }
}

TEST(CameraFileWriter, SoundFromBeforeAFilesFirstKeyframeLeadsInOrGetsARow) {
  Shoot in_time;
  in_time.add_sound(900ms);
  in_time.play(1s, 2s, 1s);
  in_time.cut(2s, true);
  EXPECT_THAT(in_time.counts(1), ElementsAre(51 + 4));  // with silence from 920 ms to 1 s
  Shoot late;
  late.play(1s, 2s);
  late.add_sound(900ms);
  late.cut(2s, true);
  EXPECT_THAT(late.gaps.rows(), HasSubstr("1,no,awaiting_keyframe,1,0,0"));
}

TEST(CameraFileWriter, AClipKeepsTheLeadInOfACameraThatShowsAStill) {
  Shoot shoot(CameraFileWriter::Bounds{kStart + 10s, kStart + 13s});
  shoot.add_picture(0s);
  shoot.add_picture(40ms);
  shoot.cut(10s);
  shoot.play(12s, 13s);
  shoot.cut(13s, true);
  EXPECT_THAT(shoot.counts(0), ElementsAre(27));
}

TEST(CameraFileWriter, ADecoderIsNotMisledByAnOpenGopAfterAGap) {
  for (const Codec codec : {Codec::h264, Codec::hevc}) {
    const std::vector<made::Frame> frames = made::video(codec, 30, "keyint=12:bframes=2:b-adapt=0:open-gop=1");
    const Buffer& open = std::find_if(frames.begin() + 1, frames.end(), std::mem_fn(&made::Frame::key))->bytes;
    Shoot shoot;
    for (const Duration at : {0s, 5s}) {
      EntryHeader header = shoot.header_at(at, 0, static_cast<uint32_t>(codec), shoot.rate);
      header.decode_lead_us = 80'000;
      shoot.writer->add({&shoot.camera, header, Bytes::copy_of(at == 0s ? frames[0].bytes : open)}, 0, false);
      shoot.cut(at + 4s);
      shoot.restart_encoder();
    }
    ASSERT_EQ(shoot.files.size(), codec == Codec::hevc ? 1 : 2);
    const Buffer marked = codec == Codec::hevc ? hevc_with_broken_link(open) : open;
    EXPECT_TRUE(std::ranges::equal(shoot.files.back().samples.back().payload.view(), marked));
  }
}

TEST(CameraFileWriter, AClipListsWhatItLacksAtItsStartAndItsEnd) {
  Shoot shoot(CameraFileWriter::Bounds{kStart + 2s, kStart + 10s});
  shoot.play(0s, 1s);
  shoot.restart_encoder();
  shoot.play(5s, 8s);
  shoot.cut(11s, true);
  EXPECT_EQ(shoot.gaps.rows(), "\"cam\",12:00:02:00,75,no,hole,,,\n\"cam\",12:00:08:00,50,no,hole,,,\n");
}

TEST(CameraFileWriter, ALeadInAloneMakesNoClip) {
  Shoot shoot(CameraFileWriter::Bounds{kStart + 1200ms, kStart + 1900ms});
  shoot.play(0s, 1s);
  shoot.restart_encoder();
  shoot.play(2s, 3s);
  shoot.cut(3s, true);
  EXPECT_THAT(shoot.files, IsEmpty());
}

void expect_one_picture_each_period(const CameraFileWriter::Passage& file) {
  for (int64_t due = 0; const Sample& sample : file.samples) {
    if (sample.track != 0) continue;
    ASSERT_EQ(sample.pts, file.layout.ticks_per_frame() * due++);
  }
}

TEST(CameraFileWriter, AStepOfTheTimeOfDayMovesNothingWithinAFile) {
  for (const Duration step : {-60'000ms, -400ms, 5000ms}) {
    Shoot shoot;
    shoot.view.day.push_back({kStart + 3s, kNoon + 3s + step});
    shoot.play(0s, 6s, 0s);
    shoot.cut(6s, true);
    ASSERT_THAT(shoot.counts(0), ElementsAre(100, 50));
    EXPECT_THAT(shoot.counts(1), ElementsAre(200, 100));
    expect_one_picture_each_period(shoot.files[0]);
    EXPECT_EQ(time_of_frame(shoot.files[1].layout.first_frame, shoot.rate), kNoon + 4s + step);
  }
}

TEST(CameraFileWriter, AFileKeepsItsTimeOfDayWhenTheNodesForgetIt) {
  for (const Duration error : {-5000ms, -67ms, 67ms, 5000ms}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(fmt::format("{} ms, restart {}", error / 1ms, restarts));
      Shoot shoot;
      shoot.play(0s, 3s, 0s);
      shoot.cut(3s);
      shoot.view.day = {{kStart + 1min, kNoon + 1min + error}};
      shoot.view.day_lines = {{.start = kStart + 1min, .era = 2}};
      if (restarts)
        shoot.writer.emplace(CameraFileWriter::State(shoot.writer->state()), std::nullopt, shoot.view, shoot.gaps);
      shoot.play(3s, 7s, 0s);
      shoot.cut(7s, true);
      ASSERT_THAT(shoot.counts(0), ElementsAre(175));
      EXPECT_THAT(shoot.counts(1), ElementsAre(::testing::AnyOf(350, 351)));
      expect_one_picture_each_period(shoot.files[0]);
    }
  }
}

TEST(CameraFileWriter, ItRecallsThatTimeWhereverInABundleItStopped) {
  static const Bytes bytes = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
  for (uint64_t stops_at = 40; stops_at < 43; ++stops_at) {
    Shoot shoot;
    const Duration period = shoot.rate.period();
    for (uint64_t index = 0; index < 61; ++index) {
      if (index == stops_at) {
        shoot.cut(3s);
        shoot.view.day = {{kStart + 1min, kNoon + 65s}};
        shoot.view.day_lines = {{.start = kStart + 1min, .era = 2}};
        shoot.writer.emplace(CameraFileWriter::State(shoot.writer->state()), std::nullopt, shoot.view, shoot.gaps);
      }
      // After the keyframe, each picture is followed by two that are shown before it.
      const uint64_t offset = index == 0 ? 0 : (index - 1) % 3;
      const uint64_t seq = index == 0 ? 0 : index - offset + (offset + 2) % 3;
      EntryHeader header = shoot.header_at(period * seq, index, static_cast<uint32_t>(Codec::h264), shoot.rate);
      header.seq = seq;
      header.key = index == 0;
      header.bundle_offset = static_cast<uint8_t>(offset);
      header.bundle_size = index == 0 ? 1 : 3;
      header.bundle_time = kStart + period * (index - offset);
      shoot.writer->add({&shoot.camera, header, bytes}, 0, index > 0);
    }
    shoot.cut(4s, true);
    ASSERT_THAT(shoot.counts(0), ElementsAre(61));
    std::ranges::sort(shoot.files[0].samples, {}, &Sample::pts);
    expect_one_picture_each_period(shoot.files[0]);
  }
}

TEST(CameraFileWriter, AFileThatBeganByAGuessEndsWhenANodeBringsTheTimeOfDayBack) {
  Shoot shoot;
  shoot.play(0s, 3s);
  shoot.cut(3s);
  shoot.view.day = {{kStart, kNoon - 200ms}};
  shoot.view.day_lines = {{.start = kStart, .era = 1}};
  shoot.play(3s, 6s);
  shoot.cut(6s, true);
  ASSERT_THAT(shoot.counts(0), ElementsAre(100, 50));
  expect_one_picture_each_period(shoot.files[0]);
  EXPECT_EQ(time_of_frame(shoot.files[1].layout.first_frame, shoot.rate), kNoon + 3800ms);
}

TEST(CameraFileWriter, ANewErasJumpStartsNoFile) {
  Shoot shoot;
  shoot.view.day.push_back({kStart + 13s, kNoon + 3s});
  shoot.view.skips.push_back({.to = kStart + 13s, .length = 10s, .era = 2});
  shoot.play(0s, 3s, 0s);
  shoot.play(13s, 16s, 0s);
  shoot.cut(16s, true);
  EXPECT_THAT(shoot.counts(0), ElementsAre(150));
}

TEST(CameraFileWriter, FramesThatTheNextEraTimedFromFarBackHaveItsTimeOfDay) {
  Shoot shoot;
  shoot.view.day.push_back({kStart + 30s, kNoon + 20s});
  shoot.view.day_lines = {{.start = kStart, .era = 1}, {kStart + 30s, kStart + 25s, kStart + 30s, 2}};
  shoot.view.skips.push_back({.to = kStart + 29s, .length = 10s, .era = 2});
  shoot.era = 2;
  shoot.play(14s, 32s, 0s);
  shoot.cut(32s, true);
  ASSERT_THAT(shoot.counts(0), ElementsAre(450));
  EXPECT_EQ(shoot.files[0].layout.first_frame, frame_number_at(kNoon + 4s, shoot.rate));
}

TEST(CameraFileWriter, AClipFromAnOutageHasTheSameTimesOfDayInEitherEra) {
  for (const uint32_t era : {1, 2}) {
    Shoot shoot({{kStart + 8s, kStart + 10s}});
    shoot.view.day.push_back({kStart + 30s, kNoon + 20s});
    shoot.view.day_lines = {{.start = kStart, .era = 1}, {kStart + 30s, kStart + 25s, kStart + 30s, 2}};
    shoot.view.skips.push_back({.to = kStart + 29s, .length = 10s, .era = 2});
    shoot.era = era;
    shoot.play(4s, 24s, 0s);
    shoot.cut(24s, true);
    ASSERT_THAT(shoot.counts(0), ElementsAre(51)) << era;
    EXPECT_THAT(shoot.counts(1), ElementsAre(101)) << era;
    EXPECT_EQ(shoot.files[0].layout.first_frame, frame_number_at(kNoon + 8s, shoot.rate)) << era;
    EXPECT_EQ(shoot.files[0].samples[0].pts, 0) << era;
    EXPECT_THAT(shoot.gaps.rows(), IsEmpty()) << era;
  }
}

TEST(CameraFileWriter, AClipFindsAndDatesFramesOfAnEraThatOnlyTheirManifestRemembers) {
  Shoot shoot({{kStart + 2s, kStart + 4s, kNoon + 2s, kNoon + 4s}});
  Catalog catalog;
  const ManifestRun run{.camera = "cam", .run = 1, .eras = {{2, {kStart + 10s, kNoon}}}};
  ASSERT_TRUE(catalog.merge(record_of(Manifest{.source = 1, .version = 1, .machine = "stage", .runs = {run}})));
  shoot.eras.follow(catalog, shoot.view);
  shoot.era = 2;
  shoot.play(10s, 20s, 0s);
  shoot.cut(20s, true);
  ASSERT_THAT(shoot.counts(0), ElementsAre(51));
  EXPECT_EQ(shoot.files[0].layout.first_frame, frame_number_at(kNoon + 2s, shoot.rate));
}

TEST(CameraReels, ALackIsDatedByItsOwnEra) {
  Shoot shoot;
  shoot.view.day.push_back({kStart + 30s, kNoon + 20s});
  shoot.view.day_lines = {{.start = kStart, .era = 1}, {kStart + 30s, kStart + 25s, kStart + 30s, 2}};
  const std::array lacks{Lack{"cam", {1, 5, Stretch::kToEndOfRun}, Standing::lost, kStart + 31s, 1}};
  EXPECT_THAT(CameraReels("cam", {}, shoot.view, shoot.gaps).rows_of(lacks), HasSubstr("12:00:31"));
}

TEST(CameraFileWriter, AFileEndsWhereItsTimecodeCouldNotCountOn) {
  const auto files_across = [](WallTime moment, FrameRate rate) {
    Shoot shoot({}, rate);
    const InZone zone("CET-1CEST,M3.5.0,M10.5.0/3");
    shoot.view.day[0].wall = moment - 3s;
    shoot.play(0s, 6s);
    return shoot.files.size();
  };
  constexpr WallTime kSummerTime(1'774'746'000s);
  EXPECT_EQ(files_across(kSummerTime, {25, 1}), 2);
  EXPECT_EQ(files_across(kSummerTime - 2h, {25, 1}), 1);
  EXPECT_EQ(files_across(kSummerTime - 2h, {60000, 1001}), 2);
  EXPECT_EQ(files_across(kSummerTime - 3h, {60000, 1001}), 1);
}

TEST(CameraFileWriter, AnOpenGopLosesNoPictureWhereAFileEnds) {
  Shoot shoot;
  shoot.view.day.push_back({kStart + 1s, kNoon - 5s});
  shoot.play(0s, 1920ms);
  const Bytes bytes = shoot.files.at(0).samples.at(0).payload;
  for (const uint8_t rank : {2, 0, 1}) {
    EntryHeader header =
        shoot.header_at(1920ms + rank * 40ms, 48 + rank, static_cast<uint32_t>(Codec::h264), shoot.rate);
    header.key = rank == 2;
    header.bundle_offset = (rank + 1) % 3;
    header.bundle_size = 3;
    header.index = 48 + header.bundle_offset;
    shoot.writer->add({&shoot.camera, header, bytes}, 0, true);
  }
  shoot.cut(2s, true);
  EXPECT_THAT(shoot.counts(0), ElementsAre(51, 1));
}

TEST(CameraFileWriter, APauseFitsAFileWhateverNumbersStateTheRate) {
  Shoot shoot({}, {1'000'000'000, 33'333'333});
  shoot.play(0s, 1s);
  shoot.restart_encoder();
  shoot.play(30min, 30min + 1s);
  shoot.cut(31min, true);
  ASSERT_EQ(shoot.files.size(), 1);
  EXPECT_LT(shoot.files[0].samples.back().dts, INT32_MAX);
  EXPECT_TRUE(Fragments().next(Container::mp4, shoot.files[0].layout, shoot.files[0].samples));
}

TEST(Timecode, IsTheTimeOfDayAtAnyRate) {
  const InZone zone("UTC");
  for (const FrameRate rate : {FrameRate{24000, 1001}, {25, 2}, {151, 5}, {48000, 1001}, {60000, 1001}}) {
    EXPECT_THAT(timecode_of(frame_number_at(kNoon + 8h + 5500ms, rate), rate), ::testing::StartsWith("20:00:05"));
  }
}

TEST(Timecode, OfTwoMomentsWithOneTimeTheNearerIsMeant) {
  const InZone zone("CET-1CEST,M3.5.0,M10.5.0/3");
  constexpr WallTime kWinterTime(1'792'890'000s);  // 03:00 becomes 02:00
  EXPECT_EQ(must(parse_time_of_day("02:59:50", kWinterTime + 10s)), kWinterTime - 10s);
  EXPECT_EQ(must(parse_time_of_day("02:00:05", kWinterTime - 10s)), kWinterTime + 5s);
}

TEST(Timecode, AStartMayBeMostOfADayAgo) {
  const InZone zone("UTC");
  const auto at_25 = [](WallTime /*about*/) { return FrameRate{25, 1}; };
  EXPECT_EQ(must(parse_start("23:00:00:05", kNoon, at_25)), kNoon - 13h + 200ms);
  EXPECT_EQ(must(parse_start("13:30:00", kNoon, at_25)), kNoon - 22h - 30min);
  EXPECT_EQ(must(parse_start("12:30:00", kNoon, at_25)), kNoon + 30min);
}

TEST(SlotPicker, AgreesWithOneThatBeganAtALaterKeyframe) {
  constexpr Duration kPeriod = FrameRate{}.period();
  for (const Duration drift : {-3us, 3us}) {
    SlotPicker recording;
    SlotPicker clip;
    for (int frame = 0; frame < 6000; ++frame) {
      const Duration since = (kPeriod + drift) * (frame + 60);
      const EntryHeader header{
          .tick = ClusterTime(since / kPeriod * kPeriod), .capture = ClusterTime(since), .key = frame % 30 == 0};
      if (header.key) clip = {};
      ASSERT_EQ(recording.pick(header), clip.pick(header)) << frame;
    }
  }
}

}  // namespace
}  // namespace framealign::media
