#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/wire/store_messages.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(Agent, ASecondAgentIsToldThatTheNameIsTaken) {
  Rig rig;
  const Machine& first = rig.on_air(rig.add_machine());
  const Machine& second = rig.add_machine();
  rig.world.run_for(20s);
  EXPECT_EQ(first.state.condition, CameraCondition::aligned);
  EXPECT_EQ(second.state.condition, CameraCondition::refused);
  EXPECT_THAT(second.state.reason, HasSubstr("\"machine0\" already has"));
  EXPECT_TRUE(second.taken.empty());
}

TEST(Agent, OfTwoThatStartTogetherExactlyOneGetsTheName) {
  Rig rig;
  const Machine& first = rig.add_machine();
  const Machine& second = rig.add_machine();
  rig.world.run_for(15s);
  EXPECT_NE(first.taken.empty(), second.taken.empty());
}

TEST(Agent, AWaitingSpareDoesNotTakeTheNameWhenEveryNodeRestarts) {
  Rig rig;
  const Machine& first = rig.on_air(rig.add_machine());
  const Machine& spare = rig.add_machine();
  rig.world.run_for(3s);
  for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  rig.world.run_for(4s);
  for (size_t node = 0; node < rig.seats.size(); ++node) rig.start_node(node);
  rig.world.run_for(15s);
  EXPECT_EQ(first.state.condition, CameraCondition::aligned);
  EXPECT_TRUE(spare.taken.empty());
}

TEST(Agent, ASpareTakesOverWithinFiveSecondsAndTheOldOneDisplacesNothing) {
  Rig rig;
  Machine& old = rig.on_air(rig.add_machine());
  const Viewer& live = rig.add_viewer({});
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(3s);
  old.computer.cut_off();
  const Machine& spare = rig.add_machine();
  ASSERT_TRUE(rig.world.run_until([&] { return !spare.saved.empty(); }, 5s));
  rig.world.run_for(10s);
  old.computer.heal();
  rig.world.run_for(15s);

  EXPECT_EQ(old.state.condition, CameraCondition::refused);
  EXPECT_EQ(old.saved.size(), old.taken.size());
  EXPECT_EQ(spare.state.condition, CameraCondition::aligned);
  for (const Viewer* viewer : {&live, &recorder}) {
    EXPECT_EQ(viewer->mentions(old.taken.rbegin()->first), 1);
    for (size_t at = 50; at + 100 < spare.saved.size(); ++at) {
      ASSERT_TRUE(viewer->got(spare.saved[at], spare.taken.at(spare.saved[at]))) << at;
    }
  }
}

TEST(Agent, WithTooFewNodesItSaysSoStaysWithinItsCapAndNamesWhatItDropped) {
  constexpr size_t kCap = size_t{5} << 20;
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("camera", {.most = kCap}));
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(2s);
  const size_t first_watched = machine.saved.size();
  machine.computer.cut_off();
  rig.world.run_for(15s);
  const UplinkReport report = machine.agent->uplink_report();
  EXPECT_THAT(report.problem, HasSubstr("not being saved"));
  EXPECT_LE(report.unsaved_bytes, kCap + (size_t{100} << 10));
  EXPECT_GT(report.dropped_frames, 400);

  machine.computer.heal();
  rig.world.run_for(10s);
  // Some that it dropped were already on their way, and arrived after all.
  EXPECT_GT(recorder.gapped(GapReason::agent_overflow), 300);
  EXPECT_EQ(recorder.gapped(GapReason::late) + recorder.gapped(GapReason::lost), 0);
  for (Position frame = machine.saved[first_watched]; frame.index + 100 < machine.taken.size(); ++frame.index) {
    ASSERT_EQ(recorder.mentions(frame), 1) << frame.index;
  }
  for (size_t at = first_watched; at + 100 < machine.saved.size(); ++at) {
    ASSERT_TRUE(recorder.got(machine.saved[at], machine.taken.at(machine.saved[at]))) << at;
  }
}

TEST(Agent, ItsBacklogPassesItsUsualSizeForTwoMinutesOfFramesAndNoMore) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("camera", {.usual = size_t{5} << 20}));
  machine.computer.cut_off();
  rig.world.run_for(115s);
  EXPECT_EQ(machine.agent->uplink_report().dropped_frames, 0);
  rig.world.run_for(30s);
  EXPECT_NEAR(static_cast<double>(machine.agent->uplink_report().unsaved_frames), 50 * 120, 50 * 3);
}

TEST(Agent, SaysBeforeAnyCutThatItsBacklogIsTooSmall) {
  Rig rig;
  const Machine& small = rig.on_air(rig.add_machine("small", {.most = size_t{5} << 20}));
  const Machine& large = rig.on_air(rig.add_machine("large", {.most = size_t{500} << 20}));
  rig.world.run_for(3s);
  std::map<std::string, std::string> problems;
  for (const Rig::Seat& seat : rig.seats) {
    for (const AgentReport& agent : seat.node->report().agents) problems[agent.name] = agent.uplink.problem;
  }
  EXPECT_THAT(problems.at(small.computer.name()), HasSubstr("would lose frames if it were cut off"));
  EXPECT_EQ(problems.at(large.computer.name()), "");
}

TEST(Agent, StoppedInACutOfAMinuteItStillSavesItsBacklog) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  machine.computer.cut_off();
  rig.world.run_for(100s);
  bool saved = false;
  machine.agent->finish([&] { saved = true; });
  const auto stops = [&] { return saved || machine.agent->finish_is_stuck(); };
  ASSERT_FALSE(rig.world.run_until(stops, 60s));
  machine.computer.heal();
  ASSERT_FALSE(rig.world.run_until(stops, 16s));  // so it outlasts any limit that counts from the stop
  ASSERT_TRUE(rig.world.run_until(stops, 5min));
  EXPECT_TRUE(saved);
}

TEST(Agent, StoppedWithNoClusterItGivesUpInTheEnd) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  machine.computer.cut_off();
  rig.world.run_for(1s);
  machine.agent->finish([] { ADD_FAILURE() << "nothing can have been saved"; });
  EXPECT_TRUE(rig.world.run_until([&] { return machine.agent->finish_is_stuck(); }, 80s));
}

TEST(Agent, ItsWarningFollowsTheCause) {
  Rig rig;
  std::string warning;
  Machine& machine = rig.on_air(rig.add_machine());
  rig.world.on_log = [&](const sim::Process& /*process*/, Severity severity, std::string_view text) {
    if (severity == Severity::warning && text.find("node at") != std::string_view::npos) warning = text;
  };
  for (Rig::Seat& seat : rig.seats) seat.node.reset();
  rig.world.run_for(5s);
  EXPECT_THAT(warning, HasSubstr("refused"));

  machine.computer.cut_off();
  rig.world.run_for(20s);
  EXPECT_THAT(warning, AllOf(HasSubstr("does not answer"), Not(HasSubstr("refused"))));
  rig.world.on_log = nullptr;
}

TEST(Agent, WithNothingToSaveItStillSaysWhyNoNodeAnswersNow) {
  Rig rig;
  for (Rig::Seat& seat : rig.seats) seat.node.reset();
  Machine& machine = rig.add_machine();
  rig.world.run_for(5s);
  EXPECT_THAT(machine.agent->uplink_report().problem, HasSubstr("refused"));

  machine.computer.cut_off();
  rig.world.run_for(5s);
  EXPECT_THAT(machine.agent->uplink_report().problem, AllOf(HasSubstr("does not answer"), Not(HasSubstr("refused"))));
}

TEST(Agent, OneNodeAloneAcknowledgesNothing) {
  Rig rig;
  const Machine& machine = rig.on_air(rig.add_machine());
  rig.seats[1].drive->full = rig.seats[2].drive->full = true;
  rig.world.run_for(100ms);
  const size_t saved = machine.saved.size();
  rig.world.run_for(5s);
  EXPECT_EQ(machine.saved.size(), saved);
  EXPECT_THAT(machine.agent->uplink_report().problem, HasSubstr("refuses writes"));

  rig.seats[2].drive->full = false;
  rig.world.run_for(10s);
  EXPECT_LT(machine.taken.size() - machine.saved.size(), 5);
}

TEST(BadInput, ClosesThatLinkWithAReasonAndHarmsNothingElse) {
  Rig rig;
  rig.on_air(rig.add_machine());
  const Viewer& live = rig.add_viewer({});
  rig.world.run_for(2s);
  const size_t frames_before = live.frames();

  const auto next = static_cast<uint16_t>(kNewestVersion + 1);
  const Caller& from_the_future = rig.call_node({.version = next, .name = "caller", .newest_version = next});
  const Caller& malformed = rig.call_node({.purpose = Purpose::read, .name = "caller"});
  malformed.link->send(static_cast<uint8_t>(Subscribe::kType), bytes_of("x"), {});
  const Caller& corrupt = rig.call_node({.purpose = Purpose::publish, .name = "caller"});
  wire::send(*corrupt.link, Claim{0, "other", first_run_of(1)});
  wire::send(*corrupt.link, Put{.header{.run = first_run_of(1), .hash = 1}}, Bytes::copy_of(bytes_of("frame")));
  rig.world.run_for(2s);

  EXPECT_THAT(from_the_future.goodbye, HasSubstr(fmt::format("version {} is not supported", next)));
  EXPECT_THAT(malformed.goodbye, HasSubstr("malformed"));
  EXPECT_THAT(corrupt.goodbye, HasSubstr("checksum"));
  EXPECT_TRUE(from_the_future.closed && malformed.closed && corrupt.closed);
  EXPECT_NEAR(static_cast<double>(live.frames() - frames_before), 100, 1);
}

}  // namespace
}  // namespace framealign::rig
