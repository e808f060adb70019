// Sound whose format changes while its picture is still or dead.
#include <gmock/gmock.h>

#include "io/harness.h"
#include "media/out/record/recording.h"
#include "shoot.h"
#include "testbed/world/world.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using namespace shooting;
using ::testing::ElementsAre;
using ::testing::Pair;

class ChangedSound : public ::testing::Test {
 protected:
  ChangedSound() {
    restart();
    pictures(0, 1, 0s, 0, 25);
    sound(1, 1, 0s, 0, 50);
    write(5s);
  }

  void restart() { must(recording_.emplace(host_, shoot_.view, Destination{folder_ / ""}, state_).open("cam")); }

  void pictures(size_t reel, RunId run, Duration began, uint64_t first, uint64_t end) {
    static const Bytes bytes = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
    shoot_.run = run;
    for (uint64_t index = first; index < end; ++index) {
      EntryHeader header = shoot_.header_at(began + 40ms * static_cast<int64_t>(index), index,
                                            static_cast<uint32_t>(Codec::h264), shoot_.rate);
      header.key = index == 0;
      recording_->take("cam", reel, {.log = "cam", .entry = {header, bytes}, .follows_on = index > 0});
    }
  }

  void sound(RunId run, int channels, Duration began, uint64_t first, uint64_t end) {
    shoot_.run = run;
    for (uint64_t index = first; index < end; ++index) {
      const EntryHeader header =
          shoot_.header_at(began + kSoundPeriod * static_cast<int64_t>(index), index, opus_format(channels), {50, 1});
      const Bytes bytes = Bytes::copy_of(bytes_of("\xf8\xff\xfe"));
      recording_->take("cam", 0, {.log = "cam.audio", .entry = {header, bytes}, .follows_on = index > 0});
    }
  }

  // How many entries are then durable.
  uint64_t write(Duration through, bool last = false, size_t reels = 1) {
    std::array cuts{Sink::Cut{"cam", std::vector(reels, kStart + through)}};
    must(recording_->write(cuts, last));
    uint64_t written = 0;
    for (const Reel& reel : cuts[0].written.value()) {
      for (const Span& span : reel.spans) written += span.entries.size();
    }
    return written;
  }

  // Of each file, its pictures and its frames of sound.
  std::vector<std::pair<uint64_t, uint64_t>> contents() const {
    std::vector<std::pair<uint64_t, uint64_t>> files;
    for (const PartContents& part : state_.cameras.at(0).parts) {
      auto& [pictures, sounds] = files.emplace_back();
      for (const auto& each : part.frames) (each.log == "cam" ? pictures : sounds) += each.entries.size();
    }
    EXPECT_FALSE(std::filesystem::exists(folder_ / std::string(Leftovers::kFolderName)));
    return files;
  }

  sim::World world_;
  sim::Process& host_ = world_.add_computer("recorder").start_process();
  Shoot shoot_;
  TempFolder folder_;
  Checkpoint state_{.start = kStart};
  std::optional<Recording> recording_;
};

TEST_F(ChangedSound, HasAFileOfItsOwnWhenTheRecordingEnds) {
  sound(2, 2, 6s, 0, 100);
  EXPECT_EQ(write(8s), 75);
  EXPECT_EQ(write(9s, true), 175);
  EXPECT_THAT(contents(), ElementsAre(Pair(25, 50), Pair(0, 100)));
}

TEST_F(ChangedSound, LeavesTheOldFileToAStillAndTheNextReelToAnotherSource) {
  sound(2, 2, 6s, 0, 100);
  write(8s);
  write(40s);
  EXPECT_EQ(write(44s), 175);
  pictures(0, 1, 45s, 25, 35);
  pictures(1, 7, 45s, 0, 20);
  EXPECT_EQ(write(50s, false, 2), 205);
  restart();
  sound(2, 2, 50s, 100, 150);
  EXPECT_EQ(write(60s, true, 3), 255);
  EXPECT_THAT(contents(), ElementsAre(Pair(35, 50), Pair(0, 100), Pair(20, 0), Pair(0, 50)));
}

}  // namespace
}  // namespace framealign::media
