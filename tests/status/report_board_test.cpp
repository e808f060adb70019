#include "node/server/report_board.h"

#include <gmock/gmock.h>

#include "status/made_up_show.h"
#include "testbed/world/world.h"

namespace framealign {
namespace {

class ReportBoardTest : public testing::Test {
 protected:
  NodeReport report() {
    board.forget_old();
    NodeReport node = MadeUpShow().nodes.front();
    board.add_to(node);
    return node;
  }

  // As a client that has only just started would see it.
  Overview first_look() { return Tracker().update({{{}, report(), host.now()}}, host.now()); }

  sim::World world;
  sim::Process& host = world.add_computer("node").start_process();
  ReportBoard board{host};
  AgentReport agent = MadeUpShow::made_up_agent(0);
};

TEST_F(ReportBoardTest, ADeadMachineStaysListed) {
  board.post(agent);
  world.run_for(1min);
  EXPECT_FALSE(first_look().machines.at(0).online);
  EXPECT_EQ(first_look().count(CameraAirState::offline), 4U);
  world.run_for(kRememberOffline);
  EXPECT_TRUE(first_look().machines.at(0).vanished);
  EXPECT_EQ(first_look().count(CameraAirState::offline), 4U);
}

TEST_F(ReportBoardTest, AMachineThatWentSilentHoursAgoIsStillAwaited) {
  board.post(agent);
  world.run_for(5h);
  EXPECT_THAT(vanished_machines(first_look()), testing::ElementsAre("pc-0"));

  board.post(AgentReport{.name = agent.name, .instance = agent.instance + 1, .process = {.goodbye = true}});
  world.run_for(1h);
  EXPECT_TRUE(vanished_machines(first_look()).empty());
}

TEST_F(ReportBoardTest, AnAgentThatRestartsInsideACutTakesItsOwnPlace) {
  const auto report_a_second_later = [&] {
    ++agent.number;
    agent.process.uptime += 1s;
    board.post(agent);
  };
  report_a_second_later();
  world.run_for(6s);
  report_a_second_later();  // these two waited in its socket, and it was killed after them
  report_a_second_later();
  AgentReport successor{.name = agent.name, .instance = agent.instance + 1, .process = {.uptime = 3800ms}};
  for (int second = 0; second < 5; ++second) {
    board.post(successor);
    world.run_for(1s);
    successor.process.uptime += 1s;
  }
  EXPECT_THAT(vanished_machines(first_look()), testing::IsEmpty());
}

TEST_F(ReportBoardTest, AMachineWhoseClockStoodStillIsOnlineAgain) {
  for (const Duration wait : {1s, 60s, 1s}) {
    world.run_for(wait);
    agent.process.uptime += 1s;
    board.post(agent);
  }
  EXPECT_TRUE(first_look().machines.at(0).online);
}

TEST_F(ReportBoardTest, AClosedCameraIsOfflineUntilItOpensAgain) {
  board.post(agent);
  AgentReport fewer = agent;
  fewer.cameras.pop_back();
  fewer.closed = {{agent.cameras.back().name}};
  for (int second = 0; second < 2; ++second) {
    world.run_for(1s);
    board.post(fewer);
    EXPECT_EQ(first_look().cameras.at(3).state, CameraAirState::offline);
  }
  board.post(agent);
  EXPECT_EQ(first_look().count(CameraAirState::on_air), 4U);
}

TEST_F(ReportBoardTest, TheShowFileThatWasChangedLastCountsForAsLongAsAMachineHasIt) {
  const ShowReport older{.instance = 1, .roll = {WallTime(1h), {{"stage"}}}};
  board.post(ShowReport{.instance = 2, .roll = {WallTime(2h), {{"stage"}, {"booth"}}}});
  board.post(older);
  EXPECT_EQ(report().roll.parts.size(), 2U);
  EXPECT_THAT(report().shows.at(1).roll.parts, testing::IsEmpty());
  world.run_for(5s);
  board.post(older);
  EXPECT_EQ(report().roll.parts.size(), 1U);
}

TEST_F(ReportBoardTest, AndAfterwardsUntilAnAgentBeginsAShowWithoutOne) {
  board.post(ShowReport{.instance = 1, .roll = {WallTime(1h), {{"stage"}, {"truck", Runner::gateway}}}});
  world.run_for(5s);
  board.post(ShowReport{.instance = 1, .number = 1, .process = {.goodbye = true}});
  world.run_for(1min);
  agent.process.uptime = 1h;  // it is still saving
  board.post(agent);
  EXPECT_EQ(report().roll.parts.size(), 2U);
  board.post(AgentReport{.name = "other", .instance = 7, .process = {.uptime = 1s}});
  EXPECT_THAT(report().roll.parts, testing::IsEmpty());
}

TEST_F(ReportBoardTest, AFloodOfReportsPushesOutTheOldestAndStillFitsAMessage) {
  OutputReport output{.gaps = std::vector<GapTotal>(5000, {std::string(kMaxNameBytes, 'x')})};
  for (output.instance = 0; output.instance < 40; ++output.instance) {
    world.run_for(1ms);
    board.post(output);
  }
  const NodeReport node = report();
  EXPECT_LT(wire::encoded_size(node), kMaxBodyBytes);
  EXPECT_EQ(node.outputs.back().instance, 39U);
}

TEST_F(ReportBoardTest, ANewerShowFileReplacesAnotherOnlyIfItsKeyCoversThatOnesCameras) {
  board.post(ShowReport{.instance = 1, .roll = {WallTime(1h), {{"stage"}, {"booth"}}, {"booth-*"}}});
  board.post(ShowReport{.instance = 2, .roll = {WallTime(2h), {{"guest"}}, {"red-*"}}});
  world.run_for(1min);
  board.post(ShowReport{.instance = 2, .roll = {WallTime(2h), {{"guest"}}, {"red-*"}}});
  EXPECT_EQ(first_look().roll.parts.size(), 3U);
  board.post(ShowReport{.instance = 3, .roll = {WallTime(3h), {{"truck"}}}});
  EXPECT_EQ(first_look().roll.parts.size(), 1U);
}

TEST_F(ReportBoardTest, TheFileOfAMachineThatWasTakenOutOfTheShowLapsesWhenItStops) {
  board.post(ShowReport{.instance = 1, .roll = {WallTime(1h), {{"stage"}, {"booth"}}, {"booth-*"}}});
  board.post(ShowReport{.instance = 2, .roll = {WallTime(1h), {{"stage"}, {"booth"}}, {"stage-*"}}});
  for (int second = 0; second < 5; ++second, world.run_for(1s))
    board.post(ShowReport{.instance = 2, .roll = {WallTime(2h), {{"stage"}}, {"stage-*"}}});
  EXPECT_EQ(first_look().roll.parts.size(), 1U);
}

TEST_F(ReportBoardTest, TheNewestShowFileStillCountsOnceItsMachineIsStopped) {
  const ShowReport older{.name = "truck", .instance = 1, .roll = {WallTime(1h), {{"stage"}}}};
  board.post(ShowReport{.name = "stage", .instance = 2, .roll = {WallTime(2h), {{"stage"}, {"booth"}}}});
  board.post(ShowReport{.name = "stage", .instance = 2, .number = 1, .process = {.goodbye = true}});
  world.run_for(1min);
  board.post(older);
  EXPECT_EQ(report().roll.parts.size(), 2U);
  board.post(ShowReport{.name = "stage", .instance = 3, .roll = older.roll});
  EXPECT_EQ(report().roll.parts.size(), 1U);
}

}  // namespace
}  // namespace framealign
