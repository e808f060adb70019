#include <gmock/gmock.h>

#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    show.add_output("desk");
    show.add_output("other").watched = {{"stage-5"}};
    show.step(10);
  }

  MadeUpShow show;
};

TEST_F(HistoryTest, AFreezeIsLaidAtTheNodeThatIsFoundDeadOnlyAfterwards) {
  const WallTime began = show.time_of_day();
  show.miss(show.outputs[0], {"stage-0", GapReason::late, 60}, 1s);
  show.miss(show.outputs[0], {"stage-1", GapReason::late, 6}, 100ms);
  show.step(2);
  show.dead_node = "node2";
  show.step(20);
  show.dead_node.clear();
  show.nodes[1].store.commit_time = 20s;  // it was only paused
  show.step();
  show.nodes[1].store.commit_time = 4ms;
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  const Incident& incident = overview.incidents[0];
  EXPECT_EQ(incident.what, "node node2 is down (refused)");
  EXPECT_EQ(incident.began, began + 2s);
  EXPECT_EQ(incident.until - incident.began, 20s);
  EXPECT_FALSE(overview.is_ongoing(incident));
  ASSERT_THAT(incident.hits, ElementsAre(FieldsAre("desk", 66, testing::_)));
  EXPECT_NEAR(to_ms(incident.hits[0].freeze), 1000, 1);
}

bool tells_of_no_conductor(const Overview& overview) {
  return std::ranges::count(overview.incidents, "no_majority", &Incident::cause) > 0;
}

// A second page, at node1, which hears only its own node for 6 s. The first hears what `others_see` leaves it.
Overview after_a_page_was_alone(MadeUpShow& show, const std::string& others_see) {
  Tracker alone;
  for (int second = 0; second < 16; ++second) {
    const bool cut = second >= 4 && second < 10;
    show.now += 1s;
    std::vector<NodeAnswer> own = show.answers();
    std::vector<NodeAnswer> others = own;
    for (size_t place = 0; cut && place < own.size(); ++place) {
      if (place > 0) own[place] = {own[place].address, {}, show.now, "timed out"};
      if (place == 0 || (place == 1 && others_see == "a minority"))
        others[place] = {others[place].address, {}, show.now, "timed out"};
    }
    if (cut) own[0].report->view.conductor.clear();
    alone.update(own, show.now);
    show.tracker.update(others, show.now);
  }
  EXPECT_EQ(std::ranges::count(alone.logbook(show.now).incidents, "no_majority", &Incident::cause), 1);
  std::vector<NodeAnswer> answers = show.answers();
  answers.front().report->logbook = alone.logbook(show.now).encode();
  answers.back().report->logbook = show.tracker.logbook(show.now).encode();
  const Overview newcomers = Tracker().update(answers, show.now);
  EXPECT_EQ(tells_of_no_conductor(alone.update(answers, show.now)), tells_of_no_conductor(newcomers));
  return newcomers;
}

TEST_F(HistoryTest, APageThatWasCutOffInventsNoLossOfTheMajority) {
  EXPECT_FALSE(tells_of_no_conductor(after_a_page_was_alone(show, "a majority")));
}

TEST_F(HistoryTest, ALossOfTheMajorityThatNobodyRefutesIsKept) {
  EXPECT_TRUE(tells_of_no_conductor(after_a_page_was_alone(show, "a minority")));
}

TEST_F(HistoryTest, ADeadMachineHitsThoseWhoWatchItsCameras) {
  show.agents[0].silence = 1ms;
  show.step(8);
  show.agents[0].silence = 0ns;
  show.miss(show.outputs[0], {"stage-2", GapReason::late, 400}, 8s);
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].what, HasSubstr("pc-0 has been silent for 8 s"));
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 400, testing::_)));
}

TEST_F(HistoryTest, ASlowOutputKeepsItsLinksFiguresAndItsTrueLength) {
  show.outputs[0].process.links[2] = {"node3", 40ms, 900ms, -150ms, 20'000};
  show.outputs[0].gaps = {{"stage-2", GapReason::slow_output, 30}};
  show.step();
  show.outputs[0].process.links = MadeUpShow::made_up_links();
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].what, HasSubstr("2.0% loss, queue 900 ms, -150 ms to spare"));
  EXPECT_EQ(overview.incidents[0].until - overview.incidents[0].began, 1s);
}

TEST_F(HistoryTest, FramesThatNothingExplainsAreStillRecorded) {
  show.miss(show.outputs[1], {"stage-5", GapReason::late, 3}, 50ms);
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].what, "frames of stage-5 were missed as late");
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("other", 3, testing::_)));
}

TEST_F(HistoryTest, ACrashThatIsOverAtOnceIsRecorded) {
  show.outputs[0].silence = 1ms;
  show.add_output("desk");
  const Overview overview = show.step(60);
  EXPECT_THAT(overview.problems, IsEmpty());
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].what, "desk ended without saying goodbye, and was started again");
}

TEST_F(HistoryTest, AnAgentThatIsBackAtOnceStillHitsThoseWhoWatchItsCameras) {
  show.agents[0].silence = 1ms;
  show.agents.push_back(MadeUpShow::made_up_agent(0));
  show.agents.back().instance = 77;
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 0, 0ns)));
}

TEST_F(HistoryTest, ADropoutThatIsTooShortToBeOfflineIsRecorded) {
  const WallTime began = show.time_of_day();
  show.agents[0].cameras[1].frames = 0;
  EXPECT_THAT(show.step(2).problems, IsEmpty());
  show.agents[0].cameras[1].frames = 60;
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].what, "stage-1 sent no frames for a moment");
  EXPECT_EQ(overview.incidents[0].began, began);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 0, 0ns)));
}

TEST_F(HistoryTest, ASlowCameraHasNoDropoutBetweenItsFrames) {
  show.agents[0].cameras[1].rate = {1, 2};
  for (uint32_t second = 0; second < 20; ++second) {
    show.agents[0].cameras[1].frames = second % 2;
    EXPECT_THAT(show.step().incidents, IsEmpty());
  }
}

TEST_F(HistoryTest, APausedAgentIsOneEvent) {
  show.agents[0].silence = 1ms;
  show.step(7);
  show.agents[0].silence = 0ns;
  for (CameraReport& camera : show.agents[0].cameras) camera.worst_age = 7s;
  for (LinkReport& link : show.agents[0].process.links) link.queue = 6s;
  EXPECT_THAT(show.step().problems, ElementsAre(says("fell 7 s behind")));
  show.agents[0].cameras = MadeUpShow::made_up_agent(0).cameras;
  show.agents[0].process.links = MadeUpShow::made_up_links();
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].what, HasSubstr("pc-0 has been silent for 7 s"));
}

TEST_F(HistoryTest, AnEventNamesEveryCameraThatItConcerned) {
  for (CameraReport& camera : show.agents[0].cameras) camera.frames = 0;
  show.step(5);
  show.agents[0].cameras = MadeUpShow::made_up_agent(0).cameras;
  show.step(60);
  const Overview overview = show.first_look();
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].names, ElementsAre("stage-0", "stage-1", "stage-2", "stage-3"));
}

TEST_F(HistoryTest, AnObserverThatStartsInAnIncidentCountsOnFromTheOthersAndComparesAfterwards) {
  Tracker late;
  const auto miss_for = [&](int seconds, bool with_late) {
    while (seconds-- > 0) {
      show.outputs[0].freezes[0].frames += 60;
      show.outputs[0].freezes[0].to += 1s;
      show.step();
      if (with_late) late.update(show.answers(), show.now);
    }
  };
  const auto look_with_logbook = [&] {
    std::vector<NodeAnswer> answers = show.answers();
    answers[0].report.value().logbook = show.tracker.logbook(show.now).encode();
    return late.update(answers, show.now);
  };
  show.agents[0].cameras[0].worst_age = show.agents[0].cameras[0].usual_age = 2s;
  show.miss(show.outputs[0], {"stage-0", GapReason::late, 0}, 0s);
  miss_for(10, false);
  look_with_logbook();
  miss_for(10, true);
  EXPECT_THAT(late.update(show.answers(), show.now).incidents.at(0).hits,
              ElementsAre(FieldsAre("desk", 1200, testing::_)));

  show.agents[0].cameras = MadeUpShow::made_up_agent(0).cameras;
  late.take_wish_for_logbooks(show.now);  // the one that follows any start
  int wishes = 0;
  for (int second = 0; second < 60; ++second) {
    show.step();
    late.update(show.answers(), show.now);
    wishes += late.take_wish_for_logbooks(show.now) ? 1 : 0;
  }
  EXPECT_EQ(wishes, 1);
  EXPECT_THAT(look_with_logbook().incidents.back().hits, ElementsAre(FieldsAre("desk", 1200, testing::_)));
}

TEST_F(HistoryTest, TwoObserversAccountsOfOneEventAreOne) {
  Tracker other;
  show.dead_node = "node1";
  show.miss(show.outputs[0], {"stage-0", GapReason::late, 12}, 200ms);
  for (int second = 0; second < 10; ++second) {
    show.step();
    other.update(show.answers(), show.now);
  }
  show.dead_node.clear();
  show.step(60);
  show.nodes[0].logbook = other.logbook(show.now).encode();
  const Overview overview = show.first_look();
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].until - overview.incidents[0].began, 10s);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 12, testing::_)));
}

TEST_F(HistoryTest, AnObserverThatIsCutOffDoesNotRecordEverythingAsDead) {
  show.nodes.resize(1);
  show.nodes[0].view.conductor.clear();
  for (AgentReport& agent : show.agents) agent.silence = 1ms;
  const Overview overview = show.step(20);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].what, HasSubstr("only 1 of 3 seats answer (node1)"));
}

TEST_F(HistoryTest, AnEncoderThatPausesJustAfterTheMajorityIsLostHasItsOwnFreeze) {
  show.nodes.resize(2);
  show.step(10);
  show.dead_node = "node2";
  show.nodes[0].view.conductor.clear();
  show.step(2);
  show.agents[0].cameras[1].frames = 0;
  show.miss(show.outputs[0], {"stage-1", GapReason::late, 35}, 3s);
  show.step(3);
  show.agents[0].cameras[1].frames = 60;
  std::vector<std::string> charged;
  for (const Incident& incident : show.step(20).incidents) {
    if (!incident.hits.empty() && incident.hits[0].frames == 35) charged.push_back(incident.cause);
  }
  EXPECT_THAT(charged, ElementsAre("no_frames"));
}

TEST_F(HistoryTest, AFlickeringWarningDoesNotPushOutAFailure) {
  show.dead_node = "node2";
  show.step(5);
  show.dead_node.clear();
  for (size_t count = 0; count < IncidentLog::kMostIncidents + 20; ++count) {
    show.nodes[0].store.commit_time = 1s;
    show.step();
    show.nodes[0].store.commit_time = 4ms;
    show.step(7);
  }
  const Overview overview = show.first_look();
  EXPECT_EQ(overview.incidents.size(), IncidentLog::kMostIncidents);
  EXPECT_EQ(overview.incidents.back().cause, "node_down");
}

TEST(Logbook, AWholeLargeShowThatDiesStillFits) {
  MadeUpShow show(2500);
  show.step();
  for (AgentReport& agent : show.agents) agent.silence = 5s;
  EXPECT_THAT(show.step(4).problems, ElementsAre(says("and 2496 more")));
  const std::string bytes = show.tracker.logbook(show.now).encode();
  EXPECT_LE(bytes.size(), KeepLogbook::kMaxBytes);
  EXPECT_TRUE(Logbook::decode(bytes));
}

}  // namespace
}  // namespace framealign
