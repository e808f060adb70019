#include <gmock/gmock.h>

#include "base/files/descriptor.h"
#include "io/harness.h"
#include "media/out/record_state.h"
#include "media/out/timecode.h"
#include "shoot.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using namespace shooting;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Era 2 takes over after 21 s, and is 10 s ahead.
void restart_all_nodes(Shoot& shoot, Duration step_of_the_day = {}, bool is_measured = true) {
  shoot.view.day.push_back({kStart + 31s, kNoon + 21s + step_of_the_day});
  shoot.view.day_lines = {{.start = kStart, .era = 1}, {kStart + 31s, kStart + 25s, kStart + 31s, 2}};
  shoot.view.skips.push_back({.to = kStart + 30s, .length = 10s, .era = 2, .measured = is_measured});
}

void play_through_the_restart(Shoot& shoot) {
  shoot.play(0s, 21s, 0s);
  shoot.era = 2;
  shoot.play(31s, 50s, 0s);
  shoot.cut(50s, true);
}

TEST(FileTimes, ClipsFromAroundARestartHaveTheirOwnExposuresWhetherOrNotTheMachineMissedIt) {
  for (const int kind : {0, 1, 2, 3}) {
    for (Duration start = 18s; start < 24s; start += 200ms) {
      SCOPED_TRACE(fmt::format("kind {}, from {} ms", kind, to_ms(start)));
      const auto on_cluster = [](Duration time) { return kStart + time + (time < 21s ? 0s : 10s); };
      Shoot shoot({{on_cluster(start), on_cluster(start + 2s)}});
      restart_all_nodes(shoot, {}, kind % 2 == 0);
      if (kind < 2) {
        play_through_the_restart(shoot);
      } else {
        shoot.play(0s, 40s, 0s);
        shoot.cut(50s, true);
      }
      ASSERT_EQ(shoot.files.size(), 1);
      EXPECT_EQ(shoot.files[0].layout.first_frame, frame_number_at(kNoon + start, shoot.rate));
      const auto is_shown = [](const Sample& sample) { return sample.track == 0 && sample.pts >= 0; };
      EXPECT_EQ(std::ranges::count_if(shoot.files[0].samples, is_shown), 51);
      EXPECT_THAT(shoot.counts(1), ElementsAre(101));
      EXPECT_THAT(shoot.gaps.rows(), IsEmpty());
    }
  }
}

TEST(FileTimes, ABundleThatStraddlesAJumpDoesNotStrayIntoAnEarlierClip) {
  Shoot shoot({{kStart + 14s, kStart + 16s}});
  restart_all_nodes(shoot);
  shoot.play(0s, 21s);
  shoot.era = 2;
  EntryHeader header = shoot.header_at(31040ms, shoot.pictures, static_cast<uint32_t>(Codec::h264), shoot.rate);
  header.key = false;
  header.bundle_time = kStart + 21s;
  header.bundle_size = 2;
  ++header.seq;
  shoot.writer->add({&shoot.camera, header, shoot.files.at(0).samples.at(0).payload}, 0, true);
  shoot.cut(50s, true);
  EXPECT_THAT(shoot.counts(0), ElementsAre(51));
  EXPECT_THAT(shoot.gaps.rows(), IsEmpty());
}

TEST(FileTimes, ATimeOfDayThatMovesAtARestartBeginsAFile) {
  for (const Duration step : {-60'000ms, -400ms, 5000ms}) {
    Shoot shoot;
    restart_all_nodes(shoot, step);
    play_through_the_restart(shoot);
    ASSERT_THAT(shoot.counts(0), ElementsAre(550, 450));
    EXPECT_THAT(shoot.counts(1), ElementsAre(1100, 900));
    EXPECT_EQ(time_of_frame(shoot.files[1].layout.first_frame, shoot.rate), kNoon + 22s + step);
    EXPECT_THAT(shoot.gaps.rows(), IsEmpty());
  }
}

TEST(FileTimes, ASlipOfOneFrameAtARestartIsNoHole) {
  Shoot shoot;
  shoot.view.day[0].wall += 15ms;
  restart_all_nodes(shoot, 25ms);
  play_through_the_restart(shoot);
  EXPECT_THAT(shoot.counts(0), ElementsAre(1000));
  EXPECT_THAT(shoot.gaps.rows(), IsEmpty());
}

// The most that a reader which counts samples is early.
int64_t worst_count_of(const CameraFileWriter::Passage& file) {
  int64_t worst = 0;
  for (int64_t counted = 0; const Sample& sample : file.samples) {
    if (sample.track == 1) worst = std::max(worst, sample.pts - std::exchange(counted, counted + sample.duration));
  }
  return worst;
}

TEST(FileTimes, SoundThatBeginsLateHasSilenceBeforeIt) {
  for (const Duration late : {100ms, 900ms, 5000ms}) {
    Shoot shoot;
    shoot.play(0s, 8s, late);
    shoot.cut(8s, true);
    EXPECT_THAT(shoot.counts(1), ElementsAre(400));
    EXPECT_EQ(worst_count_of(shoot.files.at(0)), 0);
  }
}

TEST(FileTimes, SoundOfASlowClockIsNeverAFrameEarlyEvenThroughRestarts) {
  Shoot shoot;
  for (int frame = 0; frame < 1000; ++frame) {
    shoot.add_sound(frame * 20'100us + frame % 3 * 2ms);
    if (frame % 100 != 99) continue;
    shoot.cut(30s, true);
    const Checkpoint saved{.cameras = {{"cam", {{{shoot.writer->state()}}}}}};
    const Checkpoint loaded = decode_checkpoint(encode_checkpoint(saved)).value_or(Checkpoint{});
    shoot.writer.emplace(loaded.cameras.at(0).reels.at(0).file.reel, std::nullopt, shoot.view, shoot.gaps);
  }
  EXPECT_THAT(shoot.counts(1), ElementsAre(1005));
  EXPECT_LT(worst_count_of(shoot.files.at(0)), 960);
}

// In frames of 119.88, from the timecode's digits alone.
int64_t count_of(WallTime exposure, int64_t fps) {
  const FrameRate rate{static_cast<uint32_t>(fps * 1000), 1001};
  const std::string timecode = timecode_of(frame_number_at(exposure, rate), rate);
  const auto digits = [&](size_t at) { return std::stoll(timecode.substr(at)); };
  const int64_t minutes = digits(0) * 60 + digits(3);
  return ((minutes * 60 + digits(6)) * fps + digits(9) - fps / 15 * (minutes - minutes / 10)) * (120 / fps);
}

TEST(FileTimes, DropFrameRatesAgreeOnEveryDate) {
  const InZone zone("UTC");
  for (int day = 0; day < 400; ++day) {
    for (Duration phase{}; phase < 34ms; phase += 2ms) {
      const WallTime exposure = kNoon + day * 24h + phase;
      ASSERT_LE(std::abs(count_of(exposure, 30) - count_of(exposure, 60)), 2) << day;
      ASSERT_LE(std::abs(count_of(exposure, 30) - count_of(exposure, 120)), 2) << day;
      const FrameRate rate{60000, 1001};
      const int64_t number = frame_number_at(exposure, rate);
      ASSERT_EQ(must(parse_time(timecode_of(number, rate), exposure, [&](WallTime) { return rate; })),
                time_of_frame(number, rate));
    }
  }
}

TEST(FileTimes, AClipOfSoundAloneHasItsTimecodeInAComment) {
  Shoot shoot({{kStart + 2s, kStart + 3s}});
  for (Duration at = 0s; at < 4s; at += kSoundPeriod) shoot.add_sound(at);
  shoot.cut(4s, true);
  const TempFolder folder;
  const auto movie = must(Movie::create(folder / "clip", Container::mp4, shoot.files.at(0).layout, false));
  for (const Sample& sample : shoot.files[0].samples) must(movie->write(sample));
  must(movie->finish());
  EXPECT_THAT(must(read_file(folder / "clip")), HasSubstr("12:00:02:00"));
}

}  // namespace
}  // namespace framealign::media
