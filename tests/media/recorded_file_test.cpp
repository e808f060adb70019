#include "media/out/record/recorded_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/harness.h"
#include "made_streams.h"
#include "media/out/mp4/plain_file.h"
#include "support/checkout.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;
using namespace framealign::testing;

struct Take {
  std::vector<CameraFileWriter::Passage> next_cut(uint32_t part) {
    static const Bytes keyframe = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
    const auto format = TrackFormat::of(static_cast<uint32_t>(Codec::h264), {30, 1}, keyframe.view());
    const int64_t time = 400 * cuts++;
    return {{part, {{{0, format.value_or(TrackFormat{})}}}, {{keyframe, time, time, 400, true}}}};
  }
  // The next picture, into a part as the reel's writer numbers it.
  void write(uint32_t part, size_t reel = 0) {
    const auto index = static_cast<uint64_t>(cuts);
    written.resize(std::max(written.size(), reel + 1));
    written[reel].note({.log = "cam", .entry = {{.run = 1, .index = index}}});
    must(write_passages(to, next_cut(part), reel, {.camera = camera.name, .part = part}, written[reel], camera));
  }
  void write_without_a_mark() {
    if (camera.reels.empty()) camera.reels = {{{.reel = {.camera = camera.name, .part = 1}}}};
    FileState& state = camera.reels[0].file;
    const CameraFileWriter::Passage passage = next_cut(1).front();
    const auto writes = must(state.fragments.next(to.container, passage.layout, passage.samples));
    must(append_to(file(1), state.bytes, writes.appended));
    state.bytes += writes.appended.size();
  }
  CameraState recovered(CameraState checkpoint) {
    stuck = must(recover(to, checkpoint));
    return checkpoint;
  }
  fs::path file(uint32_t part) const { return to.file_of("cam", part); }

  TempFolder folder;
  Destination to{folder / ""};
  CameraState camera{"cam"};
  std::vector<Reel> written;
  std::set<size_t> stuck;
  int64_t cuts = 0;
};

uint64_t bytes_in(const CameraState& camera) { return camera.reels.at(0).file.bytes; }

TEST(RecordedFile, GoesOnFromItsLastWholeWriteWhateverTheCheckpoint) {
  Take take;
  std::vector<CameraState> checkpoints{take.camera};
  for (const uint32_t part : {1, 1, 1, 2, 2}) {
    take.write(part);
    checkpoints.push_back(take.camera);
  }
  const uintmax_t first_part = fs::file_size(take.file(1));
  take.write(2);
  const std::string whole = must(read_file(take.file(2)));
  for (size_t length = bytes_in(checkpoints.back()); length < whole.size(); length += 7) {
    std::ofstream(take.file(2), std::ios::binary) << whole.substr(0, length);
    const CameraState found = take.recovered(checkpoints[length % checkpoints.size()]);
    ASSERT_TRUE(take.stuck.empty());
    ASSERT_EQ(wire::encode(found), wire::encode(checkpoints.back()));
    ASSERT_EQ(fs::file_size(take.file(2)), bytes_in(found));
    ASSERT_EQ(fs::file_size(take.file(1)), first_part);
  }
}

TEST(RecordedFile, EachOfSeveralReelsGoesOnInItsOwnPart) {
  Take take;
  std::vector<CameraState> checkpoints{take.camera};
  for (const auto& [part, reel] : {std::pair(1, 0), {1, 1}, {1, 0}, {2, 0}, {2, 1}, {3, 0}, {2, 1}}) {
    take.write(part, reel);
    checkpoints.push_back(take.camera);
  }
  EXPECT_EQ(take.camera.reels.at(0).file.reel.part, 3);
  EXPECT_EQ(take.camera.reels.at(1).file.reel.part, 2);
  for (const CameraState& checkpoint : checkpoints)
    EXPECT_EQ(wire::encode(take.recovered(checkpoint)), wire::encode(take.camera));
}

TEST(RecordedFile, OneThatHasLostItsEndGoesBackToItsLastWholeWrite) {
  Take take;
  take.write(1);
  const CameraState whole = take.camera;
  take.write(1);
  take.write(1);
  fs::resize_file(take.file(1), bytes_in(whole) + 50);
  EXPECT_EQ(wire::encode(take.recovered(take.camera)), wire::encode(whole));
  EXPECT_EQ(fs::file_size(take.file(1)), bytes_in(whole));
  fs::resize_file(take.file(1), 50);
  take.recovered(take.camera);
  EXPECT_THAT(take.stuck, ::testing::ElementsAre(0));
}

TEST(RecordedFile, AMarkThatReachedTheDiskBeforeItsPicturesIsNotTrusted) {
  Take take;
  take.write(1);
  const CameraState checkpoint = take.camera;
  take.write(1);
  std::string bytes = must(read_file(take.file(1)));
  bytes.replace(bytes.rfind("mdat") + 8, 16, 16, '\0');
  std::ofstream(take.file(1), std::ios::binary) << bytes;
  EXPECT_EQ(bytes_in(take.recovered(checkpoint)), bytes_in(checkpoint));
}

TEST(RecordedFile, OneWithoutMarksIsCutOnlyByWhatACrashCanLeave) {
  for (const int writes_after : {1, 2}) {
    Take take;
    take.write_without_a_mark();
    const CameraState checkpoint = take.camera;
    for (int each = 0; each < writes_after; ++each) take.write_without_a_mark();
    take.recovered(checkpoint);
    EXPECT_EQ(take.stuck.empty(), writes_after == 1);
    EXPECT_EQ(fs::file_size(take.file(1)), bytes_in(writes_after == 1 ? checkpoint : take.camera));
  }
}

// As on a disk that ignores case.
TEST(RecordedFile, AnotherCamerasFileOfTheSameNameIsPassedOver) {
  Take take;
  take.camera.name = "CAM";
  take.write(1);
  fs::rename(take.to.file_of("CAM", 1), take.file(1));
  const std::string others = must(read_file(take.file(1)));
  take.camera = take.recovered({"cam"});
  take.write(1);
  EXPECT_EQ(take.camera.last_part(), 2);
  EXPECT_EQ(take.recovered({"cam"}).last_part(), 2);
  EXPECT_EQ(must(read_file(take.file(1))), others);
}

TEST(RecordedFile, ItsHeaderSaysWhenParameterSetsVary) {
  Take take;
  take.write(1);
  EXPECT_THAT(must(read_file(take.file(1))), ::testing::Not(::testing::HasSubstr("avc3")));
  std::vector<CameraFileWriter::Passage> passages = take.next_cut(1);
  passages[0].sets_vary = true;
  must(write_passages(take.to, passages, 0, {.camera = "cam", .part = 1}, {}, take.camera));
  const std::string bytes = must(read_file(take.file(1)));
  EXPECT_EQ(bytes.substr(bytes.find("stsd") + 16, 4), "avc3");
}

// Its file, with 133 pictures and 101 frames of sound, is one write ahead of its record.state.
TEST(RecordedFile, OneThatAnEarlierReleaseLeftInACrashGoesOnFromItsMark) {
  const TempFolder folder;
  fs::copy(in_checkout("tests/media/recording-of-272142c"), folder / "");
  Checkpoint state = must(load_checkpoint(folder / "")).value_or(Checkpoint{});
  EXPECT_NE(state.cluster, 0);
  EXPECT_THAT(state.terms, ::testing::ElementsAre(Term{"cam*", state.start}));
  CameraState& camera = state.cameras.at(0);
  const Reel before = camera.reels.at(0).written;
  const uintmax_t size = fs::file_size(folder / "cam.mp4");
  EXPECT_LT(bytes_in(camera), size);
  EXPECT_TRUE(must(recover({folder / ""}, camera)).empty());
  EXPECT_EQ(bytes_in(camera), size);
  for (const char* log : {"cam", "cam.audio"}) {
    const Range written = camera.reels.at(0).written.current(log)->entries;
    EXPECT_GT(written.limit(), before.current(log)->entries.limit());
    EXPECT_EQ(written.limit(), camera.reels[0].file.reel.tracks[log == camera.name ? 0 : 1].order.next);
    EXPECT_EQ(std::ranges::find(camera.passed, log, &PassedRuns::log)->before, written.run);
  }
}

std::vector<int64_t> picture_times_in(const fs::path& path) {
  AVFormatContext* file = nullptr;
  EXPECT_EQ(avformat_open_input(&file, path.c_str(), nullptr, nullptr), 0);
  std::vector<int64_t> times;
  const Owned<AVPacket> packet(av_packet_alloc());
  for (; file != nullptr && av_read_frame(file, packet.get()) == 0; av_packet_unref(packet.get())) {
    if (packet->stream_index == 0) times.push_back(packet->pts);
  }
  avformat_close_input(&file);
  return times;
}

TEST(RecordedFile, BecomesPlainThroughACrashAtAnyStepAndCanStillGoOn) {
  Take take;
  for (const int64_t picture : {0, 1, 5, 6}) {
    take.cuts = picture;
    take.write(1);
  }
  const fs::path file = take.file(1);
  const std::string fragmented = must(read_file(file));
  must(make_plain(file));
  const std::string plain = must(read_file(file));
  ASSERT_EQ(plain.find("mdat"), fragmented.find("moov"));
  ASSERT_EQ(plain.find("moov"), fragmented.size() + 4);

  const std::string header = plain.substr(fragmented.size());
  const std::string hidden = std::string(4, '\0') + "free" + header.substr(8);
  for (const std::string& left : {fragmented + hidden.substr(0, 8), fragmented + hidden.substr(0, 300),
                                  fragmented + hidden, fragmented + header, plain}) {
    std::ofstream(file, std::ios::binary) << left;
    EXPECT_THAT(picture_times_in(file), ::testing::ElementsAre(0, 400, 2000, 2400));
    must(make_plain(file));
    EXPECT_EQ(must(read_file(file)), plain);
    std::ofstream(file, std::ios::binary) << left;
    take.recovered(take.camera);
    EXPECT_EQ(must(read_file(file)), fragmented);
  }
  take.write(1);
  EXPECT_EQ(picture_times_in(file).size(), 5);
}

TEST(RecordedFile, PlainOnesKeepTheirPicturesWhateverTheCheckpoint) {
  Take take;
  std::vector<CameraState> checkpoints{take.camera};
  for (const uint32_t part : {1, 1, 2, 2}) {
    take.write(part);
    checkpoints.push_back(take.camera);
  }
  for (const CameraState& checkpoint : checkpoints) {
    for (const uint32_t part : {1, 2}) must(make_plain(take.file(part)));
    const std::string ended = must(read_file(take.file(1)));
    EXPECT_EQ(wire::encode(take.recovered(checkpoint)), wire::encode(take.camera));
    for (const uint32_t part : {1, 2}) EXPECT_EQ(picture_times_in(take.file(part)).size(), 2);
    EXPECT_EQ(must(read_file(take.file(1))) == ended, checkpoint.last_part() == 2);
  }
}

TEST(RecordedFile, AnEarlierPlainOneThatHasLostItsEndPlaysAgain) {
  for (const uintmax_t lost_of_its_body : {0, 50}) {
    Take take;
    for (const uint32_t part : {1, 1, 1, 2}) take.write(part);
    const uintmax_t body_end = fs::file_size(take.file(1));
    must(make_plain(take.file(1)));
    fs::resize_file(take.file(1), lost_of_its_body > 0 ? body_end - lost_of_its_body : body_end + 100);
    const CameraState found = take.recovered(take.camera);
    EXPECT_EQ(picture_times_in(take.file(1)).size(), lost_of_its_body > 0 ? 2 : 3);
    EXPECT_EQ(found.reels.size(), lost_of_its_body > 0 ? 2 : 1) << "a reel of its own fetches the rest";
  }
}

TEST(RecordedFile, APlainOneDoesNotEndAsEarlierReleasesExpectAnUnfinishedWriteTo) {
  Take take;
  take.write(1);
  must(make_plain(take.file(1)));
  EXPECT_THAT(must(read_file(take.file(1))), ::testing::EndsWith(std::string("\0\0\0\x08mdat", 8)));
}

TEST(RecordedFile, OneThatIsDamagedIsNotMadePlain) {
  Take take;
  for (int cut = 0; cut < 3; ++cut) take.write(1);
  std::string bytes = must(read_file(take.file(1)));
  bytes[bytes.find("moof", bytes.find("mdat")) - 4] = '\x7f';
  std::ofstream(take.file(1), std::ios::binary) << bytes;
  EXPECT_FALSE(make_plain(take.file(1)));
  EXPECT_EQ(must(read_file(take.file(1))), bytes);
}

TEST(GapIndex, KeepsAnEarlierRunsRowsAndDoesNotRepeatThem) {
  const std::string kept = "\"a,b\",12:00:00:00,3,no,hole,,,\nanything\n";
  const Lack lack{"cam", {7, 20, 30}, Standing::expired};
  GapIndex gaps;
  gaps.add_file(std::string(GapIndex::kHeader) + kept + "\"cam\",12:00:01:00,1,yes,unsynced,7,4,4\n" +
                    "\"cam\",12:00:01:01,1,yes,unsynced,7,5,5\n" + GapIndex::row_of(lack, "12:00:02:00") +
                    GapIndex::row_of({"cam", {7, 30, Stretch::kToEndOfRun}}, "12:00:03:00") + "half a ro",
                std::array{lack});
  gaps.add_hole("a,b", "12:00:00:00", 3);
  for (const uint64_t seq : {5, 7, 6}) gaps.add_unsynced("cam", {.run = 7, .seq = seq}, "later");
  EXPECT_EQ(gaps.rows(), kept + "\"cam\",12:00:01:00,4,yes,unsynced,7,4,7\n");
}

}  // namespace
}  // namespace framealign::media
