#include <gmock/gmock.h>

#include "apps/status/diagnose/paths.h"
#include "apps/status/diagnose/preshow.h"
#include "apps/status/render/render.h"
#include "status/made_up_show.h"
#include "status/says.h"

// What must not look well.
namespace framealign {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST(Lacks, ARecordingsHolesAreAProblemUntilDismissedButDoNotFailTheCheck) {
  MadeUpShow show;
  OutputReport& take = show.add_output("iso");
  take.complete = true;
  take.holes = {{"stage-0", 360}, {"stage-1", 4}};
  const Overview overview = show.step(2);
  EXPECT_THAT(overview.problems, ElementsAre(says("the recording of iso lacks 364 pictures of stage-0")));
  EXPECT_THAT(check_preshow(overview, {}), Each(Field(&Finding::reasons, IsEmpty())));
  show.dismiss({"iso"});
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST(Lacks, AHoleAfterADismissalIsANewProblem) {
  MadeUpShow show;
  OutputReport& take = show.add_output("iso");
  std::tie(take.complete, take.holes) = std::pair(true, std::vector<HoleTotal>{{"stage-0", 360}});
  show.step(20);
  show.dismiss({"iso"});
  take.since_a_hole = 30s;
  EXPECT_THAT(show.step(10).problems, IsEmpty());
  std::tie(take.holes[0].frames, take.since_a_hole) = std::pair(420, 1s);
  EXPECT_THAT(show.step().problems, ElementsAre(says("lacks 420 pictures")));
  EXPECT_THAT(show.first_look().problems, ElementsAre(says("lacks 420 pictures")));
}

TEST(Lacks, ARestartBringsBackNoDismissedHoleAndAddsNoOutputToAnEvent) {
  MadeUpShow show;
  show.add_output("iso").complete = true;
  show.step(5);
  show.outputs[0].holes = {{"stage-0", 360}};
  show.miss(show.outputs[0], {"stage-0", GapReason::expired, 360}, 6s);
  show.step(60);
  show.dismiss({"iso"});
  show.outputs[0].process.goodbye = true;
  show.step();
  show.outputs[0].silence = 1s;
  show.step(5);
  OutputReport& again = show.add_output("iso");
  std::tie(again.complete, again.holes, again.since_a_hole) = std::tuple(true, show.outputs[0].holes, 70s);
  const Overview overview = show.step(3);
  EXPECT_THAT(overview.problems, IsEmpty());
  const auto hit_only_iso = ElementsAre(Field(&Incident::hits, ElementsAre(Field(&Hit::output, "iso"))));
  EXPECT_THAT(overview.incidents, hit_only_iso);
  EXPECT_THAT(show.first_look().incidents, hit_only_iso);
}

TEST(Lacks, WhatARecorderIsToldAsItResumesIsAnEventThatOutlastsIt) {
  MadeUpShow show;
  show.step(5);
  OutputReport& take = show.add_output("iso");
  std::tie(take.complete, take.gaps) = std::pair(true, std::vector<GapTotal>{{"stage-0", GapReason::expired, 2700}});
  take.freezes = {{1, "stage-0", show.time_of_day() - 5min, show.time_of_day() - 255s, 2700, GapReason::expired}};
  EXPECT_THAT(show.step().problems, ElementsAre(says("iso has just been told that 2700 frames are expired")));
  show.step(8);
  take.process.goodbye = true;
  const Overview later = show.step(30);
  ASSERT_THAT(later.incidents, ElementsAre(Field(&Incident::hits, ElementsAre(Field(&Hit::frames, 2700)))));
  EXPECT_THAT(render_metrics(later, {}), testing::ContainsRegex("last_event_age_seconds.cause=.expired.. [23][0-9]"));
}

TEST(Lacks, ButNotWhatAnOlderOneHadBeenToldBeforeWeLooked) {
  MadeUpShow show;
  OutputReport& take = show.add_output("iso");
  std::tie(take.complete, take.gaps) = std::pair(true, std::vector<GapTotal>{{"stage-0", GapReason::expired, 2700}});
  take.process.uptime = 1h;
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST(Lacks, TheCheckFailsARecorderThatLosesGroundAndNotOneThatCatchesUp) {
  for (const Duration in_a_second : {330ms, 900ms, 3000ms}) {
    MadeUpShow show;
    OutputReport& take = show.add_output("iso");
    std::tie(take.complete, take.last_instant) = std::pair(true, show.cluster_now() - 30s);
    Overview overview;
    for (int second = 0; second < 4; ++second, take.last_instant += in_a_second) overview = show.step();
    std::vector<std::string> reasons;
    for (const Finding& finding : check_preshow(overview, {}))
      std::ranges::copy(finding.reasons, std::back_inserter(reasons));
    ASSERT_EQ(reasons.size(), in_a_second < 1s ? 1 : 0);
    EXPECT_THAT(reasons, Each(testing::HasSubstr("recorder iso is 3")));
  }
}

TEST(Lacks, TheDelayThatIsQuotedIsTheOneThatWasSet) {
  MadeUpShow show;
  OutputReport& router = show.add_output("router");
  std::tie(router.delay, router.stream_latency) = std::pair(80ms, 70ms);
  show.step();
  router.gaps = {{"stage-0", GapReason::late, 60}};
  EXPECT_THAT(show.step().problems, ElementsAre(says("has a delay of 150 ms, of which its stream takes 70 ms")));
}

TEST(Lacks, ARecordingWithNoRecorderIsAWarningAndThenAnAlarmThatCannotBeDismissed) {
  MadeUpShow show;
  HoldStanding& hold =
      show.nodes[1].holds.emplace_back(HoldStanding{1, "iso", HoldState::recording, 100, {}, 2s, 3h, true});
  EXPECT_THAT(show.step(2).problems, IsEmpty());
  std::tie(hold.lacked_for, hold.author_is_heard) = std::pair(40s, false);
  EXPECT_THAT(show.step().problems,
              ElementsAre(says("lacks 40 s of the show; the nodes have room to keep that for another 3 h")));
  show.dismiss({"iso"});
  EXPECT_THAT(show.step().problems, IsEmpty());
  hold.time_left = 14min;
  EXPECT_THAT(show.step().problems,
              ElementsAre(testing::AllOf(says("another 14 min"), Field(&Problem::severity, Severity::error))));
  std::tie(hold.time_left, hold.squeeze) = std::pair(0s, Squeeze::none);
  EXPECT_THAT(show.step().problems, ElementsAre(says("are almost full")));
  hold.squeeze = Squeeze::refuses_new_frames;
  EXPECT_THAT(show.step().problems, ElementsAre(says("new frames are refused")));
  hold.squeeze = Squeeze::overwrites_its_frames;
  EXPECT_THAT(show.step().problems, ElementsAre(says("are being overwritten")));
}

TEST(Lacks, AMachineWhoseEncodersAllBufferIsNamed) {
  MadeUpShow show;
  for (CameraReport& camera : show.agents[1].cameras) camera.worst_age = camera.usual_age = 2s;
  const Overview overview = show.step(2);
  ASSERT_THAT(overview.problems, ElementsAre(says("buffers 2 s on pc-1")));
  EXPECT_THAT(overview.problems[0].concerns, Contains(std::pair(Subject::machine, "pc-1")));
}

// The last table of journal/lane-sockets.md, whose encoders take 10 ms.
TEST(Lacks, TheRuleForLossAsksForNoLessThanWasMeasured) {
  const std::map<int, std::array<int, 3>> delays{
      {1, {60, 60, 100}}, {20, {120, 160, 200}}, {60, {200, 250, 300}}, {100, {200, 300, 500}}};
  const std::array<uint32_t, 3> losses{1'000, 10'000, 50'000};
  for (const auto& [round_trip, needed] : delays) {
    for (size_t place = 0; place < losses.size(); ++place)
      EXPECT_GE(time_to_cross({.round_trip = 1ms * round_trip, .loss_ppm = losses[place]}) + 10ms, 1ms * needed[place]);
  }
}

}  // namespace
}  // namespace framealign
