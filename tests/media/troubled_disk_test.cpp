#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "io/harness.h"
#include "media/out/ledger_client.h"
#include "media/out/record/folder_lock.h"
#include "media/out/record/recording.h"
#include "playout/copier/camera_copy.h"
#include "playout/copier/memory_folder.h"
#include "shoot.h"
#include "testbed/world/world.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;
using namespace framealign::testing;
using namespace shooting;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// A real folder, and a camera of 25 fps with a keyframe every second.
class TroubledDisk : public ::testing::Test {
 protected:
  Result<> restart() {
    recording.emplace(host, shoot.view, to, state);
    return reopen();
  }
  Result<> reopen() {
    return recording->open("cam").map([this](const CameraRecord& record) { reels = record.reels; });
  }
  Sink::Cut write(Range pictures, size_t reel = 0) {
    static const Bytes bytes = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
    shoot.run = pictures.run;
    for (uint64_t index = pictures.first; index < pictures.end; ++index) {
      const Duration at = static_cast<int64_t>(pictures.run - 1) * 2h + static_cast<int64_t>(index) * 40ms;
      EntryHeader header = shoot.header_at(at, index, static_cast<uint32_t>(Codec::h264), shoot.rate);
      header.key = index % 25 == 0;
      recording->take("cam", reel, {.log = "cam", .entry = {header, bytes}, .follows_on = index > 0});
    }
    std::array cuts{Sink::Cut{"cam", std::vector(2, kStart + 24h)}};
    must(recording->write(cuts, false));
    return cuts[0];
  }
  std::vector<Range> written() const {
    RangeSet all;
    for (const Reel& reel : reels) {
      for (const Span& span : reel.spans) all.add(span.entries);
    }
    return all.ranges();
  }
  // Every call on a link to itself fails, and not for absence.
  void expect_failure_while_unreadable(const fs::path& file) {
    fs::rename(file, folder / "aside");
    fs::create_symlink(file, file);
    EXPECT_FALSE(restart());
    fs::rename(folder / "aside", file);
  }

  sim::World world;
  sim::Process& host = world.add_computer("recorder").start_process();
  Shoot shoot;
  TempFolder folder;
  Destination to{folder / ""};
  Checkpoint state;
  std::optional<Recording> recording;
  std::vector<Reel> reels;
};

TEST_F(TroubledDisk, AFileThatCannotBeReadIsNotTakenForAbsent) {
  must(restart());
  write({1, 0, 50});
  write({1, 75, 100});
  expect_failure_while_unreadable(folder / "cam.mp4");
  expect_failure_while_unreadable(folder / "gaps.csv");
  must(reopen());
  write({1, 100, 125});
  EXPECT_THAT(must(read_file(folder / "gaps.csv")), HasSubstr("25,no,hole"));
}

TEST_F(TroubledDisk, AnEarlierFileThatHasLostItsEndIsMadeGood) {
  must(restart());
  write({1, 0, 40});
  const uintmax_t first_write = fs::file_size(folder / "cam.mp4");
  write({1, 40, 100});
  const uintmax_t whole = fs::file_size(folder / "cam.mp4");
  write({2, 0, 50});
  fs::resize_file(folder / "cam.mp4", first_write + 100);
  state = must(load_checkpoint(to.folder)).value_or(Checkpoint{});
  must(restart());
  ASSERT_THAT(written(), ElementsAre(Range{1, 0, 40}, Range{2, 0, 50}));
  write({1, 40, 100}, 1);
  EXPECT_EQ(fs::file_size(folder / "cam.mp4"), whole);
  fs::resize_file(folder / "cam.2.mp4", 0);
  must(restart());
  EXPECT_THAT(written(), ElementsAre(Range{1, 0, 100}));
}

TEST_F(TroubledDisk, SoIsOneThatAnEarlierReleaseEnded) {
  must(restart());
  write({1, 0, 40});
  const uint64_t first_write = fs::file_size(folder / "cam.mp4");
  write({1, 40, 100});
  write({2, 0, 50});
  fs::resize_file(folder / "cam.mp4", first_write + 100);
  state.cameras.at(0).parts.clear();  // 19e255a8 did not store them
  must(restart());
  EXPECT_THAT(written(), ElementsAre(Range{1, 0, 40}, Range{2, 0, 50}));
}

TEST_F(TroubledDisk, SuchAFileMayHaveBeenCutAnywhereOrNotAtAll) {
  must(restart());
  write({1, 0, 40});
  const uint64_t first_write = fs::file_size(folder / "cam.mp4");
  write({1, 40, 100});
  write({2, 0, 50});
  state.cameras.at(0).parts.clear();
  const Checkpoint old = state;
  const std::string whole = must(read_file(folder / "cam.mp4"));
  const auto written_with = [&](uint64_t bytes) {
    std::ofstream(folder / "cam.mp4", std::ios::binary) << whole.substr(0, bytes);
    state = old;
    must(restart());
    return written();
  };
  EXPECT_THAT(written_with(whole.size()), ElementsAre(Range{1, 0, 100}, Range{2, 0, 50}));
  for (const uint64_t bytes : {first_write, first_write + 3, whole.size() - 1})
    EXPECT_THAT(written_with(bytes), ElementsAre(Range{1, 0, 40}, Range{2, 0, 50})) << bytes;
  for (const uint64_t bytes : {uint64_t{0}, first_write / 2})
    EXPECT_THAT(written_with(bytes), ElementsAre(Range{2, 0, 50})) << bytes;
}

TEST_F(TroubledDisk, AHoleHasTheReasonOfItsOwnLossAndOfNoOlderOne) {
  const Calendar calendar(shoot.view);
  const std::array lacks{Lack{"cam", {1, 25, 50}, Standing::expired, kStart + 1s},
                         Lack{"cam", {1, 500, 525}, Standing::dropped, kStart + 20s}};
  const auto reason_at = [&](Duration start) {
    const WallTime from = calendar.time_of_day(kStart + start + 40ms, 0);
    return reason_for({.camera = "cam", .from = from, .to = from + 1s}, lacks, calendar);
  };
  EXPECT_EQ(reason_at(1s), GapReason::expired);
  EXPECT_EQ(reason_at(10s), GapReason::source_ended);
  EXPECT_EQ(reason_at(20s), GapReason::agent_overflow);
}

TEST_F(TroubledDisk, ACameraGoesOnFromAKeyframeOnceItsFileIsAsLargeAsTheDiskAllows) {
  must(restart());
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{500'000, usual.rlim_max};
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &small), 0);
  uint64_t next = 0;
  for (int writes = 0; writes < 1000 && state.cameras[0].last_part() < 3; ++writes) {
    const Sink::Cut cut = write({1, next, next + 19});
    if (!cut.written && (!cut.is_mended || !reopen())) break;
    reels = cut.written.value_or(reels);
    next = written().at(0).end;
  }
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &usual), 0);
  EXPECT_EQ(state.cameras[0].last_part(), 3);
  EXPECT_EQ(recording->gaps().rows(), "");
}

TEST_F(TroubledDisk, AFileThatHasEndedStatesItsLength) {
  must(restart());
  write({1, 0, 40});
  write({1, 40, 100});
  write({2, 0, 50});
  EXPECT_THAT(must(read_file(folder / "cam.mp4")), HasSubstr(std::string("mehd\1\0\0\0\0\0\0\0\0\0\xbb\x80", 16)));
}

TEST_F(TroubledDisk, AnotherTimeZoneBeginsAFile) {
  must(restart());
  write({1, 0, 40});
  const InZone zone("CET-1");
  must(restart());
  write({1, 40, 100});
  EXPECT_EQ(state.cameras[0].parts.back().timecode, "13:00:02:00");
}

TEST_F(TroubledDisk, FramesThatNoFileTakesAreKeptThoughTheEarlierOnesHaveBeenMoved) {
  must(restart());
  write({1, 5, 10});
  fs::rename(folder / "unwritten", folder / "moved");
  EXPECT_TRUE(write({1, 10, 15}).written);
}

TEST_F(TroubledDisk, SoundThatComesOnceASpareHasBegunAnotherFileGetsOneOfItsOwn) {
  must(restart());
  MemoryFolder chunks;
  CameraCopy::Context context{host, chunks, *recording, 2min};
  CameraCopy copy("cam", {}, context);
  const auto bring = [&](const std::string& log, RunId run, Duration from, uint32_t format, const Bytes& bytes) {
    shoot.run = run;
    const FrameRate rate = log == "cam" ? shoot.rate : FrameRate{50, 1};
    std::vector<Entry> entries;
    entries.reserve(50);
    for (uint64_t index = 0; index < 50; ++index)
      entries.push_back(
          {shoot.header_at(from + static_cast<int64_t>(index) * rate.period(), index, format, rate), bytes});
    copy.add_log(log);
    copy.take({log, {run, 0, 50}}, std::move(entries));
    copy.advance({}, {}, SIZE_MAX);
    std::array cuts{copy.cut(kStart + 1min)};
    must(recording->write(cuts, true));
    copy.note_written(cuts[0]);
  };
  for (const auto& [run, codec] : {std::pair(1, Codec::h264), std::pair(2, Codec::hevc)})
    bring("cam", run, run * 5s, static_cast<uint32_t>(codec),
          Bytes::adopt(made::video(codec, 1, "bframes=0").at(0).bytes));
  bring("cam.audio", 1, 5s, opus_format(1), Bytes::copy_of(bytes_of("\xf8\xff\xfe")));
  EXPECT_FALSE(fs::exists(folder / "unwritten"));
  ASSERT_EQ(state.cameras[0].last_part(), 3);
  EXPECT_EQ(state.cameras[0].contents_of(3)->frames.at(0).entries, (Range{1, 0, 50}));
}

TEST_F(TroubledDisk, NoFolderIsBegunWhereADiskHasYetToBeMounted) {
  std::ofstream(folder / "fstab") << "/dev/a / ext4 defaults\nproc /proc proc defaults\n/dev/b "
                                  << (folder / "media").string() << " ext4 nofail\n";
  fs::create_directory(folder / "media");
  fs::create_symlink(folder / "media", folder / "show");
  for (const char* path : {"media", "media/day/take", "show/take"})
    EXPECT_FALSE(check_mounted(folder / path, folder / "fstab"));
  EXPECT_TRUE(check_mounted(folder / "media-2/take", folder / "fstab"));
  EXPECT_TRUE(check_mounted("/proc/take", folder / "fstab"));
}

// A link that goes stands for a mount that goes: the path then leads to another device.
TEST_F(TroubledDisk, AFolderIsNotMadeAnewOnAnotherDevice) {
  const fs::path disk = fmt::format("/dev/shm/framealign-disk-{}", ::getpid());
  fs::create_directory(disk);
  fs::create_symlink(disk, folder / "media");
  FolderLock lock(folder / "media/take");
  EXPECT_TRUE(lock.hold());
  fs::rename(folder / "media", folder / "away");
  EXPECT_FALSE(lock.hold());
  EXPECT_TRUE(lock.disk_is_unmounted());
  fs::rename(folder / "away", folder / "media");
  EXPECT_TRUE(lock.hold());
  fs::remove_all(disk);
}

}  // namespace
}  // namespace framealign::media
