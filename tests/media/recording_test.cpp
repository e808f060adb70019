#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "io/harness.h"
#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/out/record/record_state.h"
#include "media/out/selection.h"
#include "media/out/ts/ts_muxer.h"
#include "media/transport/demuxer.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using made::Buffer;
using ::testing::ElementsAre;

// As version 0.1.0 wrote it, for a camera with sound.
constexpr std::string_view kFirstState =
    "01000000001b54577ffee9f718060100004641435501000000e6e5a18fc796d0716701000000000000430f8e4dffe9f71801000000004e72"
    "5300000000020000000300000063616d01604bce67a1b968f302000000000000f402000000000000fffffffffffffffff602000000000000"
    "00831dc54cffe9f7183c00000001000000010000001b54577ffee9f718ffffffffffffff7f01000100000001604bce67a1b9680000000009"
    "00000063616d2e617564696f0110db0068a1b9684c020000000000004c02000000000000ffffffffffffffff4c0200000000000000430f8e"
    "4dffe9f71880bb000000040000010000001b54577ffee9f718ffffffffffffff7f0100010000000110db0068a1b968000000000000000043"
    "0f8e4dffe9f7183d0000000000000001010000000300000063616d01604bce67a1b968f60200000000000001ef02000000000000010110db"
    "0068a1b9684c02000000000000014c02000000000000010100000001483236343c00000001000000240000000000000167640014acd9420b"
    "f961000003000100000300788f1429960000000168efbcb080000000480000004144545380bb000000040000020000001188000000000000"
    "00000195b44f2219000000831dc54cffe9f7180508feffffffffffd8a400000000000050aa00000000000030a700000000000004000000f8"
    "a7000000000000c0a800000000000000000000000000c050aa00000000000050a302000000000050a3020000000000509f02000000000001"
    "00000050a30200000000000400000050fbffffffffffff501f0000000000000494000000000000";

TEST(RecordState, TheFirstVersionIsMigrated) {
  Buffer bytes;
  for (size_t at = 0; at < kFirstState.size(); at += 2) {
    bytes.push_back(std::byte(std::stoi(std::string(kFirstState.substr(at, 2)), nullptr, 16)));
  }
  const Checkpoint state = decode_checkpoint(bytes).value_or(Checkpoint{});
  ASSERT_EQ(state.cameras.size(), 1);
  const FileState& file = state.cameras[0].reels.at(0).file;
  const Reel& written = state.cameras[0].reels[0].written;
  EXPECT_EQ(written.current("cam")->entries.end, 758);
  EXPECT_EQ(written.current("cam.audio")->entries.end, 588);
  EXPECT_THAT(state.terms, ElementsAre(Term{"cam", state.start}));
  EXPECT_EQ(file.bytes, 37892);
  ASSERT_EQ(file.reel.layout.tracks.size(), 2);
  EXPECT_EQ(file.reel.layout.tracks[0].format.width, 128);
  EXPECT_EQ(file.reel.layout.tick_of(1).den, 48000);
  EXPECT_EQ(file.reel.tracks[1].order.next.index, 588);
  EXPECT_EQ(file.fragments.tracks[0].first_dts, -1200);
  EXPECT_EQ(file.fragments.tracks[1].id, 2);
  EXPECT_FALSE(file.reel.takes_new_sound);
  Buffer migrated = encode_checkpoint(state);
  EXPECT_TRUE(decode_checkpoint(migrated));
  migrated.at(20) ^= std::byte{1};
  EXPECT_FALSE(decode_checkpoint(migrated));
  bytes.resize(bytes.size() - 1);
  EXPECT_FALSE(decode_checkpoint(bytes));
}

// Of each stream but a timecode, the PTSs. Empty if it does not open.
std::vector<std::vector<int64_t>> read_back(const char* format, ByteView file) {
  Demuxer demuxer;
  const auto read = [&](std::span<std::byte> into) {
    const size_t size = std::min(into.size(), file.size());
    std::ranges::copy(file.first(size), into.begin());
    file = file.subspan(size);
    return size == 0 ? AVERROR_EOF : static_cast<int>(size);
  };
  std::map<int, std::vector<int64_t>> times;
  const bool opened = demuxer.open(format, read, {}).has_value();
  while (const AVPacket* packet = opened ? demuxer.next() : nullptr) {
    if (demuxer.context().streams[packet->stream_index]->codecpar->codec_type == AVMEDIA_TYPE_DATA) continue;
    times[packet->stream_index].push_back(packet->pts);
  }
  std::vector<std::vector<int64_t>> all;
  all.reserve(times.size());
  for (const auto& [index, list] : times) all.push_back(list);
  return all;
}

constexpr auto kH264 = static_cast<uint32_t>(Codec::h264);
const Bytes& keyframe() {
  static const Bytes frame = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
  return frame;
}
Bytes opus_silence() { return Bytes::copy_of(bytes_of("\xf8\xff\xfe")); }
TrackFormat opus_track() { return TrackFormat::of(opus_format(1), {}, opus_silence().view()).value_or(TrackFormat{}); }

TEST(Fragments, AFilePlaysAfterEveryStepOfTakingALateTrack) {
  MovieLayout layout{{{0, TrackFormat::of(kH264, {30, 1}, keyframe().view()).value_or(TrackFormat{})}}};
  const int64_t period = layout.ticks_per_frame();
  Fragments fragments;
  Buffer file =
      must(fragments.next(Container::mp4, layout, std::vector<Sample>{{keyframe(), 0, 0, period, true}})).appended;
  layout.tracks.push_back({3, opus_track()});
  const Fragments::Writes writes = must(fragments.next(
      Container::mp4, layout,
      std::vector<Sample>{{keyframe(), period, period, period, true}, {opus_silence(), 1600, 1600, 960, true, 3}}));
  ASSERT_FALSE(writes.patches.empty());
  for (const Fragments::Patch& patch : writes.patches) {
    std::ranges::copy(patch.bytes, file.begin() + static_cast<ptrdiff_t>(patch.offset));
    EXPECT_THAT(read_back("mov", file), ElementsAre(ElementsAre(0)));
  }
  file.insert(file.end(), writes.appended.begin(), writes.appended.end());
  EXPECT_THAT(read_back("mov", file), ElementsAre(ElementsAre(0, period), ElementsAre(1600)));
}

TEST(Movie, IsAsLongAsWhatItShowsInEveryTrack) {
  const TempFolder folder;
  const MovieLayout layout{{{0, TrackFormat::of(kH264, {30, 1}, keyframe().view()).value_or(TrackFormat{})}}};
  const int64_t period = layout.ticks_per_frame();
  for (const Container container : {Container::mp4, Container::mov}) {
    const auto movie = must(Movie::create(folder / "clip", container, layout, container == Container::mov));
    for (int64_t frame = -20; frame < 60; ++frame)
      must(movie->write({keyframe(), frame * period, frame * period, period, frame == -20}));
    must(movie->finish());
    AVFormatContext* read = nullptr;
    ASSERT_GE(avformat_open_input(&read, (folder / "clip").c_str(), nullptr, nullptr), 0);
    EXPECT_EQ(read->nb_streams, 2);
    for (const AVStream* stream : std::span(read->streams, read->nb_streams)) EXPECT_EQ(stream->duration, 60 * period);
    EXPECT_EQ(read->duration, 2 * AV_TIME_BASE);
    EXPECT_EQ(read->streams[0]->codecpar->codec_tag, four_characters(container == Container::mov ? "avc3" : "avc1"));
    avformat_close_input(&read);
  }
}

TEST(Fragments, OneHoldsABacklogOfAnyLength) {
  constexpr size_t kBacklog = 20'000;
  const MovieLayout layout{{{0, TrackFormat::of(kH264, {30, 1}, keyframe().view()).value_or(TrackFormat{})}}};
  const int64_t period = layout.ticks_per_frame();
  Fragments fragments;
  Buffer file;
  int64_t time = 0;
  for (int fragment = 0; fragment < 2; ++fragment) {
    std::vector<Sample> samples;
    for (; samples.size() < kBacklog; time += period + static_cast<int64_t>(samples.size() % 2))
      samples.push_back({keyframe(), time, time, period, true});
    const Buffer appended = must(fragments.next(Container::mp4, layout, samples)).appended;
    file.insert(file.end(), appended.begin(), appended.end());
  }
  EXPECT_THAT(read_back("mov", file), ElementsAre(::testing::SizeIs(2 * kBacklog)));
}

TEST(CameraFileWriter, AFrameWithNoSliceCostsOnlyItsGop) {
  const Camera camera{"cam"};
  const View view;
  GapIndex gaps;
  CameraFileWriter writer({.camera = camera.name}, {}, view, gaps);
  for (uint64_t index = 0; index < 8; ++index) {
    const EntryHeader header{.run = 1, .index = index, .seq = index, .format = kH264, .key = index % 4 == 0};
    writer.add({&camera, header, index == 2 ? Bytes::copy_of(bytes_of("no start code")) : keyframe()}, 0, index > 0);
  }
  const std::vector<CameraFileWriter::Passage> passages = writer.cut({}, true);
  ASSERT_EQ(passages.size(), 1);
  EXPECT_EQ(passages[0].samples.size(), 6);
  EXPECT_THAT(gaps.rows(), ::testing::HasSubstr("2,no,undecodable,1,2,3"));
}

TEST(CameraFileWriter, PicturesThatAreLeftOutAreCountedAsMissing) {
  const Camera camera{"cam"};
  const View view;
  GapIndex gaps;
  CameraFileWriter writer({.camera = camera.name}, {}, view, gaps);
  for (uint64_t index = 0; index < 12; ++index) {
    EntryHeader header{.run = 1, .index = index, .seq = index, .format = index / 4 == 1 ? 0 : kH264, .key = true};
    header.capture = header.tick = header.instant = ClusterTime(100s + header.rate.period() * static_cast<int>(index));
    writer.add({&camera, header, keyframe()}, 0, index > 0);
  }
  for (uint64_t index = 12; index < 15; ++index)
    writer.add({&camera, {.run = 1, .index = index, .seq = index, .key = true}, keyframe()}, 0, index > 0);
  writer.cut(ClusterTime(200s), true);
  EXPECT_EQ(gaps.missing_pictures["cam"], 7);
}

TEST(Decodability, ARunWithNoKeyframeIsDecodedOnlyIfItFollowsOn) {
  for (const bool follows_on : {false, true}) {
    Decodability order;
    EXPECT_TRUE(order.admit({.run = 1, .key = true}, false));
    EXPECT_EQ(order.admit({.run = 2}, follows_on), follows_on);
  }
}

TEST(Fragments, SoundThatWasSavedWithTwoHeadersIsWritten) {
  const Buffer bare{std::byte{0x21}, std::byte{0x10}, std::byte{0x04},
                    std::byte{0x60}, std::byte{0x8c}, std::byte{0x1c}};
  const ByteView header = bytes_of(std::string_view("\xff\xf1\x4c\x80\x00\xff\xfc", 7));
  const Bytes doubled = Bytes::adopt(with_adts_header_of(header, with_adts_header_of(header, bare)));
  const auto format = TrackFormat::of(static_cast<uint32_t>(Codec::aac), {}, doubled.view());
  const MovieLayout layout{{{1, format.value_or(TrackFormat{})}}};
  const Buffer file =
      must(Fragments().next(Container::mp4, layout, std::vector<Sample>{{doubled, 0, 0, 1024, true, 1}})).appended;
  EXPECT_TRUE(framealign::text_of(file).ends_with("mdat" + std::string(framealign::text_of(bare))));
}

// Guessed times can put several frames of a bundle in one slot, with hardly any lead of the DTS.
TEST(TrackClock, ABundleKeepsItsOrderWhateverItsSlots) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    TrackClock clock;
    int64_t slot = 0;
    std::map<uint64_t, int64_t> pts_by_seq;
    for (uint64_t first = 0; first < 40; first += 4) {
      std::array<int64_t, 4> slots{};
      for (int64_t& each : slots) each = slot += static_cast<int64_t>(random() % 2);
      for (uint8_t offset = 0; const uint64_t rank : {3, 1, 0, 2}) {
        EntryHeader header{.index = first + offset, .seq = first + rank, .bundle_offset = offset++, .bundle_size = 4};
        pts_by_seq[header.seq] = clock.next(header, {}, slots[rank] * 1500, 1500).pts;
      }
    }
    ASSERT_TRUE(std::ranges::is_sorted(pts_by_seq | std::views::values)) << seed;
  }
}

TEST(Feed, ThousandsOfCamerasFitOneOutput) {
  Selection selection{.output = {.nodes = {free_address()}}};
  for (int number = 0; number < 4800; ++number) selection.cameras.push_back(fmt::format("cam-{}", number));
  EXPECT_TRUE(Feed::open(selection, selection.output));
}

TEST(TsMuxer, OnlyANewPictureGivesTheTablesANewVersion) {
  std::vector<Program> programs{{"cam"}, {"late"}};
  programs[0].tracks[0].variants = {{TrackFormat{}, 0x100}};
  TsMuxer muxer;
  int64_t pts = 0;
  const auto version = [&] {
    pts += 90000;
    const Buffer stream = must(
        muxer.write({std::make_shared<const std::vector<Program>>(programs), {{0, {keyframe(), pts, pts, 0, true}}}}));
    const size_t map = framealign::text_of(stream).find(std::string_view("\x47\x50\0", 3));
    const size_t table = map + 5 + ((byte_at(stream, map + 3) & 0x20) != 0 ? 1 + byte_at(stream, map + 4) : 0);
    EXPECT_EQ(byte_at(stream, map + 3) & 0xf, pts / 90000 - 1);  // its counter goes on
    return byte_at(stream, table + 5) >> 1 & 0x1f;
  };
  EXPECT_EQ(version(), 0);
  programs[0].tracks[1].variants = {{opus_track(), 0x101}};
  EXPECT_EQ(version(), 0);
  programs[1].tracks[0].variants = {{TrackFormat{}, 0x102}};
  EXPECT_EQ(version(), 1);
}

TEST(TsMuxer, NewTablesCostNoSound) {
  Program program{"cam"};
  program.tracks[1].variants = {{opus_track(), 0x101}};
  TsMuxer muxer;
  const auto write = [&](std::vector<std::pair<size_t, Sample>> samples) {
    return must(muxer.write({std::make_shared<const std::vector<Program>>(1, program), std::move(samples)}));
  };
  Buffer stream = write({{0, {opus_silence(), 90000, 90000, 0, true, 1}}});
  std::ranges::copy(write({}), std::back_inserter(stream));
  EXPECT_FALSE(std::ranges::search(stream, opus_silence().view()).empty());
}

TEST(TsMuxer, NothingInAProgramIsEarlierThanItsFirstKeyframe) {
  Program program{"cam"};
  program.tracks[0].variants = {{TrackFormat{}, 0x100}};
  program.tracks[1].variants = {{opus_track(), 0x101}};
  const auto picture = [](int64_t pts, int64_t dts, bool key) {
    return std::pair(size_t{0}, Sample{keyframe(), pts, dts, 0, key});
  };
  const auto sound = [](int64_t pts) { return std::pair(size_t{0}, Sample{opus_silence(), pts, pts, 0, true, 1}); };
  // The muxer holds a very small frame of sound until the next.
  const Buffer stream = must(
      TsMuxer().write({std::make_shared<const std::vector<Program>>(1, program),
                       {sound(90000), picture(90000, 87000, false), picture(99000, 90000, true), sound(96000),
                        picture(96000, 93000, false), sound(99000), picture(102000, 96000, false), sound(102000)}}));
  EXPECT_THAT(read_back("mpegts", stream), ElementsAre(ElementsAre(99000, 102000), ElementsAre(99000)));
}

}  // namespace
}  // namespace framealign::media
