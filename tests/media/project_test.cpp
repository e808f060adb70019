#include "media/project/project.h"

#include <gmock/gmock.h>

#include "media/out/timecode.h"

namespace framealign::media {
namespace {

using ::testing::HasSubstr;

constexpr WallTime kNoon(500'004h);

Footage file_of(std::string camera, FrameRate rate, Duration start, Duration length) {
  return {.camera = std::move(camera),
          .rate = rate,
          .first_frame = frame_number_at(kNoon + start, rate),
          .timecode = 12h + std::chrono::round<Flicks>(start),
          .length = std::chrono::round<Flicks>(length),
          .width = 16,
          .height = 16};
}

TEST(Project, AFasterCameraIsTrimmedToTheTimelineAndNeverMoved) {
  const Project project = plan_project("",
                                       {file_of("fast", {120, 1}, 1025ms, 2s), file_of("usual", {60, 1}, 0s, 2s),
                                        file_of("slow", {30, 1}, 0s, 2s)},
                                       {})
                              .value();
  EXPECT_EQ(project.rate, (FrameRate{60, 1}));
  const Project::Shot& shot = project.angles.at(0).shots.at(0);
  EXPECT_EQ(shot.at, 62 * project.frame());
  EXPECT_EQ(shot.at - shot.into_file, 1025ms);
}

TEST(Project, AFileFillsAnothersHoleAndOneThatOverlapsGetsItsOwnAngle) {
  Footage first = file_of("cam", {}, 0s, 10s);
  first.holes = {{2s, 3s}};
  const Project project = plan_project("", {first, file_of("cam", {}, 3s, 1s), file_of("cam", {}, 9s, 3s)}, {}).value();
  ASSERT_EQ(project.angles.size(), 2);
  EXPECT_EQ(project.angles[1].name, "cam (2)");
  std::vector<std::pair<Flicks, Flicks>> shots;
  for (const Project::Shot& shot : project.angles[0].shots) shots.emplace_back(shot.at, shot.end());
  EXPECT_EQ(shots, (decltype(shots){{0s, 2s}, {3s, 4s}, {5s, 10s}}));
  EXPECT_EQ(project.length, 12s);
}

TEST(Project, CutsAndMarksOutsideTheRecordingAreLeftOutAndNamesStayText) {
  const ShowNotes notes{
      .marks = {{1, "<b>\"a&b\"\x01\xff", kNoon + 2s, kNoon + 3s}, {2, "early", kNoon - 2s, kNoon - 1s}},
      .cuts = {{kNoon - 5s, "air", "cam"},
               {kNoon + 4s, "air", "absent"},
               {kNoon + 20s, "air", "cam"},
               {kNoon, "other", "absent"}}};
  const Project project = plan_project("", {file_of("cam", {}, 0s, 10s)}, notes).value();
  ASSERT_EQ(project.programmes.size(), 1);
  ASSERT_EQ(project.programmes[0].takes.size(), 2);
  EXPECT_EQ(project.markers.size(), 1);
  const std::string xml = fcpxml_of(project);
  EXPECT_THAT(xml, HasSubstr(R"(<gap name="Gap" offset="43204s" start="43204s" duration="6s">)"));
  EXPECT_THAT(xml, HasSubstr("start=\"43202s\" duration=\"1s\" value=\"&#60;b&#62;&#34;a&#38;b&#34; \xef\xbf\xbd\"/>"));
}

TEST(Project, DropFrameTimecodesAreCountedAsEditorsDo) {
  constexpr FrameRate kNtsc{30000, 1001};
  EXPECT_EQ(count_of_timecode("00:01:00;02", kNtsc), flicks_of(1800, kNtsc));
  EXPECT_EQ(count_of_timecode("01:00:00;00", kNtsc), flicks_of(107'892, kNtsc));
  EXPECT_EQ(count_of_timecode("00:10:00;00", {60000, 1001}), flicks_of(17'982, kNtsc));
}

}  // namespace
}  // namespace framealign::media
