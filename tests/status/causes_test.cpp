#include <gmock/gmock.h>

#include <span>
#include <utility>

#include "apps/status/diagnose/paths.h"
#include "apps/status/render/render.h"
#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

TEST(Causes, ASlowMachineIsOneProblemAndIsMarked) {
  MadeUpShow show(20);
  for (AgentReport& other : std::span(show.agents).subspan(1)) {
    std::ranges::move(std::exchange(other.cameras, {}), std::back_inserter(show.agents[0].cameras));
  }
  for (CameraReport& camera : show.agents[0].cameras) camera.worst_age += 2s;
  const Overview overview = show.first_look();
  ASSERT_THAT(overview.problems, ElementsAre(AllOf(says("and 77 more stalled on pc-0"), Not(says("look-ahead")))));
  EXPECT_TRUE(overview.problems[0].concerns.contains({Subject::machine, "pc-0"}));
}

TEST(Causes, ANodeThatFailsBringsNoAdviceForTheMachines) {
  MadeUpShow show(60);
  show.step(3);
  for (AgentReport& agent : show.agents) {
    agent.uplink.lag = agent.process.links[1].queue = 1500ms;
  }
  EXPECT_THAT(show.step().problems, IsEmpty());
  show.dead_node = "node2";
  show.nodes[0].store.single_copy_frames = 900;
  EXPECT_THAT(show.step().problems, ElementsAre(AllOf(says("node node2 is down"), says("900 frames have no second"))));
}

TEST(Causes, RepairsTimeLeftIsGivenOnlyWhileEveryNodeWithSingleCopiesMakesProgress) {
  MadeUpShow show(6);
  show.nodes[0].store.single_copy_frames = show.nodes[1].store.single_copy_frames = 900;
  show.nodes[0].store.repair_time_left = 40s;
  EXPECT_EQ(show.step().repair_time_left(), std::nullopt);
  show.nodes[1].store.repair_time_left = 20s;
  const Overview overview = show.step();
  EXPECT_EQ(overview.repair_time_left(), 35s);
  EXPECT_THAT(overview.problems, ElementsAre(says("repair needs about 35 s more")));
}

TEST(Causes, NodesThatAllStallAreOneLine) {
  MadeUpShow show(60);
  for (AgentReport& agent : show.agents) {
    for (LinkReport& link : agent.process.links) link.queue = 1500ms;
  }
  EXPECT_THAT(show.step().problems,
              ElementsAre(AllOf(says("and 56 more"), Not(says("bit rate")), Not(says("look-ahead")))));
}

TEST(Causes, ShedCamerasAreNamedWithTheLinkThatIsTooSmall) {
  MadeUpShow show;
  OutputReport& output = show.add_output("desk");
  output.watched[3].supply = Supply::shed;
  output.process.links[0].queue = 450ms;
  EXPECT_THAT(
      show.step().problems,
      ElementsAre(AllOf(says("desk goes without stage-3, since its link carries only 48 Mbps"), says("queue 450 ms"))));
}

TEST(Causes, AFullNodeIsOneLineForAllThatItSheds) {
  MadeUpShow show;
  show.add_output("switcher");
  for (int number = 0; number < 9; ++number) {
    OutputReport& output = show.add_output(fmt::format("preview-{}", number));
    output.watched[3].supply = Supply::shed;
    output.process.links[1].yielded = true;
  }
  EXPECT_THAT(show.step().problems,
              ElementsAre(says("the link of node2 is full, so 9 cameras are shed, by priority, at preview-0")));
}

TEST(Causes, ARecorderThatHasYieldedIsToldHowLongItHas) {
  MadeUpShow show(60);
  for (NodeReport& node : show.nodes) node.store.ring_bytes = 20'428'000'000;  // 2 minutes at the busiest
  show.add_output("desk");
  OutputReport& recorder = show.add_output("iso");
  recorder.complete = recorder.process.links[0].yielded = true;
  recorder.last_instant = show.cluster_now();
  EXPECT_THAT(show.step(3).problems, IsEmpty());
  const Overview overview = show.step(17);
  ASSERT_THAT(overview.problems,
              ElementsAre(says("given way to live outputs on node1, and is 20 s behind, with 100 s left")));
  EXPECT_EQ(overview.problems[0].severity, Severity::warning);
  EXPECT_EQ(show.step(45).problems.at(0).severity, Severity::error);
}

TEST(Paths, ALossyPathFailsOnlyForADelayThatItCannotKeep) {
  MadeUpShow show;
  for (LinkReport& link : show.add_output("remote").process.links) link = {link.node, 100ms, 0ns, 300ms, 50'000};
  EXPECT_THAT(check_paths(show.step()).reasons, IsEmpty());
  show.outputs[0].delay = 500ms;
  EXPECT_THAT(check_paths(show.step()).reasons,
              ElementsAre(AllOf(HasSubstr("the path of remote is too lossy"), HasSubstr("5.0% loss"))));
}

TEST(Paths, BlockedUdpIsNamedWithBothEndsForAsLongAsItLasts) {
  MadeUpShow show;
  show.add_output("remote").process.links[1].udp_is_blocked = true;
  const Overview overview = show.step();
  const auto names_it = HasSubstr("UDP is blocked between remote and node2, so");
  EXPECT_THAT(check_paths(overview).reasons, ElementsAre(names_it));
  EXPECT_THAT(overview.problems, ElementsAre(testing::Field(&Problem::what, names_it)));
  show.outputs[0].process.links[1].udp_is_blocked = false;
  EXPECT_THAT(check_paths(show.step()).reasons, IsEmpty());
}

TEST(Paths, AnUplinkWithRoomForOneCopyFails) {
  MadeUpShow show;
  show.agents[1].uplink.one_copy = true;
  EXPECT_THAT(check_paths(show.step()).reasons,
              ElementsAre(HasSubstr("pc-1 has room for only one copy of its 32 Mbps")));
}

TEST(Paths, WhatAKernelLacksIsNamedWithItsMachineUnlessAllIsOnLoopback) {
  MadeUpShow show;
  show.nodes[2].kernel_lacks = {KernelLack::socket_buffers};
  show.add_output("truck").process.kernel_lacks = {KernelLack::bbr};
  Overview overview = show.step();
  EXPECT_THAT(check_kernels(overview).reasons, IsEmpty());
  overview.nodes[2].address.host = "10.0.0.3";
  EXPECT_THAT(check_kernels(overview).reasons,
              ElementsAre(HasSubstr("on truck (10.0.1.1), BBR is not allowed"),
                          HasSubstr("on node node3 (10.0.0.3), socket buffers"), HasSubstr("the package")));
}

TEST(Paths, ASpikeStaysInTheMetricsForAScrape) {
  MadeUpShow show;
  show.add_output("desk");
  show.step(14);
  show.outputs[0].process.links[1].queue = 750ms;
  show.step();
  show.outputs[0].process.links[1].queue = 0ms;
  const std::string series = R"(framealign_link_queue_seconds{kind="output",peer="desk",node="node2"} )";
  EXPECT_THAT(render_metrics(show.step(15), {}), HasSubstr(series + "0.75\n"));
  EXPECT_THAT(render_metrics(show.step(15), {}), HasSubstr(series + "0\n"));
}

TEST(Paths, AHolderWhoseLinkIsTooGoodToBeReportedKeepsItsCameraOnAir) {
  MadeUpShow show(1);
  std::vector<LinkReport>& links = show.agents[0].process.links;
  links = {{"node1", 1ms, 3s}, {"node2", 1ms}};
  for (int number = 3; number <= 12; ++number) links.push_back({fmt::format("node{}", number), 2ms});
  keep_worst_links(links);
  ASSERT_THAT(show.agents[0].cameras[0].holders, testing::ElementsAre("node1", "node2"));
  EXPECT_EQ(show.step(2).count(CameraAirState::on_air), 4);
}

TEST(Paths, ALargeClusterHasOneSeriesForEachPeerAndEachNode) {
  MadeUpShow show(600);
  std::vector<LinkReport> links;
  for (int number = 1; number <= 30; ++number) links.push_back({fmt::format("node{}", number), 1ms, 1ms * number, 1s});
  keep_worst_links(links);
  for (int number = 0; number < 420; ++number) show.add_output(fmt::format("desk-{}", number)).process.links = links;
  Overview overview = show.step();
  overview.nodes.resize(30);
  const std::string metrics = render_metrics(overview, {});
  size_t series = 0;
  for (size_t place = 0; (place = metrics.find("\nframealign_link_queue_seconds{", place + 1)) != std::string::npos;)
    ++series;
  EXPECT_EQ(series, 600 + 3 + 420 + kMostLinksReported);
  EXPECT_THAT(metrics, HasSubstr(R"(framealign_link_queue_seconds{kind="output",peer="desk-7",node=""} 0.03)"));
}

}  // namespace
}  // namespace framealign
