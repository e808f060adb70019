#include "media/out/recorded_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/harness.h"
#include "made_streams.h"
#include "media/out/gap_file.h"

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
  void write(uint32_t part) {
    const uint32_t before = std::exchange(mark.file.reel.part, part);
    must(write_passages(to, before, next_cut(part), mark));
  }
  void write_as_the_last_release() {
    const CameraFileWriter::Passage passage = next_cut(1).front();
    const auto writes = must(mark.file.fragments.next(to.container, passage.layout, passage.samples));
    must(append_to(file(1), mark.file.bytes, writes.appended));
    mark.file.bytes += writes.appended.size();
    mark.file.reel.part = 1;
  }
  fs::path file(uint32_t part) const { return to.file_of("cam", part); }

  TempFolder folder;
  Destination to{folder / ""};
  Mark mark{{.reel = {.camera = "cam"}}};
  int64_t cuts = 0;
};

TEST(RecordedFile, GoesOnFromItsLastWholeWriteWhateverTheCheckpoint) {
  Take take;
  std::vector<Mark> checkpoints{take.mark};
  for (const uint32_t part : {1, 1, 1, 2, 2}) {
    take.write(part);
    checkpoints.push_back(take.mark);
  }
  const uintmax_t first_part = fs::file_size(take.file(1));
  take.write(2);
  const std::string whole = must(read_file(take.file(2)));
  for (size_t length = checkpoints.back().file.bytes; length < whole.size(); length += 7) {
    std::ofstream(take.file(2), std::ios::binary) << whole.substr(0, length);
    const Recovery found = must(recover(take.to, checkpoints[length % checkpoints.size()]));
    ASSERT_TRUE(found.can_go_on);
    ASSERT_EQ(wire::encode(found.mark), wire::encode(checkpoints.back()));
    ASSERT_EQ(fs::file_size(take.file(2)), found.mark.file.bytes);
    ASSERT_EQ(fs::file_size(take.file(1)), first_part);
  }
}

TEST(RecordedFile, AMarkThatReachedTheDiskBeforeItsPicturesIsNotTrusted) {
  Take take;
  take.write(1);
  const Mark checkpoint = take.mark;
  take.write(1);
  std::string bytes = must(read_file(take.file(1)));
  bytes.replace(bytes.rfind("mdat") + 8, 16, 16, '\0');
  std::ofstream(take.file(1), std::ios::binary) << bytes;
  EXPECT_EQ(must(recover(take.to, checkpoint)).mark.file.bytes, checkpoint.file.bytes);
}

TEST(RecordedFile, OneWithoutMarksIsCutOnlyByWhatACrashCanLeave) {
  for (const int writes_after : {1, 2}) {
    Take take;
    take.write_as_the_last_release();
    const Mark checkpoint = take.mark;
    for (int each = 0; each < writes_after; ++each) take.write_as_the_last_release();
    EXPECT_EQ(must(recover(take.to, checkpoint)).can_go_on, writes_after == 1);
    EXPECT_EQ(fs::file_size(take.file(1)), (writes_after == 1 ? checkpoint : take.mark).file.bytes);
  }
}

// As on a disk that ignores case.
TEST(RecordedFile, AnotherCamerasFileOfTheSameNameIsPassedOver) {
  Take take;
  take.mark.file.reel.camera = "CAM";
  take.write(1);
  fs::rename(take.to.file_of("CAM", 1), take.file(1));
  const std::string others = must(read_file(take.file(1)));
  take.mark = must(recover(take.to, {{.reel = {.camera = "cam"}}})).mark;
  take.write(1);
  EXPECT_EQ(take.mark.file.reel.part, 2);
  EXPECT_EQ(must(recover(take.to, {{.reel = {.camera = "cam"}}})).mark.file.reel.part, 2);
  EXPECT_EQ(must(read_file(take.file(1))), others);
}

TEST(GapFile, KeepsRowsFromAfterTheCheckpointAndDoesNotRepeatThem) {
  const TempFolder folder;
  const std::string header(GapIndex::kHeader);
  std::ofstream(folder / "gaps.csv") << header << "one\ntwo\nthr";
  must(must(GapFile::open(folder / "", header.size())).add("two\nthree\n"));
  EXPECT_EQ(must(read_file(folder / "gaps.csv")), header + "one\ntwo\nthree\n");
}

TEST(RecordingFolder, AnAlignedFrameGoesBeforeALaterOneThatIsNot) {
  const Camera sound{"cam.audio"};
  const Group group{.frames = {{&sound, {.seq = 2}}}, .unaligned = {{&sound, {.seq = 1}}, {&sound, {.seq = 3}}}};
  std::vector<uint64_t> seqs;
  for (const Frame* frame : frames_in_order(group)) seqs.push_back(frame->header.seq);
  EXPECT_THAT(seqs, ::testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace framealign::media
