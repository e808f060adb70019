<<<<<<< HEAD
#include <gmock/gmock.h>

#include <random>

#include "base/files/descriptor.h"
#include "io/harness.h"
#include "media/out/held_picture.h"
#include "media/out/record_state.h"
#include "media/out/timecode.h"
#include "media/out/ts_batcher.h"
#include "shoot.h"
=======
// The time of each frame in a clip or a recording, as libavformat reads it back.
#include <gmock/gmock.h>

#include <fstream>
#include <ranges>

#include "io/harness.h"
#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/out/mp4/fragments.h"
#include "media/out/mp4/plain_file.h"
#include "media/out/record/camera_file_writer.h"
#include "media/out/timecode.h"
>>>>>>> parent of f57666db (Go on from the tree of 19e255a8)

namespace framealign::media {
namespace {

using namespace framealign::testing;
<<<<<<< HEAD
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
=======

constexpr ClusterTime kStart(1000s);
constexpr WallTime kNoon(500'004h);
constexpr FrameRate kRate{25, 1};
constexpr Duration kPeriod = kRate.period();
constexpr Duration kSoundPeriod = 20ms;
constexpr int kPictures = 96;

// By track and `seq`, in milliseconds after noon.
using Times = std::map<std::pair<size_t, uint64_t>, int64_t>;

// Its last two bytes tell which frame it is.
Bytes tagged(made::Buffer bytes, uint64_t seq) {
  for (const uint64_t part : {seq / 128, seq % 128}) bytes.push_back(static_cast<std::byte>(128 + part));
  return Bytes::adopt(std::move(bytes));
}

Times read_back(const std::string& path, int64_t first_frame) {
  AVFormatContext* file = nullptr;
  EXPECT_EQ(avformat_open_input(&file, path.c_str(), nullptr, nullptr), 0);
  Times times;
  const Owned<AVPacket> packet(av_packet_alloc());
  for (; file != nullptr && av_read_frame(file, packet.get()) == 0; av_packet_unref(packet.get())) {
    const AVStream& stream = *file->streams[packet->stream_index];
    if (stream.codecpar->codec_type == AVMEDIA_TYPE_DATA || (packet->flags & AV_PKT_FLAG_DISCARD) != 0) continue;
    const ByteView tag = view_of(*packet).last(2);
    const Duration into_file(av_rescale_q(packet->pts, stream.time_base, kNanoseconds));
    times[{stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO, byte_at(tag, 0) % 128 * 128 + byte_at(tag, 1) % 128}] =
        std::chrono::round<std::chrono::milliseconds>(time_of_frame(first_frame, kRate) + into_file - kNoon).count();
  }
  avformat_close_input(&file);
  return times;
}

// A camera whose pictures are captured at `capture_of(seq)`, from kStart. Its GOPs have 12.
class Take {
 public:
  Take(int b_frames, const std::function<Duration(int64_t)>& capture_of, Duration sound_from = Duration::max()) {
    const auto made =
        made::video(Codec::h264, kPictures, fmt::format("keyint=12:scenecut=0:b-adapt=0:bframes={}", b_frames));
    const auto seq_of = [&](size_t index) {
      return static_cast<uint64_t>((made[index].pts - made[0].pts) / made::kPeriodTicks);
    };
    for (size_t index = 0, first = 0; index < made.size(); ++index) {
      if (seq_of(index) > seq_of(first)) first = index;
      EntryHeader header = header_at(capture_of(static_cast<int64_t>(seq_of(index))), seq_of(index), kRate);
      header.index = index;
      header.format = static_cast<uint32_t>(Codec::h264);
      header.key = made[index].key;
      header.bundle_time = kStart + capture_of(static_cast<int64_t>(first));
      header.bundle_offset = static_cast<uint8_t>(index - first);
      header.bundle_size = static_cast<uint8_t>(seq_of(first) + 1 - first);
      const ClusterTime decoded = kStart + capture_of((made[index].dts - made[0].pts) / made::kPeriodTicks);
      header.decode_lead_us = static_cast<uint32_t>((header.capture - decoded) / 1us);
      frames.push_back({&camera_, header, tagged(made[index].bytes, header.seq)});
    }
    for (uint64_t seq = 0; sound_from < capture_of(kPictures); sound_from += kSoundPeriod, ++seq)
      frames.push_back({&sound_, header_at(sound_from, seq, {50, 1}), tagged({std::byte{0xf8}}, seq)});
    std::ranges::stable_sort(frames, {}, [](const Frame& frame) { return frame.header.bundle_time; });
  }

  // Its first write has the frames until `first_cut`.
  Times record(Duration first_cut) {
    CameraFileWriter writer({.camera = "cam"}, {}, view_, gaps_);
    const std::string path = folder_ / "recording.mp4";
    std::ofstream file(path, std::ios::binary);
    Fragments fragments;
    for (const bool last : {false, true}) {
      for (const Frame& frame : frames) {
        if (last == (frame.header.bundle_time > kStart + first_cut)) add(writer, frame);
      }
      for (const CameraFileWriter::Passage& passage : writer.cut(kStart + 1min, last))
        file << framealign::text_of(must(fragments.next(Container::mp4, passage.layout, passage.samples)).appended)
             << std::flush;
    }
    const int64_t first_frame = writer.state().layout.first_frame;
    Times fragmented = read_back(path, first_frame);
    // Only in a plain file does libav obey the edit that hides sound from before the first picture.
    Times shown = fragmented;
    std::erase_if(shown, [&](const auto& each) {
      return kNoon + each.second * 1ms + kSoundPeriod <= time_of_frame(first_frame, kRate);
    });
    must(make_plain(path));
    EXPECT_THAT(read_back(path, first_frame), ::testing::ContainerEq(shown));
    return fragmented;
  }

  Times clip(Duration start) {
    CameraFileWriter writer({.camera = "cam"}, ClipBounds{kStart + start, kStart + start + 1s}, view_, gaps_);
    for (const Frame& frame : frames) add(writer, frame);
    const CameraFileWriter::Passage passage = writer.cut(kStart + 1min, true).at(0);
    const std::string path = folder_ / "clip.mp4";
    const std::unique_ptr<Movie> movie = must(Movie::create(path, Container::mp4, passage.layout, false));
    for (const Sample& sample : passage.samples) EXPECT_TRUE(movie->write(sample));
    EXPECT_TRUE(movie->finish());
    return read_back(path, passage.layout.first_frame);
  }

  // Of a camera that keeps to the beat.
  Times truth() const {
    Times times;
    for (const Frame& frame : frames)
      times[{track_of(frame), frame.header.seq}] = (frame.header.capture - kStart) / 1ms;
    return times;
  }

  std::vector<Frame> frames;

 private:
  static EntryHeader header_at(Duration at, uint64_t seq, FrameRate rate) {
    const ClusterTime time = kStart + at;
    const ClusterTime tick = kStart + at / kPeriod * kPeriod;
    return {1, seq, seq, time, time, tick, time, 0, 1, 0, 0, 0, rate, opus_format(1), EntryKind::aligned, true};
  }
  size_t track_of(const Frame& frame) const { return frame.camera == &sound_ ? 1 : 0; }
  void add(CameraFileWriter& writer, const Frame& frame) const {
    writer.add(frame, track_of(frame), frame.header.index > 0);
  }

  static constexpr uint64_t kBeat = uint64_t{20'000'000} << 32;
  TempFolder folder_;
  Camera camera_{"cam"};
  Camera sound_{"cam.audio"};
  View view_{.beats = {{kBeat, {}, {{{}, kStart, kBeat}}}}, .day = {{kStart, kNoon}}};
  GapIndex gaps_;
};

// The first that `some` has at another time than `all`.
std::string misplaced(const Times& some, const Times& all) {
  if (some.size() < 12) return "too few frames";
  for (const auto& [frame, time] : some) {
    if (time != all.at(frame))
      return fmt::format("frame {} of track {} is at {} ms, not {}", frame.second, frame.first, time, all.at(frame));
  }
  return "";
}

TEST(FileTimes, AClipThatStartsWhereNoPictureIsKeepsItsPicturesInPlace) {
  for (const int b_frames : {0, 2}) {
    for (const int64_t before : {23, 24, 26, 28}) {
      Take take(b_frames, [&](int64_t seq) { return kPeriod * (seq < before ? seq : seq + 3); }, 0s);
      for (int64_t first = before - 2; first < before + 5; ++first) {
        EXPECT_EQ(misplaced(take.clip(kPeriod * first), take.truth()), "")
            << b_frames << " B-frames, a hole at " << before << ", from " << first;
      }
>>>>>>> parent of f57666db (Go on from the tree of 19e255a8)
    }
  }
}

<<<<<<< HEAD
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

TEST(FileTimes, DISABLED_AShortHoleInSoundOfGuessedTimeIsFilled) {
  Shoot shoot;
  shoot.kind = EntryKind::unsynced;
  for (Duration at = 0s; at < 4s; at += kSoundPeriod) {
    if (at % shoot.rate.period() == 0ns) shoot.add_picture(at);
    if (at < 2s || at >= 2200ms) shoot.add_sound(at);
  }
  shoot.cut(4s, true);
  EXPECT_THAT(shoot.counts(1), ElementsAre(200));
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
=======
TEST(FileTimes, ClipsOfAFreeRunningCameraAgreeWithItsRecordingAsItSlips) {
  for (const EntryKind kind : {EntryKind::aligned, EntryKind::unsynced}) {
    for (const Duration drift : {-20us, 20us}) {
      Take take(0, [&](int64_t seq) { return kPeriod * seq + kPeriod * 6 / 10 + drift * (seq - 30); });
      for (Frame& frame : take.frames | std::views::drop(6)) frame.header.kind = kind;
      const Times recorded = take.record(1s);
      for (Duration start = 500ms; start < 2500ms; start += 30ms)
        EXPECT_EQ(misplaced(take.clip(start), recorded), "") << drift.count() << " from " << start / 1ms;
>>>>>>> parent of f57666db (Go on from the tree of 19e255a8)
    }
  }
}

<<<<<<< HEAD
TEST(FileTimes, AClipOfSoundAloneHasItsTimecodeInAComment) {
  Shoot shoot({{kStart + 2s, kStart + 3s}});
  for (Duration at = 0s; at < 4s; at += kSoundPeriod) shoot.add_sound(at);
  shoot.cut(4s, true);
  const TempFolder folder;
  const auto movie = must(Movie::create(folder / "clip", Container::mp4, shoot.files.at(0).layout, false));
  for (const Sample& sample : shoot.files[0].samples) must(movie->write(sample));
  must(movie->finish());
  EXPECT_THAT(must(read_file(folder / "clip")), HasSubstr("12:00:02:00"));
=======
TEST(FileTimes, ARecordingsTimesDoNotDependOnWhatItsFirstWriteHeld) {
  for (const int b_frames : {0, 2}) {
    for (const Duration pause : {0ms, 960ms}) {
      for (const Duration sound_from : {0ms, 1000ms, 1010ms}) {
        Take take(b_frames, [&](int64_t seq) { return 1s + kPeriod * seq + (seq > 0 ? pause : 0s); }, sound_from);
        for (const Duration cut : {1020ms, 1100ms, 2500ms}) {
          EXPECT_EQ(misplaced(take.record(cut), take.truth()), "")
              << b_frames << " B-frames, a pause of " << pause / 1ms << ", sound from " << sound_from / 1ms
              << ", cut at " << cut / 1ms;
        }
      }
    }
  }
>>>>>>> parent of f57666db (Go on from the tree of 19e255a8)
}

}  // namespace
}  // namespace framealign::media
