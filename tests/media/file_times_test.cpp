#include <gmock/gmock.h>

#include <random>

#include "base/files/descriptor.h"
#include "io/harness.h"
#include "media/out/record/held_picture.h"
#include "media/out/record/record_state.h"
#include "media/out/timecode.h"
#include "media/out/ts/ts_batcher.h"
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

TEST(FileTimes, AShortHoleInSoundOfGuessedTimeIsFilled) {
  Shoot shoot;
  shoot.kind = EntryKind::unsynced;
  for (Duration at = 0s; at < 4s; at += kSoundPeriod) {
    if (at % shoot.rate.period() == 0ns) shoot.add_picture(at);
    if (at < 2s || at >= 2200ms) shoot.add_sound(at);
  }
  shoot.cut(4s, true);
  EXPECT_THAT(shoot.counts(1), ElementsAre(200));
}

TEST(FileTimes, AShortHoleIsFilledInItsPlaceButLateGuessesAreNone) {
  Shoot shoot;
  shoot.kind = EntryKind::unsynced;
  for (Duration at = 0s; at < 8s; at += kSoundPeriod) {
    if (at % shoot.rate.period() == 0ns) shoot.add_picture(at);
    if (at < 5s || at >= 5100ms) shoot.add_sound(at + (at >= 4s && at < 4400ms ? (4400ms - at) / 2 : 0ns));
    if (at % 100ms == 0ns) shoot.cut(at);
  }
  shoot.cut(8s, true);
  ASSERT_THAT(shoot.counts(1), ElementsAre(400));
  for (int64_t counted = 0; const Sample& sample : shoot.files.at(0).samples) {
    if (sample.track != 1) continue;
    ASSERT_TRUE(counted < 225 * sample.duration || sample.pts == counted) << counted;
    counted += sample.duration;
  }
}

// `ingest` sends half a bundle at a long still, and the encoder lets go of its B-frames afterwards.
TEST(FileTimes, BFramesFromBeforeAStillKeepTheirPlaces) {
  using Bundles = std::vector<std::vector<int>>;  // of exposures, in decode order
  const Bytes bytes = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
  for (const auto& [before, after] :
       {std::pair<Bundles, Bundles>({{8}}, {{6, 5}, {7}}), {{{8, 6}}, {{5}, {7}}}, {{{8, 6, 5}}, {{7}}}}) {
    Shoot shoot;
    std::vector<int64_t> exposures;
    const auto add = [&](const Bundles& bundles) {
      for (const std::vector<int>& bundle : bundles) {
        const uint64_t first = shoot.pictures;
        for (const int exposure : bundle) {
          EntryHeader header =
              shoot.header_at(exposure * 40ms, shoot.pictures++, static_cast<uint32_t>(Codec::h264), shoot.rate);
          header.seq = first + std::ranges::count_if(bundle, [&](int other) { return other < exposure; });
          header.key = exposure == 0;
          header.bundle_offset = static_cast<uint8_t>(header.index - first);
          header.bundle_size = static_cast<uint8_t>(bundle.size());
          header.bundle_time = kStart + std::ranges::min(bundle) * 40ms;
          header.decode_lead_us = static_cast<uint32_t>((exposure + 2 - std::ssize(exposures)) * 40'000);
          shoot.writer->add({&shoot.camera, header, bytes}, 0, !header.key);
          exposures.push_back(exposure);
        }
      }
    };
    add({{0}, {4, 2, 1, 3}});
    add(before);
    shoot.cut(10s);
    shoot.restart_encoder();
    add(after);
    add({{12, 10, 9, 11}});
    shoot.cut(20s, true);
    std::vector<int64_t> shown;
    for (int64_t dts = TrackClock::kNever; const Sample& sample : shoot.files.at(0).samples) {
      EXPECT_GT(sample.dts, std::exchange(dts, sample.dts));
      EXPECT_LE(sample.dts, sample.pts);
      shown.push_back(sample.pts / sample.duration);
    }
    EXPECT_EQ(shown, exposures);
    EXPECT_THAT(shoot.gaps.rows(), IsEmpty());
  }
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

TEST(FileTimes, SoundOfAFastClockGoesOnInANewFileWithAllOfItsFrames) {
  Shoot shoot;
  for (int frame = 0; frame < 5000; ++frame) shoot.add_sound(frame * 19'990us);
  shoot.cut(100s, true);
  EXPECT_THAT(shoot.counts(1), ElementsAre(4000, 1000));
  Shoot wild;
  for (int frame = 0; frame < 500; ++frame) wild.add_sound(frame * 19'600us);
  wild.cut(100s, true);
  EXPECT_THAT(wild.gaps.rows(), HasSubstr("yes,surplus"));
}

TEST(FileTimes, TracksOfSoundAloneShareAFileThoughTheyComeInTurn) {
  Shoot shoot;
  const Camera second{"cam.audio2"};
  for (uint64_t slice = 0; slice < 500; slice += 100) {
    for (uint64_t frame = slice; frame < slice + 100; ++frame) shoot.add_sound(frame * kSoundPeriod);
    for (uint64_t frame = slice; frame < slice + 100; ++frame) {
      const EntryHeader header = shoot.header_at(frame * kSoundPeriod, frame, opus_format(1), {50, 1});
      shoot.writer->add({&second, header, Bytes::copy_of(bytes_of("\xf8\xff\xfe"))}, 2, frame > 0);
    }
  }
  shoot.cut(10s, true);
  EXPECT_THAT(shoot.counts(2), ElementsAre(500));
}

TEST(FileTimes, UnevenStampsSeldomShareATimecode) {
  std::mt19937 random(1);
  for (Duration phase{}; phase < 40ms; phase += 4ms) {
    SlotPicker picker;
    std::set<ClusterTime> slots;
    for (int frame = 0; frame < 600; ++frame) {
      const ClusterTime capture = kStart + frame * 40ms + phase + random() % 10'000 * 1us;
      slots.insert(picker.pick_for_file({.tick = kStart, .capture = capture, .rate = {25, 1}, .key = frame % 30 == 0}));
    }
    EXPECT_GE(slots.size(), 590);
  }
}

TEST(FileTimes, AHoleIsOnlyWhatNoFileOfTheCameraHas) {
  for (const bool spare_is_first : {false, true}) {
    Shoot shoot;
    Shoot spare;
    spare.writer.emplace(CameraFileWriter::State{.camera = "cam"}, std::nullopt, shoot.view, shoot.gaps);
    shoot.play(0s, 2s);
    if (spare_is_first) spare.play(3s, 12s);
    shoot.restart_encoder();
    shoot.play(10s, 15s);
    if (!spare_is_first) spare.play(3s, 12s);
    EXPECT_EQ(shoot.gaps.rows(), "\"cam\",12:00:02:00,25,no,hole,,,\n");
    EXPECT_EQ(shoot.gaps.missing_pictures["cam"], 25);
  }
}

TEST(FileTimes, OnlyAPictureOfTheRecordingGetsARowAndThatIsAtItsOwnRate) {
  for (const Duration start : {0ms, 990ms}) {
    Shoot shoot;
    shoot.writer->set_start_of_recording(kStart + start);
    EntryHeader header = shoot.header_at(960ms, 25, static_cast<uint32_t>(Codec::h264), shoot.rate);
    header.key = false;
    --header.seq;
    shoot.writer->add({&shoot.camera, header}, 0, false);
    EXPECT_EQ(shoot.gaps.rows(), start > 0ms ? "" : "\"cam\",12:00:00:24,1,no,undecodable,1,24,24\n");
  }
}

TEST(FileTimes, AClipThatStartsInAStillShowsThatPictureAtItsStart) {
  Shoot shoot({{kStart + 10s, kStart + 13s}});
  shoot.play(0s, 100ms);
  shoot.play(12s, 13s);
  shoot.cut(13s, true);
  HeldPicture held;
  const std::vector<Sample>& samples = shoot.files.at(0).samples;
  for (const Sample& sample : samples) held.note(sample);
  std::vector<int64_t> frames;
  for (size_t each = 0; each < 4; ++each)
    frames.insert(frames.end(), held.place(samples.at(each)).pts / samples[0].duration);
  EXPECT_THAT(frames, ElementsAre(-2, -1, 0, 50));
}

// The exposure that is on the screen from each frame number on.
std::map<int64_t, size_t> screen_of(const CameraFileWriter::Passage& file) {
  HeldPicture held;
  for (const Sample& sample : file.samples) held.note(sample);
  std::map<int64_t, size_t> screen;
  for (size_t exposure = 0; const Sample& sample : file.samples) {
    const int64_t pts = held.place(sample).pts;
    const int64_t frame = pts / sample.duration - (pts % sample.duration < 0 ? 1 : 0);
    screen[file.layout.first_frame + frame] = exposure++;
  }
  return screen;
}

// A slow camera skips timecodes. Its recording shows the picture before through each, and so does a clip from there.
TEST(FileTimes, AClipAndItsRecordingShowTheSamePictureAtEveryTimecode) {
  constexpr size_t kPictures = 49;  // of one GOP
  size_t begin_with_a_held_picture = 0;
  for (const Duration period : {38'500us, 41'500us}) {
    const auto shoot_screen = [&](std::optional<CameraFileWriter::Bounds> bounds) {
      Shoot shoot(bounds);
      for (size_t each = 0; each < kPictures; ++each) shoot.add_picture(period * each, kStart);
      shoot.cut(10s, true);
      return screen_of(shoot.files.at(0));
    };
    const std::map<int64_t, size_t> recording = shoot_screen({});
    for (Duration start = 100ms; start < 1500ms; start += 7ms) {
      const std::map<int64_t, size_t> clip = shoot_screen({{kStart + start, kStart + 10s}});
      const int64_t first = frame_number_at(kNoon + start, {25, 1});
      for (int64_t frame = first; frame <= recording.rbegin()->first; ++frame)
        ASSERT_EQ(std::prev(clip.upper_bound(frame))->second, std::prev(recording.upper_bound(frame))->second) << frame;
      ASSERT_TRUE(clip.contains(first));
      begin_with_a_held_picture += recording.contains(first) ? 0 : 1;
    }
  }
  EXPECT_GT(begin_with_a_held_picture, 0);
}

TEST(FileTimes, AReplayFromJustBeforeANewEraSkipsAllOfItsJump) {
  Shoot shoot;
  restart_all_nodes(shoot);
  TsTimeline timeline(kStart + 20900ms, 1);
  EXPECT_LT(std::chrono::abs(timeline.without_skips(shoot.view, kStart + 32s) - (kStart + 22s)), 1ms);
}

TEST(FileHeader, HasThePicturesShapeAndColour) {
  Shoot shoot;
  const auto frames =
      made::video(Codec::h264, 1, "sar=4/3:colorprim=bt2020:transfer=arib-std-b67:colormatrix=bt2020nc");
  const EntryHeader header = shoot.header_at(0s, 0, static_cast<uint32_t>(Codec::h264), shoot.rate);
  shoot.writer->add({&shoot.camera, header, Bytes::copy_of(frames.at(0).bytes)}, 0, false);
  shoot.cut(1s, true);
  const auto file = must(Fragments().next(Container::mp4, shoot.files.at(0).layout, shoot.files[0].samples)).appended;
  EXPECT_THAT(framealign::text_of(file), HasSubstr(std::string("pasp\0\0\0\4\0\0\0\3", 12)));
  EXPECT_THAT(framealign::text_of(file), HasSubstr(std::string("colrnclx\0\x09\0\x12\0\x09", 14)));
}

TEST(FileHeader, HasItsTracksOfSoundInOrderWheneverTheyBegin) {
  Shoot shoot;
  shoot.play(0s, 1s, 0s);
  shoot.cut(1s, true);
  MovieLayout layout = shoot.files.at(0).layout;
  Sample sound = shoot.files[0].samples.back();
  for (const uint32_t track : {2, 3})
    layout.tracks.push_back({track, TrackFormat::of(opus_format(1), {}, sound.payload.view()).value_or(TrackFormat{})});
  Fragments fragments;
  sound.track = 3;
  auto file = must(fragments.next(Container::mp4, layout, std::vector{shoot.files[0].samples[0], sound})).appended;
  while (--sound.track > 0) {
    for (const Fragments::Patch& patch : must(fragments.next(Container::mp4, layout, std::vector{sound})).patches)
      std::ranges::copy(patch.bytes, file.begin() + static_cast<ptrdiff_t>(patch.offset));
  }
  std::vector<int> ids;
  for (size_t at = 0; (at = framealign::text_of(file).find("tkhd", at + 1)) != std::string::npos;)
    ids.push_back(static_cast<int>(file[at + 19]));
  EXPECT_THAT(ids,
              ElementsAre(1, fragments.tracks[1].id, fragments.tracks[2].id, fragments.tracks[3].id, ::testing::_));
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

TEST(FileTimes, AStreamsTimecodeIsTheSameMomentAtEitherDropFrameRateOnEveryDate) {
  const InZone zone("UTC");
  const FrameRate fast{60000, 1001};
  for (int day = 0; day < 400; ++day) {
    const WallTime now = kNoon + day * 24h;
    const WallTime time = time_of_timecode(12h / 1s, 14, fast, now).value_or(WallTime{});
    ASSERT_EQ(time_of_timecode(12h / 1s, 7, {30000, 1001}, now), time) << day;
    ASSERT_EQ(timecode_of(frame_number_at(time, fast), fast), "12:00:00;14") << day;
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
