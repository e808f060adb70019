#include "apps/status/diagnose/preshow.h"

#include <gmock/gmock.h>

#include "apps/status/render/render.h"
#include "cluster/links/placement.h"
#include "status/made_up_show.h"
#include "time/clock/assumed_round_trip.h"

namespace framealign {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> reasons_against(MadeUpShow& show, const PreshowOptions& options = {}) {
  std::vector<std::string> reasons;
  for (const Finding& finding : check_preshow(show.step(2), options)) {
    reasons.insert(reasons.end(), finding.reasons.begin(), finding.reasons.end());
  }
  return reasons;
}

TEST(Preshow, AHealthyShowPassesUnlessCamerasAreMissing) {
  MadeUpShow show(60);
  EXPECT_THAT(reasons_against(show), IsEmpty());
  EXPECT_THAT(reasons_against(show, {.cameras = 241}), ElementsAre("240 cameras are on air, and the show needs 241"));
}

TEST(Preshow, ACamerasSoundIsNoFurtherCamera) {
  MadeUpShow show(1);
  show.agents[0].cameras[1].name = "stage-0.audio";
  show.agents[0].cameras[2].name = "stage-0.audio2";
  show.agents[0].cameras[3].name = "commentary.audio";
  EXPECT_THAT(reasons_against(show, {.cameras = 2}), IsEmpty());
  EXPECT_THAT(reasons_against(show, {.cameras = 3}), ElementsAre("2 cameras are on air, and the show needs 3"));
}

TEST(Preshow, HeadroomAndHistoryAreJudgedWithOneNodeDown) {
  MadeUpShow show(60);  // 160 MB/s a node now, and 240 with one down
  show.nodes[0].capacity.disk = 250'000'000;
  show.nodes[1].capacity.link = 250'000'000;
  show.nodes[2].store.ring_bytes = 24'000'000'000;
  EXPECT_THAT(reasons_against(show),
              ElementsAre(HasSubstr("node2 needs 1920 Mbps of its link's 2000"),
                          HasSubstr("node1 needs 240 MB/s of its disk's 250"), HasSubstr("set ring_gb to 30 or more")));
}

TEST(Preshow, EachNodesCpuMustSufficeWithOneNodeDown) {
  MadeUpShow show(60);
  const std::array<CpuUse, 3> each_second{{{700ms, 1s, 8}, {300ms, 1400ms, 2}, {300ms, 1400ms, 4}}};
  Overview overview;
  for (int second = 0; second < 6; ++second) {
    for (size_t node = 0; node < each_second.size(); ++node) {
      StoreReport& store = show.nodes[node].store;
      store.received_bytes += 160'000'000;
      store.loop_time += each_second.at(node).loop;
      store.cpu_time += each_second.at(node).all;
      store.cores = each_second.at(node).cores;
    }
    overview = show.step();
  }
  EXPECT_THAT(check_preshow(overview, {}),
              Contains(testing::Field(&Finding::reasons, ElementsAre(HasSubstr("node1 needs 105% of its main thread"),
                                                                     HasSubstr("node2 needs 105% of its CPU")))));
}

TEST(Preshow, ARingThatGrowsCountsForTwoMinutesIfItsDiskHasTheRoom) {
  MadeUpShow show(60);
  show.nodes[2].store.ring_bytes = 4'000'000'000;
  show.nodes[2].ring_limit = 900'000'000'000;
  EXPECT_THAT(reasons_against(show), IsEmpty());
  EXPECT_THAT(reasons_against(show, {.history = 10min}), ElementsAre(HasSubstr("set ring_gb to 146 or more")));
  show.nodes[2].ring_limit = 15'000'000'000;
  EXPECT_THAT(reasons_against(show), Contains(HasSubstr("give each node 30 GB of disk")));
}

TEST(Preshow, TheHoldersOfAHotCameraAreJudgedByWhatTheySend) {
  MadeUpShow show(1);
  for (int number = 4; number <= 9; ++number) {
    const std::string name = fmt::format("node{}", number);
    show.nodes.push_back(show.nodes.front());
    show.nodes.back().name = name;
    for (NodeReport& node : show.nodes) node.view.members.push_back({name, {name, 7400}});
  }
  for (NodeReport& node : show.nodes) node.capacity.link = 50'000'000;
  show.agents[0].cameras.resize(1);
  Overview overview = show.step(2);
  const auto ranked = rank_members(show.nodes[0].view, "stage-0");
  for (NodeStatus& node : overview.nodes)
    node.traffic.out = node.name == ranked[0]->name || node.name == ranked[1]->name ? 45e6 : 0;
  const std::vector<Finding> findings = check_preshow(overview, {});
  const auto links = std::ranges::find(findings, "link headroom", &Finding::topic);
  ASSERT_NE(links, findings.end());
  const auto needs_it = [&](size_t rank) {
    return HasSubstr(ranked[rank]->name + " needs 360 Mbps of its link's 400");
  };
  EXPECT_THAT(links->reasons, testing::UnorderedElementsAre(needs_it(0), needs_it(1), needs_it(2)));
}

TEST(Preshow, TheHistoryIsThatOfTheBusiestNode) {
  MadeUpShow show(1);
  for (const char* name : {"node4", "node5"}) {
    show.nodes.push_back(show.nodes.front());
    show.nodes.back().name = name;
    for (NodeReport& node : show.nodes) node.view.members.push_back({name, {name, 7400}});
  }
  show.agents[0].cameras[0].bytes = 20'000'000;
  for (NodeReport& node : show.nodes) node.store.ring_bytes = 2'000'000'000;  // 174 s of the mean, and 100 of that one
  const Overview overview = show.step(2);
  ASSERT_EQ(std::ranges::count_if(overview.nodes, &NodeStatus::serving), 5);
  EXPECT_LT(overview.history_capacity(1), 100s);
}

TEST(Preshow, TheHistoryAllowsForHeadersPaddingAndOpenSegments) {
  MadeUpShow show(1);
  for (CameraReport& camera : show.agents[0].cameras) camera.bytes = 250'000;
  for (NodeReport& node : show.nodes) node.store.ring_bytes = 256 << 20;
  EXPECT_LT(show.step(2).history_capacity(1), 224s);  // as a real ring lasted; its payloads alone would give 268 s
}

TEST(Preshow, AnUnknownSpeedIsNotTakenOnTrust) {
  MadeUpShow show;
  show.nodes[0].capacity.link = 0;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("set link_mbps")));
}

TEST(Preshow, TwoNodesDoNotSurviveAnotherFailure) {
  MadeUpShow show;
  show.dead_node = "node3";
  const auto reasons = reasons_against(show);
  EXPECT_THAT(reasons, Contains(HasSubstr("nothing could then be saved twice")));
  EXPECT_THAT(reasons, Contains(HasSubstr("no conductor could then be chosen")));
}

TEST(Preshow, CountsTheSeatsOfRetiredNodes) {
  MadeUpShow show;
  for (NodeReport& node : show.nodes) node.votes = {5, {"node1", "node2", "node3"}};
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("no conductor could then be chosen")));
}

TEST(Preshow, SeatsMustHearEachOtherWithoutAnyOneNode) {
  MadeUpShow show;
  for (NodeReport& node : show.nodes) node.votes = {3, {"node1", "node2", "node3"}};
  EXPECT_THAT(reasons_against(show), IsEmpty());
  show.nodes[1].votes.counted = {"node1", "node2"};
  show.nodes[2].votes.counted = {"node1", "node3"};
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("without node node1, too few seats hear each other")));
}

TEST(Preshow, NodesMustReachEachOtherWithCopies) {
  MadeUpShow show;
  show.nodes[1].unreached = {"node3"};
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("node node2 cannot send copies to node node3")));
}

TEST(Preshow, ASecondNodeOfOneNameFails) {
  MadeUpShow show;
  show.nodes[0].namesakes = {{"node2", {"10.0.0.99", 7400}}};
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("a second node node2 runs at 10.0.0.99:7400")));
}

TEST(Preshow, ASecondNodeThatClaimsTheFirstOnesAddressFails) {
  MadeUpShow show;
  show.nodes[0].namesakes = {show.nodes[0].view.members[1]};
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("a second node node2 runs elsewhere")));
}

TEST(Preshow, ALockedClockThatHearsOnlyOneNodeFails) {
  MadeUpShow show;
  show.agents[1].clock.problem = "only one node answers its clock probes";
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("pc-1: only one node answers")));
}

TEST(Preshow, AnOutputThatHearsOnlyOneNodeFails) {
  MadeUpShow show;
  show.add_output("switcher").depends_on_one_node = true;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("only one node answers its clock probes")));
}

TEST(Preshow, ADistantMachineMustDeclareItsRoundTrip) {
  MadeUpShow show;
  show.agents[1].clock.problem = kRoundTripIsAssumed;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("set declared_round_trip_ms")));
}

TEST(Preshow, ADistantNodeMustDeclareItsRoundTrip) {
  MadeUpShow show;
  show.nodes[1].clock.problem = kRoundTripIsAssumed;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("set declared_round_trip_ms")));
}

TEST(Preshow, AsksForADeclarationWhereTheGuessIsInDoubt) {
  MadeUpShow show;
  show.agents[0].cameras[1].genlock_finding = GenlockFinding::in_doubt;
  show.agents[1].cameras[0].genlock_finding = GenlockFinding::in_doubt;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("in doubt for stage-1, stage-4; declare each")));
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST(Preshow, CallsAnyUndeclaredGenlockAGuess) {
  MadeUpShow show;
  const auto says_so = Contains(::testing::Field(&Finding::summary, HasSubstr("kept together only by a guess")));
  EXPECT_THAT(check_preshow(show.step(), {}), says_so);
  for (auto& agent : show.agents) {
    for (auto& camera : agent.cameras) camera.genlock = Genlock::genlocked;
  }
  EXPECT_THAT(check_preshow(show.step(), {}), ::testing::Not(says_so));
}

TEST(Preshow, NamesCamerasThatMayHideALossAndPasses) {
  MadeUpShow show;
  show.agents[0].cameras[1].may_hide_loss = true;
  EXPECT_THAT(reasons_against(show), IsEmpty());
  EXPECT_THAT(check_preshow(show.step(), {}),
              Contains(::testing::Field(&Finding::summary, HasSubstr("can hide lost packets of stage-1,"))));
}

TEST(Preshow, NamesCamerasWhosePacketsMayBeAlteredAndPasses) {
  MadeUpShow show;
  show.agents[0].cameras[1].may_be_altered = true;
  EXPECT_THAT(reasons_against(show), IsEmpty());
  EXPECT_THAT(check_preshow(show.step(), {}),
              Contains(::testing::Field(&Finding::summary, ::testing::EndsWith("altered packets of stage-1"))));
}

TEST(Preshow, AContradictedDeclarationFailsAndIsAProblem) {
  MadeUpShow show;
  show.agents[0].cameras[1].genlock = Genlock::genlocked;
  show.agents[0].cameras[1].genlock_finding = GenlockFinding::contradicted;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("stage-1 is declared genlocked, but")));
  EXPECT_EQ(show.step().problems.size(), 1);
}

TEST(Preshow, AGenlockedCameraThatMissesItsTickFailsAndIsAProblem) {
  MadeUpShow show;
  show.agents[0].cameras[1].genlock = Genlock::genlocked;
  show.agents[0].cameras[1].genlock_finding = GenlockFinding::misses_tick;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("stage-1 is timed too loosely")));
  EXPECT_EQ(show.step().problems.size(), 1);
}

TEST(Preshow, AnUnanchoredCameraFails) {
  MadeUpShow show;
  show.agents[0].cameras[0].condition = CameraCondition::unanchored;
  show.agents[0].cameras[0].reason = "no anchors";
  EXPECT_THAT(reasons_against(show), ElementsAre("stage-0 is unanchored: no anchors"));
}

TEST(AfterTheShow, ListsWhatOutputsLackAndNothingThatTheyKept) {
  MadeUpShow show(0);
  show.outputs.push_back({.name = "iso", .instance = 1, .complete = true});
  show.outputs[0].gaps = {{"left", GapReason::unsynced, 40, 40}};
  EXPECT_THAT(render_gaps(show.step()), HasSubstr("No output reports a gap"));
  show.outputs[0].gaps = {{"left", GapReason::late, 40, 33}, {"right", GapReason::source_ended, 0, 0, 1}};
  show.outputs[0].holes = {{"right", 169}};
  const std::string text = render_gaps(show.step());
  EXPECT_THAT(text, testing::ContainsRegex("left +late +7\n"));
  EXPECT_THAT(text, testing::ContainsRegex("source_ended +unknown: the rest of a run\n"));
  EXPECT_THAT(text, testing::ContainsRegex("iso +right +169\n"));
}

TEST(AfterTheShow, AMachineWithTheSameHostNameDoesNotStandInForASilentOne) {
  const auto silent_with_a_twin_that_has_run_for = [](Duration uptime) {
    MadeUpShow show(2);
    show.agents[0].silence = 20s;
    show.agents[1].name = show.agents[0].name;
    show.agents[1].process.uptime = uptime;
    return vanished_machines(show.step());
  };
  EXPECT_THAT(silent_with_a_twin_that_has_run_for(10s), IsEmpty());  // a restart
  EXPECT_THAT(silent_with_a_twin_that_has_run_for(1h), ElementsAre("pc-0"));
}

}  // namespace
}  // namespace framealign
