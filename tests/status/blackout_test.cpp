#include <gmock/gmock.h>

#include <fstream>

#include "apps/status/model/logbook_file.h"
#include "io/harness.h"
#include "status/made_up_show.h"

// What a page remembers after every node has lost power.
namespace framealign {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

std::vector<std::string> vanished_outputs(const Overview& overview) {
  std::vector<std::string> names;
  for (const OutputStatus& output : overview.outputs) {
    if (output.vanished) names.push_back(output.report.name);
  }
  return names;
}

class BlackoutTest : public ::testing::Test {
 protected:
  BlackoutTest() {
    show.add_output("iso").complete = true;
    show.step(10);
  }

  Logbook stored() const {
    LogbookFile(path).write(show.tracker.logbook_to_store(show.now).value());
    return LogbookFile(path).read().value();
  }

  // Nothing reports afterwards.
  void lose_power() {
    show.agents.clear();
    show.outputs.clear();
    show.now += 1min;
  }

  Overview start_with(Tracker& page, const Tracker& other) {
    std::vector<NodeAnswer> answers = show.answers();
    answers[1].report.value().logbook = other.logbook(show.now).encode();
    return page.update(answers, show.now);
  }

  testing::TempFolder folder;
  const std::filesystem::path path = folder / "logbook";
  MadeUpShow show{1};
};

TEST_F(BlackoutTest, EventsAreKept) {
  show.dead_node = "node2";
  show.step(5);
  show.dead_node.clear();
  show.step(20);
  show.tracker = Tracker(stored());
  show.now += 1min;
  EXPECT_THAT(show.step().incidents,
              ElementsAre(Field(&Incident::cause, "nodes_down"), Field(&Incident::what, HasSubstr("node2 is down"))));
}

TEST_F(BlackoutTest, WhoeverWasAtWorkIsMissed) {
  show.tracker = Tracker(stored());
  lose_power();
  show.step();
  EXPECT_THAT(vanished_machines(show.first_look()), ElementsAre("pc-0"));
  EXPECT_THAT(vanished_outputs(show.first_look()), ElementsAre("iso"));
  show.agents.push_back({.name = "pc-0", .instance = 2});
  EXPECT_THAT(vanished_machines(show.step(2)), IsEmpty());
}

TEST_F(BlackoutTest, NobodyIsMissedIfThePowerWasPulledWhenItWasSafe) {
  show.agents[0].cameras.clear();
  show.step(5);
  show.outputs[0].last_instant = show.cluster_now();
  show.step();
  show.tracker = Tracker(stored());
  lose_power();
  const Overview overview = show.step();
  EXPECT_THAT(vanished_machines(overview), IsEmpty());
  EXPECT_THAT(vanished_outputs(overview), IsEmpty());
}

TEST_F(BlackoutTest, AnOldDiskDoesNotBringBackWhatHasEndedSince) {
  const Logbook old = stored();
  show.agents[0].process.goodbye = show.outputs[0].process.goodbye = true;
  show.step();
  lose_power();
  show.now += 48h;
  show.step();

  Tracker beside_one_that_ran_on(old);
  EXPECT_THAT(vanished_outputs(start_with(beside_one_that_ran_on, show.tracker)), IsEmpty());
  Tracker beside_a_later_disk(old);
  EXPECT_THAT(vanished_outputs(start_with(beside_a_later_disk, Tracker(stored()))), IsEmpty());
}

TEST_F(BlackoutTest, ADiskCountsThoughOthersHaveStartedWithEmptyOnes) {
  Tracker page(stored());
  lose_power();
  show.tracker = Tracker();
  show.step(60);
  EXPECT_THAT(vanished_machines(start_with(page, show.tracker)), ElementsAre("pc-0"));
}

TEST_F(BlackoutTest, WhatIsStoredIsNotOverwrittenBeforeAMajorityAnswers) {
  show.tracker = Tracker(stored());
  show.dead_node = "all";
  show.step(5);
  EXPECT_FALSE(show.tracker.logbook_to_store(show.now));
}

TEST_F(BlackoutTest, APageThatWasCutOffDoesNotOutrankTheOthersDisks) {
  Tracker cut_off;
  cut_off.update(show.answers(), show.now);
  show.agents.push_back(MadeUpShow::made_up_agent(1));
  show.step(5);
  Tracker page(stored());
  lose_power();
  std::vector<NodeAnswer> alone = show.answers();
  alone.resize(1);
  cut_off.update(alone, show.now);
  EXPECT_FALSE(cut_off.logbook_to_store(show.now));
  EXPECT_THAT(vanished_machines(start_with(page, cut_off)), ElementsAre("pc-0", "pc-1"));
}

TEST_F(BlackoutTest, ADamagedFileIsIgnored) {
  stored();
  std::fstream(path).seekp(20).put('!');
  EXPECT_FALSE(LogbookFile(path).read());
}

TEST_F(BlackoutTest, TheOutageIsOneEventThatExplainsItsFreezes) {
  show.add_output("desk");
  show.step(5);
  const WallTime began = show.time_of_day();
  show.tracker = Tracker(stored());
  show.now += 20s;
  show.step(3);
  show.miss(show.outputs.back(), {"stage-0", GapReason::source_ended}, 1s);
  const Overview overview = show.step(30);
  ASSERT_THAT(overview.incidents, ElementsAre(Field(&Incident::what, HasSubstr("nodes were down"))));
  EXPECT_EQ(std::pair(overview.incidents[0].began, overview.incidents[0].until), std::pair(began, began + 21s));
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(Field(&Hit::output, "desk")));
}

TEST_F(BlackoutTest, ThePageWhoseDiskIsAMomentOlderBlamesTheOutageToo) {
  show.add_output("desk");
  show.step(5);
  Tracker older(stored());
  show.step(2);
  const WallTime began = show.time_of_day();
  const Tracker newer(stored());
  show.now += 20s;
  start_with(older, newer);
  show.tracker = std::move(older);
  show.step(3);
  show.miss(show.outputs.back(), {"stage-0", GapReason::source_ended}, 1s);
  const Overview overview = show.step(30);
  ASSERT_THAT(overview.incidents, ElementsAre(Field(&Incident::what, HasSubstr("nodes were down"))));
  EXPECT_EQ(overview.incidents[0].began, began);
}

TEST_F(BlackoutTest, OneNodesRestartIsNoOutageOfAll) {
  Tracker page(stored());
  show.step(20);
  EXPECT_THAT(start_with(page, show.tracker).incidents, IsEmpty());
}

TEST_F(BlackoutTest, AnOutageIsTakenBackWhenAnotherPageProvesToHaveWatchedThroughout) {
  Tracker page(stored());
  show.step(20);
  const std::string last_handed_over = show.tracker.logbook(show.now).encode();
  show.step(2);
  page.update(show.answers(), show.now);
  std::vector<NodeAnswer> answers = show.answers();
  answers[1].report.value().logbook = last_handed_over;
  EXPECT_THAT(page.update(answers, show.now).incidents, IsEmpty());
}

TEST_F(BlackoutTest, TheNightBetweenTwoShowsIsNoOutage) {
  for (const CameraReport& camera : std::exchange(show.agents[0].cameras, {}))
    show.agents[0].closed.push_back({camera.name, 0s, true});
  show.agents[0].process.goodbye = show.outputs[0].process.goodbye = true;
  show.step();
  show.tracker = Tracker(stored());
  lose_power();
  EXPECT_THAT(show.step().incidents, IsEmpty());
}

TEST_F(BlackoutTest, ANodeThatStaysDownThroughItHasOneEvent) {
  show.dead_node = "node2";
  show.step(10);
  show.tracker = Tracker(stored());
  show.now += 20s;
  EXPECT_EQ(std::ranges::count(show.step(10).incidents, "node_down", &Incident::cause), 1);
}

}  // namespace
}  // namespace framealign
