#include <gmock/gmock.h>

#include "apps/status/render.h"
#include "apps/status/wind_down.h"
#include "status/made_up_show.h"

// Whoever is expected and unheard keeps `finish` from saying safe.
namespace framealign {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;

auto awaits_nobody() { return ElementsAre(WindDown::kCounting); }

TEST(Finish, WaitsForASilentRecorderUntilItRunsAgainOrIsGivenUp) {
  MadeUpShow show(0);
  show.outputs.push_back({.name = "iso", .instance = 1, .complete = true, .cameras = 4, .silence = 20s});
  EXPECT_THAT(WindDown().awaited(show.step()), ElementsAre(HasSubstr("recorder iso went silent")));
  EXPECT_THAT(WindDown({"iso"}).awaited(show.step()), awaits_nobody());
  show.outputs.push_back({.name = "iso", .instance = 2, .complete = true, .last_instant = show.cluster_now() + 1h});
  EXPECT_THAT(WindDown().awaited(show.step()), awaits_nobody());
}

TEST(Finish, WaitsForAMachineAndARecorderThatFellSilentBetweenTakes) {
  MadeUpShow show(0);
  show.agents.push_back({.name = "booth", .instance = 1, .silence = 20s});
  show.outputs.push_back({.name = "iso", .instance = 2, .complete = true, .silence = 20s});
  EXPECT_THAT(WindDown().awaited(show.step()), ElementsAre(HasSubstr("booth went silent"), HasSubstr("recorder iso")));
  show.agents[0].process.goodbye = show.outputs[0].process.goodbye = true;
  show.agents[0].number = show.outputs[0].number = 9;
  EXPECT_THAT(WindDown().awaited(show.step()), awaits_nobody());
}

TEST(Finish, ARecorderOfTheSameNameThatRanBesideASilentOneIsNoStandIn) {
  MadeUpShow show(0);
  show.outputs.push_back({.name = "record", .instance = 1, .complete = true, .cameras = 4, .silence = 20s});
  show.outputs.push_back({.name = "record",
                          .instance = 2,
                          .complete = true,
                          .last_instant = show.cluster_now() + 1h,
                          .process = {.uptime = 1h}});
  EXPECT_THAT(WindDown().awaited(show.step()), ElementsAre(HasSubstr("recorder record went silent")));
}

TEST(Finish, WhatWasDismissedIsStillAwaitedOnceOnlyALogbookTellsOfIt) {
  MadeUpShow show(1);
  show.outputs.push_back({.name = "iso", .instance = 1, .complete = true, .cameras = 4});
  show.step();
  show.agents[0].silence = show.outputs[0].silence = 1s;
  show.step(5);
  show.dismiss({"pc-0", "stage-0", "stage-1", "stage-2", "stage-3", "iso"});
  show.step(5);
  show.agents.clear();
  show.outputs.clear();
  show.step(1000);
  const Overview overview = show.first_look();
  EXPECT_THAT(overview.problems, testing::IsEmpty());
  EXPECT_THAT(WindDown().awaited(overview), ElementsAre(HasSubstr("pc-0 went silent"), HasSubstr("recorder iso")));
}

TEST(Finish, ASpareUnderASilentMachinesNameDoesNotHaveItsFrames) {
  MadeUpShow show(1);
  show.agents[0].process.host = "10.0.0.1";
  show.step();
  show.agents[0].silence = 1s;
  show.step(5);
  show.agents.push_back({.name = "pc-0", .instance = 2, .process = {.host = "10.0.0.2"}});
  EXPECT_THAT(show.step(2).went_silent, ElementsAre("pc-0"));
  show.agents.erase(show.agents.begin());
  EXPECT_THAT(show.first_look().went_silent, ElementsAre("pc-0"));
  show.agents.push_back({.name = "pc-0", .instance = 3, .process = {.host = "10.0.0.1"}});
  EXPECT_THAT(show.step(2).went_silent, testing::IsEmpty());
}

TEST(Finish, ASpareUnderASilentGatewaysNameDoesNotHaveItsRecordings) {
  for (const std::string host : {"10.0.0.1", "10.0.0.2"}) {
    MadeUpShow show(0);
    ShowReport truck{.name = "truck", .instance = 1, .runner = Runner::gateway, .tasks = {{.name = "iso"}}};
    truck.process.host = "10.0.0.1";
    truck.silence = 20s;
    show.runners.push_back(truck);
    show.outputs.push_back({.name = "iso", .instance = 2, .complete = true, .cameras = 4, .silence = 20s});
    show.step();
    std::tie(truck.instance, truck.silence, truck.process.host) = std::tuple(3, 0s, host);
    show.runners.push_back(truck);
    show.outputs.push_back({.name = "iso", .instance = 4, .complete = true, .last_instant = show.cluster_now() + 1h});
    EXPECT_EQ(show.step(2).silent_recorders.contains("iso"), host == "10.0.0.2");
  }
}

TEST(Finish, WaitsForWhatTheShowFileExpectsAndHasNeverRun) {
  MadeUpShow show(0);
  show.runners.push_back({.name = "truck",
                          .instance = 1,
                          .runner = Runner::gateway,
                          .tasks = {{.name = "iso", .failure = "no space left"}}});
  show.nodes[0].roll = {show.time_of_day(), {{"truck", Runner::gateway}, {"stage", Runner::agent}}};
  EXPECT_THAT(WindDown().awaited(show.step()), Contains(HasSubstr("the show file expects iso, stage;")));
  EXPECT_THAT(WindDown({"iso", "stage"}).awaited(show.step()), awaits_nobody());
}

TEST(Finish, WaitsForAnOutputOfTheShowFileThatHasNeverReported) {
  MadeUpShow show(0);
  show.runners.push_back({.name = "truck", .instance = 1, .runner = Runner::gateway, .tasks = {{.name = "iso"}}});
  EXPECT_THAT(WindDown().awaited(show.step()), ElementsAre(HasSubstr("the show file expects iso;")));
  show.outputs.push_back({.name = "iso", .instance = 2, .complete = true, .last_instant = show.cluster_now() + 1h});
  EXPECT_THAT(WindDown().awaited(show.step()), awaits_nobody());
}

TEST(Finish, WaitsForARecordingThatFailsThoughOneOfItsNameHasReadToTheEnd) {
  MadeUpShow show(0);
  show.runners.push_back({.name = "truck",
                          .instance = 1,
                          .runner = Runner::gateway,
                          .tasks = {{.name = "iso", .failure = "no space left"}, {.name = "iso"}}});
  show.outputs.push_back({.name = "iso", .instance = 2, .complete = true, .last_instant = show.cluster_now() + 1h});
  EXPECT_THAT(WindDown().awaited(show.step()), ElementsAre(HasSubstr("the show file expects iso;")));
  show.outputs[0].complete = false;
  EXPECT_THAT(WindDown().awaited(show.step()), awaits_nobody());
}

TEST(Finish, WaitsForAGatewayThatWasStoppedBeforeTheCameras) {
  for (const Duration stopped_for : {5s, 60s}) {
    Overview overview = MadeUpShow(0).step();
    overview.roll.parts = {{"truck", Runner::gateway}};
    overview.runners = {{{.silence = stopped_for, .latest = {.goodbye = true}}, {"truck", 1, 1, Runner::gateway}}};
    overview.cameras = {{.name = "stage", .silence = 10s}};
    EXPECT_THAT(WindDown().awaited(overview),
                ElementsAre(HasSubstr(stopped_for > 10s ? "the show file expects truck;" : WindDown::kCounting)));
    overview.cameras.clear();  // as they are in time
    EXPECT_THAT(WindDown().awaited(overview), ElementsAre(HasSubstr("the show file expects truck;")));
  }
}

struct StoppedGateway : testing::Test {
  StoppedGateway() {
    show.runners.push_back({.name = "truck", .instance = 1, .runner = Runner::gateway, .tasks = {{.name = "iso"}}});
    show.nodes[0].roll = {show.time_of_day(), {{"truck", Runner::gateway}}};
    show.step(2);
  }

  void stop_gateway(Duration took = 1s) {
    show.runners[0].process.goodbye = true;
    show.runners[0].tasks[0].since = took;
    show.step();
    show.runners[0].silence = 1s;
    show.step(10);
  }

  void stop_cameras() {
    AgentReport& agent = show.agents[0];
    for (const CameraReport& camera : std::exchange(agent.cameras, {})) agent.closed.push_back({camera.name});
    show.step(10);
  }

  void restart_nodes() {
    show.runners.clear();
    show.nodes[0].roll = {};
  }

  std::vector<std::string> awaited() { return WindDown().awaited(show.first_look()); }

  MadeUpShow show{1};
};

TEST_F(StoppedGateway, IsAwaitedThoughTheNodesHaveRestartedSince) {
  stop_gateway();
  stop_cameras();
  restart_nodes();
  show.step(2);
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects truck;")));
}

TEST_F(StoppedGateway, EvenIfTheOnlyCameraThatIsStillListedHadDiedBefore) {
  stop_gateway();
  stop_cameras();
  show.agents.clear();
  Overview overview = show.first_look();
  overview.cameras = {{.name = "dead", .silence = 1h}};
  EXPECT_THAT(WindDown().awaited(overview), ElementsAre(HasSubstr("the show file expects truck;")));
}

TEST_F(StoppedGateway, OrIfItWasStillStoppingWhenTheCamerasEnded) {
  stop_cameras();
  stop_gateway(15s);
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects truck;")));
}

TEST_F(StoppedGateway, IsNotOnceAnAgentHasBegunAShowWithNoFile) {
  stop_gateway();
  stop_cameras();
  restart_nodes();
  show.agents.push_back({.name = "booth", .instance = 9});
  show.step(2);
  EXPECT_THAT(awaited(), awaits_nobody());
}

TEST_F(StoppedGateway, NorIfItOutlastedTheCameras) {
  stop_cameras();
  stop_gateway();
  EXPECT_THAT(awaited(), awaits_nobody());
  restart_nodes();
  EXPECT_THAT(awaited(), awaits_nobody());
}

TEST_F(StoppedGateway, ButARecordingThatWasFailingThenIs) {
  stop_cameras();
  show.runners[0].tasks[0].failure = "no space left";
  stop_gateway();
  restart_nodes();
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects iso;")));
}

TEST(Finish, WaitsForARecorderOfTheShowFileThatWasStoppedBeforeTheCameras) {
  for (const bool is_stopped_first : {true, false}) {
    MadeUpShow show(1);
    show.runners.push_back({.name = "truck", .instance = 1, .runner = Runner::gateway, .tasks = {{.name = "iso"}}});
    show.outputs.push_back({.name = "iso", .instance = 2, .complete = true});
    show.step(2);
    if (!is_stopped_first) show.agents[0].cameras.clear();
    show.step(10);
    show.outputs[0].process.goodbye = true;
    show.step();
    show.outputs[0].silence = 1s;
    show.step(10);
    show.agents[0].cameras.clear();
    EXPECT_THAT(WindDown().awaited(show.step(10)),
                ElementsAre(HasSubstr(is_stopped_first ? "the show file expects iso;" : WindDown::kCounting)));
  }
}

TEST(Finish, WaitsForAGatewayThatRunsAnOlderShowFile) {
  MadeUpShow show(0);
  show.runners.push_back({.name = "truck", .instance = 1, .runner = Runner::gateway, .digest = 7});
  show.nodes[0].roll = {show.time_of_day(), {{"truck", Runner::gateway, 8}}};
  EXPECT_THAT(WindDown().awaited(show.step()), ElementsAre(HasSubstr("the show file expects truck;")));
  show.runners[0].digest = 8;
  EXPECT_THAT(WindDown().awaited(show.step()), awaits_nobody());
}

TEST(Finish, WaitsForAnAbsentNodeWhileAWipedOneDrains) {
  Overview overview = MadeUpShow(0).step();
  overview.nodes[0].state = NodeState::down;
  overview.nodes[1].state = NodeState::draining;
  EXPECT_THAT(WindDown().awaited(overview), awaits_nobody());
  overview.nodes[1].store.catching_up_with = {"node1"};
  EXPECT_THAT(WindDown().awaited(overview), ElementsAre(HasSubstr("node1 may hold only copies")));
}

TEST(Finish, NamesACameraThatARecordersKeyDoesNotCover) {
  MadeUpShow show(1);
  show.add_output("iso").watched[1].supply = Supply::forbidden;
  EXPECT_THAT(render_gaps(show.step()), HasSubstr("the key of iso does not cover stage-1"));
}

TEST(Finish, ListsWhatAnEndedTakeLacksOnceOnlyALogbookTellsOfIt) {
  MadeUpShow show(1);
  OutputReport& take = show.add_output("take-1");
  take.complete = take.process.goodbye = true;
  for (int camera = 0; camera < 240; ++camera) take.holes.push_back({fmt::format("stage-{}", camera), 1});
  take.holes[200].frames = 360;
  take.gaps = {{"stage-0", GapReason::lost, 12}};
  show.step();
  show.outputs.clear();
  for (const int seconds : {5, 3600}) {
    show.step(seconds);
    const std::string gaps = render_gaps(show.first_look());
    EXPECT_THAT(gaps, ContainsRegex("take-1.* stage-0 +lost +12\n"));
    EXPECT_THAT(gaps, ContainsRegex("take-1.* stage-200 +360\n"));
    EXPECT_THAT(gaps, ContainsRegex("take-1.* .other cameras. +216\n"));
  }
}

}  // namespace
}  // namespace framealign
