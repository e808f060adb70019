#include <gmock/gmock.h>

#include "base/files/durable.h"
#include "media/out/mp4/movie.h"
#include "media/out/timecode.h"
#include "media/project/project.h"
#include "media/shoot.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class ExportedFolder : public testing::Test {
 protected:
  ExportedFolder() { fs::create_directories(folder); }
  ~ExportedFolder() override { fs::remove_all(folder); }

  // Each file begins 0.8 s into a second.
  static int64_t first_frame_at(FrameRate rate) {
    const WallTime now(std::chrono::floor<std::chrono::hours>(std::chrono::system_clock::now().time_since_epoch()));
    return frame_number_at(now + 800ms, rate);
  }

  void write_pictures(const std::string& file, FrameRate rate, int64_t frames_apart, const char* coding = "bframes=0") {
    const Bytes picture = Bytes::adopt(made::video(Codec::h264, 1, coding).at(0).bytes);
    const TrackFormat format = TrackFormat::of(static_cast<uint32_t>(Codec::h264), rate, picture.view()).value();
    const MovieLayout layout{{{0, format, PictureLook::of(Codec::h264, picture.view())}}, first_frame_at(rate)};
    write(file, layout, picture, frames_apart * layout.ticks_per_frame());
  }

  void write_sound(const std::string& file, FrameRate rate_of_its_camera) {
    const Bytes sound = Bytes::copy_of(bytes_of("\xf8\xff\xfe"));
    const TrackFormat format = TrackFormat::of(opus_format(1), {48'000, 960}, sound.view()).value();
    write(file, {{{1, format}}, first_frame_at(rate_of_its_camera), rate_of_its_camera}, sound, 960);
  }

  void write(const std::string& file, const MovieLayout& layout, const Bytes& payload, int64_t ticks) {
    const std::unique_ptr<Movie> movie = Movie::create(folder / file, Container::mp4, layout, false).value();
    for (int64_t at = 0; at < 30 * ticks; at += ticks)
      ASSERT_TRUE(movie->write({payload, at, at, ticks, true, layout.tracks.front().number}));
    ASSERT_TRUE(movie->finish());
  }

  Result<Project> read() const {
    return read_project(folder, [](const std::string& warning) { ADD_FAILURE() << warning; });
  }

  shooting::InZone zone{"UTC"};
  const fs::path folder = fs::temp_directory_path() / fmt::format("framealign-export-{}", ::getpid());
};

TEST_F(ExportedFolder, AFileThatBeginsAtAPartOfItsRateKeepsItsPlace) {
  for (const FrameRate rate : {FrameRate{60, 1}, FrameRate{60'000, 1001}, FrameRate{24'000, 1001}}) {
    for (const int64_t frames_apart : {1, 2, 3}) {
      write_pictures("cam.mp4", rate, frames_apart);
      const Result<Project> project = read();
      ASSERT_TRUE(project) << project.error();
      EXPECT_EQ(project->footage.at(0).rate, rate);
      EXPECT_EQ(project->footage.at(0).first_frame, first_frame_at(rate));
    }
  }
}

TEST_F(ExportedFolder, SoundAloneIsPlacedByTheRateThatItStates) {
  for (const FrameRate rate : {FrameRate{25, 1}, FrameRate{30'000, 1001}, FrameRate{60, 1}}) {
    write_sound("cam.mp4", rate);
    const Result<Project> project = read();
    ASSERT_TRUE(project) << project.error();
    EXPECT_EQ(project->footage.at(0).rate, rate);
    EXPECT_EQ(project->footage.at(0).first_frame, first_frame_at(rate));
  }
}

TEST_F(ExportedFolder, ADestinationFollowsTheSourceThatWasOnAir) {
  constexpr FrameRate kRate{25, 1};
  std::string rows;
  const std::map<std::string, on_air::Changes> files{{"cam.mp4", {{10, false}, {24, true}}},
                                                     {"cam.2.mp4", {{0, false}, {8, true}, {20, false}}}};
  for (const auto& [file, changes] : files) {
    write_pictures(file, kRate, 1);
    bool was_on_air = true;
    rows += on_air::rows_of(file, changes, was_on_air);
  }
  ASSERT_TRUE(replace_file(folder / on_air::kFileName, bytes_of(rows)));
  const WallTime start = time_of_frame(first_frame_at(kRate), kRate);
  ASSERT_TRUE(save_notes(folder, {.start = start, .cuts = {{start, "programme", "cam"}}}));

  const Project project = read().value();
  std::vector<std::string> takes;
  for (const Project::Take& take : project.programmes.at(0).takes) {
    const size_t footage = project.angles.at(take.angle.value_or(0)).shots.at(0).footage;
    const std::string file = take.angle ? project.footage[footage].file.filename() : "nothing";
    takes.push_back(fmt::format("{} from {} for {}", file, take.at / project.frame(), take.length / project.frame()));
  }
  EXPECT_THAT(takes, testing::ElementsAre("cam.mp4 from 0 for 8", "cam.2.mp4 from 8 for 12", "nothing from 20 for 4",
                                          "cam.mp4 from 24 for 6"));
}

TEST_F(ExportedFolder, FcpxmlStatesTheShapeOfPixelsAndTheOrderOfFields) {
  write_pictures("cam.mp4", {25, 1}, 1);
  EXPECT_THAT(fcpxml_of(read().value()), Not(ContainsRegex("pasp|fieldOrder")));
  write_pictures("cam.mp4", {25, 1}, 1, "bframes=0:tff=1:sar=4/3");
  EXPECT_THAT(fcpxml_of(read().value()),
              ContainsRegex(R"("format1"[^>]* paspH="4" paspV="3" fieldOrder="upper first")"));
  write_pictures("cam.mp4", {25, 1}, 1, "bframes=0:bff=1");
  EXPECT_THAT(fcpxml_of(read().value()), ContainsRegex(R"("format1"[^>]* fieldOrder="lower first")"));
}

TEST_F(ExportedFolder, FcpxmlForbidsChangingTheSpeedOfACameraWithAnotherRate) {
  write_pictures("cam.mp4", {60, 1}, 1);
  EXPECT_THAT(fcpxml_of(read().value()), Not(HasSubstr("conform-rate")));
  write_pictures("ntsc.mp4", {60'000, 1001}, 1);
  EXPECT_THAT(fcpxml_of(read().value()), ContainsRegex(R"(name="ntsc"[^>]*>[^<]*<conform-rate scaleEnabled="0"/>)"));
}

TEST_F(ExportedFolder, NotesThatCannotBeReadAreNotTakenForEmpty) {
  write_pictures("cam.mp4", {25, 1}, 1);
  for (const char* name : {"gaps.csv", "half-frames.tsv", "on-air.tsv"}) {
    fs::create_symlink(name, folder / name);  // which fails to open, even for root
    const Result<Project> project = read();
    EXPECT_THAT(project ? "" : project.error(), HasSubstr(name));
    fs::remove(folder / name);
  }
  EXPECT_TRUE(read());
}

}  // namespace
}  // namespace framealign::media
