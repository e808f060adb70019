#include "time/clock/cluster_clock.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "testbed/world/world.h"
#include "time/clock/probe_server.h"

namespace framealign {
namespace {

using testing::HasSubstr;

constexpr ClusterTime kEraStart{1000h};

// Stands for a node: it answers with its own line while it leads, and otherwise with what it follows.
struct TimeNode {
  TimeNode(sim::World& world, const std::string& name, double drift_ppm)
      : computer(world.add_computer(name, {.drift_ppm = drift_ppm})),
        process(computer.start_process()),
        clock(*ClusterClock::start(process, {.own_node = name})),
        socket(*process.open_datagrams({.bind = computer.address()}, [this](const Datagram& datagram) {
          const auto told = server.answer(datagram, own ? own : clock->timebase(process.now()));
          if (told) used = std::max(used, UsedTime{told->era, told->used});
        })) {}

  sim::Computer& computer;
  sim::Process& process;
  std::optional<Timebase> own;
  UsedTime used;
  ProbeServer server{process, process.random()};
  std::unique_ptr<ClusterClock> clock;
  std::unique_ptr<DatagramSocket> socket;
};

struct Clocks : testing::Test {
  explicit Clocks(uint64_t seed = 1) : world(seed) {}

  void SetUp() override {
    for (const double drift : {-190.0, 40.0, 170.0}) add_node(drift);
    lead(0, Timebase::begin_era(1, 1, nodes[0].process.now(), kEraStart));
  }

  void add_node(double drift_ppm) {
    const TimeNode& node = nodes.emplace_back(world, fmt::format("node{}", nodes.size()), drift_ppm);
    view.members.push_back({.name = node.computer.name(), .address = node.computer.address()});
  }
  void lead(size_t index, const Timebase& line) {
    leader = index;
    nodes[index].own = line;
    view.conductor = nodes[index].computer.name();
    for (TimeNode& node : nodes) node.clock->follow(view);
    if (clock) clock->follow(view);
  }
  void hand_over_to(size_t index) {
    const auto followed = nodes[index].clock->timebase(nodes[index].process.now());
    ASSERT_TRUE(followed);
    lead(index, followed->taken_over(followed->lineage.epoch + 1));
  }
  void start(const ClockOptions& options = {}) {
    clock = *ClusterClock::start(process, options);
    clock->follow(view);
  }

  ClusterTime truth() const { return nodes[leader].own->at(nodes[leader].process.now()); }
  bool certified() const {
    const auto reading = clock->at(process.now());
    return reading && reading->certified;
  }
  // Checks twenty times a second that the reading is certified and right, and returns its widest bound.
  Duration expect_locked_for(Duration span) {
    Duration widest{};
    for (const TrueTime end = world.now() + span; world.now() < end && !HasFailure();) {
      world.run_for(50ms);
      const ClockReading reading = clock->at(process.now()).value_or(ClockReading{});
      EXPECT_TRUE(reading.certified) << "at " << to_seconds(world.now().time_since_epoch());
      EXPECT_LE(to_ms(abs(reading.estimate - truth())), to_ms(reading.bound));
      widest = std::max(widest, reading.bound);
    }
    return widest;
  }
  void congest_both_ways() { machine.up.congestion = machine.down.congestion = {.floor = 10ms, .queue = 20ms}; }

  sim::World world;
  std::deque<TimeNode> nodes;
  View view;
  size_t leader = 0;
  sim::Computer& machine = world.add_computer("machine", {.drift_ppm = 200, .clock_reads = MachineTime(7h)});
  sim::Process& process = machine.start_process();
  std::unique_ptr<ClusterClock> clock;
};

struct SeededClocks : testing::WithParamInterface<uint64_t>, Clocks {
  SeededClocks() : Clocks(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededClocks, testing::Range<uint64_t>(1, 21));

TEST_F(Clocks, LocksOnTheFirstAnswerAndThenProbesSlowly) {
  start();
  EXPECT_FALSE(clock->at(process.now()));
  world.run_for(5ms);
  EXPECT_LT(expect_locked_for(2s), 700us);
  const uint64_t sent = machine.sent.datagrams;
  EXPECT_LT(expect_locked_for(60s), 500us);
  EXPECT_LT(machine.sent.datagrams - sent, 11 * 60);
  EXPECT_NEAR(clock->report().drift_ppm, 390, 2);
}

TEST_F(Clocks, SlowFirstAnswersTimeNoFrame) {
  world.run_for(1s);
  const MachineTime captured = process.now();
  const ClusterTime exposed = truth();
  world.run_for(400ms);
  machine.up.congestion = {.floor = 3ms};
  start();
  world.run_for(100ms);
  EXPECT_FALSE(certified());
  EXPECT_TRUE(clock->expects_lock());
  machine.up.congestion = {};
  world.run_for(150ms);
  const ClockReading reading = clock->at(captured).value();
  EXPECT_TRUE(reading.certified);
  EXPECT_LT(to_ms(abs(reading.estimate - exposed)), 0.5);
  EXPECT_LT(to_ms(reading.bound), 1.5);
}

TEST_F(Clocks, SaysSoWhileOnlyOneNodeAnswers) {
  start();
  const size_t first_cut = machine.cut_off_from(nodes[1].computer);
  for (int second = 0; second < 30; ++second) {
    world.run_for(1s);
    ASSERT_EQ(clock->report().problem, "");
  }
  machine.cut_off_from(nodes[2].computer);
  expect_locked_for(9s);
  EXPECT_THAT(clock->report().problem, HasSubstr("only one node answers"));
  machine.heal(first_cut);
  world.run_for(4s);
  EXPECT_EQ(clock->report().problem, "");
}

TEST_F(Clocks, AnOutputAlsoNoticesThatOnlyOneNodeAnswers) {
  start({.coarse = true});
  const size_t first_cut = machine.cut_off_from(nodes[1].computer);
  for (int second = 0; second < 30; ++second) {
    world.run_for(1s);
    ASSERT_FALSE(clock->depends_on_one_node());
  }
  machine.cut_off_from(nodes[2].computer);
  world.run_for(10s);
  EXPECT_TRUE(clock->depends_on_one_node());
  machine.heal(first_cut);
  world.run_for(4s);
  EXPECT_FALSE(clock->depends_on_one_node());
}

TEST_F(Clocks, ADistantClockSaysSoIfItHadToLearnItsRoundTrip) {
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 2ms});
  world.run_for(10s);
  EXPECT_TRUE(certified());
  EXPECT_THAT(clock->report().problem, HasSubstr("set declared_round_trip_ms"));
  start({.declared_asymmetry = 2ms, .declared_round_trip = 40ms});
  world.run_for(10s);
  EXPECT_TRUE(certified());
  EXPECT_EQ(clock->report().problem, "");
}

TEST_F(Clocks, AReadingSaysWhetherItRestsOnADeclaration) {
  start({.declared_asymmetry = 2ms});
  world.run_for(10s);
  EXPECT_FALSE(clock->at(process.now())->is_declared);
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 2ms});
  world.run_for(10s);
  EXPECT_TRUE(clock->at(process.now())->is_declared);
}

TEST_F(Clocks, AnotherSitesDeclaredRoundTripDoesNotMakeAQueuePassForDistance) {
  machine.up.congestion = {.floor = 12ms, .queue = 20ms};
  start({.declared_asymmetry = 1ms, .declared_round_trip = 60ms});
  EXPECT_FALSE(world.run_until([&] { return certified(); }, 20s));
}

TEST_F(Clocks, TimesMomentsLongPastAndBeforeTheFirstAnswer) {
  const MachineTime then = process.now();
  const ClusterTime truth_then = truth();
  world.run_for(8s);
  start();
  world.run_for(200s);
  const auto reading = clock->at(then);
  EXPECT_TRUE(reading->certified);
  EXPECT_LE(abs(reading->estimate - truth_then), reading->bound);
}

TEST_F(Clocks, RidesThroughTheConductorsSilentDeath) {
  start();
  world.run_for(3s);
  nodes[0].computer.cut_off();
  expect_locked_for(3s);
  hand_over_to(2);
  EXPECT_LT(expect_locked_for(30s), 1500us);
  EXPECT_LT(clock->at(process.now())->bound, 500us);
}

// The conductor is in one building, a node and the machine are in another, and the third node is an arbiter.
struct ClocksInBuildings : Clocks {
  void SetUp() override {
    Clocks::SetUp();
    constexpr BuildingLine kLine{.round_trip = 9600us, .asymmetry = 1ms};
    for (uint32_t index = 0; index < kPlaces; ++index) {
      TimeNode& node = nodes[index];
      node.computer.place.index = index;
      node.computer.place.delays.fill(kLine.round_trip / 2);
      node.computer.place.delays.at(index) = 0ns;
      node.clock = *ClusterClock::start(node.process, {.own_node = node.computer.name(), .building_line = kLine});
      view.members[index].rack = std::to_string(index);
    }
    view.members.back().is_arbiter = true;
    machine.place = nodes[1].computer.place;
    lead(0, *nodes[0].own);
    start({.building_line = kLine});
    world.run_for(70s);  // a full coast needs a minute in which to learn the rate
    nodes[0].computer.cut_off_from(nodes[1].computer);
    nodes[0].computer.cut_off_from(machine);
  }
};

TEST_F(ClocksInBuildings, AnArbitersAnswersDoNotShortenTheCoastThroughACutOfTheLine) { expect_locked_for(70s); }

TEST_F(ClocksInBuildings, ALongerCutOfTheLineIsTimedAfterwards) {
  world.run_for(100s);
  const MachineTime captured = process.now();
  const ClusterTime exposed = truth();
  EXPECT_FALSE(certified());
  EXPECT_THAT(clock->report().problem, HasSubstr("no node answers"));
  world.run_for(20s);
  nodes[0].computer.heal();
  world.run_for(10s);
  const ClockReading reading = clock->at(captured).value();
  EXPECT_TRUE(reading.certified);
  EXPECT_LE(abs(reading.estimate - exposed), reading.bound);
}

TEST_F(Clocks, RidesThroughManyHandoversWhileStarvedBothWays) {
  start();
  world.run_for(30s);
  congest_both_ways();
  for (size_t round = 1; round < 12; ++round) {
    expect_locked_for(40s);
    TimeNode& old = nodes[leader];
    old.computer.cut_off();
    expect_locked_for(2s);
    hand_over_to(round % nodes.size());
    old.clock->resume_from(*std::exchange(old.own, {}));
    expect_locked_for(5s);
    old.computer.heal();
  }
}

TEST_F(Clocks, DoesNotMistakeAHandoversJumpForARate) {
  start();
  world.run_for(3s);
  const double drift_ppm = clock->report().drift_ppm;
  Timebase next = *nodes[1].clock->timebase(nodes[1].process.now());
  next.bound = 250us;
  next.cluster += next.bound;
  lead(1, next.taken_over(2));
  world.run_for(1500ms);
  EXPECT_NEAR(clock->report().drift_ppm, drift_ppm, 5);
}

TEST_F(Clocks, LeavesItsFormerLineOnceAnswersShowAJumpBeyondTheAllowance) {
  machine.up.delay = machine.down.delay = 300us;
  start();
  world.run_for(30s);
  machine.up.delay = machine.down.delay = 700us;  // so the former line is the tighter
  Timebase next = *nodes[1].clock->timebase(nodes[1].process.now());
  next.bound = 2500us;
  next.cluster += next.bound;
  nodes[0].computer.cut_off();
  lead(1, next.taken_over(2));
  world.run_for(300ms);
  expect_locked_for(3s);
}

TEST_F(Clocks, AfterAHandoverItKeepsToWhatBothLinesAllow) {
  view.era = 1;
  view.allowance = kMostOutOfTouch;
  start();
  world.run_for(30s);
  Timebase next = *nodes[1].clock->timebase(nodes[1].process.now());
  next.bound = 1200us;
  next.rate_bound = 400e-6;
  next.cluster += next.bound;
  nodes[0].computer.cut_off();
  machine.up.delay = machine.down.delay = 2ms;
  lead(1, next.taken_over(2));
  world.run_for(3s);
  expect_locked_for(2s);
  const ClockReading reading = *clock->at(process.now());
  EXPECT_GT(reading.latest(), truth());
  // The former line, 1.2 ms behind, with its allowance and what a slew may have done in these 5 s.
  EXPECT_LT(reading.latest(), truth() + 700us + 500us);
}

TEST_F(Clocks, StaysLockedThroughARoughBranchBehindAQueue) {
  view.era = 1;
  machine.up.delay = machine.down.delay = 600us;
  start();
  world.run_for(30s);
  Timebase line = *nodes[1].clock->timebase(nodes[1].process.now());
  line.bound = 2ms;
  line.rate_bound = 400e-6;
  line.cluster += 1500us;
  Timebase branch = line.taken_over(epoch_of(line.cluster + 2s));
  view.era = branch.lineage.era = 2;
  nodes[0].computer.cut_off();
  congest_both_ways();
  lead(1, branch);
  world.run_for(2200ms);
  expect_locked_for(4s);
  EXPECT_EQ(clock->at(process.now())->era, 2U);
}

TEST_P(SeededClocks, HandoversDoNotAddUpTheDoubtAboutTheRate) {
  for (TimeNode& node : nodes) node.computer.up.delay = node.computer.down.delay = 400us;
  start();
  world.run_for(60s);
  const double settled = clock->timebase(process.now())->rate_bound;
  for (int handover = 0; handover < 8; ++handover) {
    TimeNode& old = nodes[leader];
    hand_over_to((leader + 1) % nodes.size());
    old.own.reset();
    world.run_for(1s);
    EXPECT_LT(clock->timebase(process.now())->rate_bound, 1.5 * settled);
    expect_locked_for(5s);
  }
}

// A tight clock's uplink gets a queue, and a handover with 1.6 ms of doubt follows.
// The heir's link is lopsided enough to put its time `jump` ahead, and that also hides the jump from the machine.
struct HandoverBehindAQueue : Clocks {
  HandoverBehindAQueue(uint64_t seed, Duration jump) : Clocks(seed) {
    Clocks::SetUp();
    nodes[1].computer.up.delay = 1550us + jump;
    nodes[1].computer.down.delay = 1550us - jump;
    view.era = 1;
    view.allowance = kMostOutOfTouch;
    start();
    watch_for(60s);
    machine.up.congestion = {.floor = 10ms, .queue = 20ms};
    watch_for(15s);
    room_before = room_after_old_time();

    nodes[0].computer.cut_off();
    nodes[2].computer.cut_off();
    hand_over_to(1);
    watch_for(12s);
    room_after = room_after_old_time();
  }
  void TestBody() override {}

  void watch_for(Duration span) {
    for (const TrueTime end = world.now() + span; world.now() < end;) {
      world.run_for(50ms);
      const ClockReading steady = clock->at(process.now()).value_or(ClockReading{}).if_steady();
      readings.push_back(steady);
    }
  }
  Duration room_after_old_time() const {
    EXPECT_LE(abs(readings.back().estimate - truth()), readings.back().bound);
    return readings.back().latest() - nodes[0].own->at(nodes[0].process.now());
  }

  std::vector<ClockReading> readings;
  Duration room_before{};
  Duration room_after{};
};

TEST(Twins, BehindAQueueAHandoverThatMovesTheTimeLooksLikeOneThatDoesNot) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const HandoverBehindAQueue still(seed, 0us);
    const HandoverBehindAQueue moved(seed, 1500us);
    EXPECT_NEAR(to_ms(moved.truth() - still.truth()), 1.5, 0.001);
    ASSERT_EQ(still.readings.size(), moved.readings.size());
    for (size_t index = 0; index < still.readings.size(); ++index) {
      ASSERT_EQ(still.readings[index].certified, moved.readings[index].certified);
      ASSERT_LT(abs(still.readings[index].estimate - moved.readings[index].estimate), 2us);
      ASSERT_LT(abs(still.readings[index].bound - moved.readings[index].bound), 2us);
    }
    EXPECT_LT(still.room_before, 600us);
    EXPECT_GT(still.room_after, 1500us);
  }
}

TEST_F(Clocks, WhatWasKnownOfACrystalDoesNotOutliveAStepOfIt) {
  start();
  world.run_for(30s);
  nodes[1].computer.clock.jump(5ms);
  world.run_for(4s);
  hand_over_to(1);
  nodes[0].own.reset();
  expect_locked_for(10s);
}

// Followers take the announcement for a hard limit, so an estimate of the doubt will not do.
TEST_F(Clocks, AHandoverAnnouncesAllThatItCanMoveTheRate) {
  sim::Computer& heir = nodes[1].computer;
  heir.up.congestion.floor = 1500us;
  world.run_for(10s);
  std::swap(heir.up.congestion, heir.down.congestion);  // which tilts its estimate of the rate
  world.run_for(10s);
  const Timebase before = *nodes[0].own;
  const double estimated_doubt = nodes[1].clock->timebase(nodes[1].process.now())->steady_rate_bound;
  hand_over_to(1);
  const auto lead = [&] { return truth() - before.at(nodes[0].process.now()); };
  const Duration jump = lead();
  world.run_for(100s);
  const double rate_jump = std::abs(to_seconds(lead() - jump)) / 100;
  EXPECT_GT(rate_jump, estimated_doubt);
  EXPECT_LE(rate_jump, nodes[1].own->lineage.rate_jumps);
  EXPECT_LE(abs(jump), nodes[1].own->lineage.jumps);
}

TEST_F(Clocks, FollowsAnotherNodeWhenCutOffFromTheConductor) {
  start();
  world.run_for(1s);
  machine.cut_off_from(nodes[0].computer);
  EXPECT_LT(expect_locked_for(200s), 1ms);
}

TEST_F(Clocks, LeavesANodeWhoseLinkIsCongested) {
  start();
  world.run_for(5s);
  hand_over_to(1);
  nodes[0].own.reset();
  world.run_for(5s);
  machine.cut_off_from(nodes[1].computer);
  expect_locked_for(5s);
  for (const size_t congested : {0, 2}) {
    nodes[congested].computer.down.congestion = {.floor = 10ms, .queue = 20ms};
    expect_locked_for(100s);
    EXPECT_LT(clock->at(process.now())->bound, 700us);
    nodes[congested].computer.down.congestion = {};
  }
}

TEST_F(Clocks, StaysLockedWhileTheConductorsOwnLinkIsStarved) {
  start();
  world.run_for(20s);
  nodes[0].computer.up.congestion = nodes[0].computer.down.congestion = {.floor = 10ms, .queue = 20ms};
  expect_locked_for(600s);
}

TEST_F(Clocks, CoastsThroughAMinuteOfSilenceButNotForever) {
  start();
  world.run_for(10s);
  machine.cut_off();
  expect_locked_for(62s);
  world.run_for(30s);
  EXPECT_FALSE(certified());
  EXPECT_THAT(clock->report().problem, HasSubstr("no node answers"));
  machine.heal();
  EXPECT_TRUE(world.run_until([&] { return certified(); }, 1s));
}

TEST_F(Clocks, CoastsThroughAMinuteOfSilenceThatBeginsInStarvation) {
  start();
  world.run_for(30s);
  congest_both_ways();
  expect_locked_for(50s);
  machine.cut_off();
  expect_locked_for(60s);
}

TEST_F(Clocks, StartedUnderAStandingQueueItWaitsForCleanProbes) {
  congest_both_ways();
  start();
  EXPECT_FALSE(world.run_until([&] { return certified(); }, 200s));
  machine.up.congestion.clean_share = machine.down.congestion.clean_share = 0.05;
  EXPECT_TRUE(world.run_until([&] { return certified(); }, 3s));
  expect_locked_for(60s);
}

TEST_F(Clocks, NodesWithoutAConductorCannotKeepEachOtherLocked) {
  start();
  world.run_for(60s);
  nodes[0].computer.cut_off();
  expect_locked_for(60s);
  world.run_for(240s);
  EXPECT_FALSE(certified());
  EXPECT_FALSE(nodes[1].clock->timebase(nodes[1].process.now()));
}

TEST_F(Clocks, SaysHowLongItCanCoastWithNoConductor) {
  start();
  world.run_for(60s);
  nodes[0].computer.cut_off();
  world.run_for(20s);
  const Duration left = clock->report().coasts_for;
  EXPECT_NEAR(to_seconds(left), 56, 2);
  expect_locked_for(left - 100ms);
  world.run_for(2s);
  EXPECT_FALSE(certified());
}

struct OrdinaryNetwork : Clocks, testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(OrdinaryNetwork, KeepsAClockLockedThroughLossOutagesAndHandovers) {
  const auto [round_trip_ms, loss_percent] = GetParam();
  ClockOptions options;
  if (round_trip_ms > 0) {
    machine.up.delay = round_trip_ms * 500us + 1ms;
    machine.down.delay = round_trip_ms * 500us - 1ms;
    options.declared_asymmetry = 3ms;
  }
  machine.up.congestion = machine.down.congestion = {.queue = 1ms, .clean_share = 0.5, .loss = loss_percent / 100.0};
  start(options);
  ASSERT_TRUE(world.run_until([&] { return certified(); }, 6s));
  for (size_t outage = 1; outage <= 60; ++outage) {
    machine.cut_off();
    expect_locked_for(500ms);
    if (outage % 20 == 0) {
      nodes[leader].own.reset();
      hand_over_to((leader + 1) % nodes.size());
    }
    machine.heal();
    expect_locked_for(2500ms);
  }
}

INSTANTIATE_TEST_SUITE_P(, OrdinaryNetwork, testing::Combine(testing::Values(0, 100), testing::Values(5, 10)));

TEST_F(Clocks, NamesTheSettingForALongRoundTrip) {
  machine.up.delay = machine.down.delay = 20ms;
  start();
  world.run_for(10s);
  EXPECT_FALSE(certified());
  EXPECT_THAT(clock->report().problem, HasSubstr("set declared_asymmetry_ms"));
}

TEST_F(Clocks, ADeclaredAsymmetryKeepsARemoteSiteLockedThroughAHandover) {
  machine.up.delay = 96'500us;
  machine.down.delay = 93'500us;
  start({.declared_asymmetry = 3ms});
  world.run_for(5s);
  expect_locked_for(30s);
  nodes[0].computer.cut_off();
  expect_locked_for(2s);
  hand_over_to(1);
  expect_locked_for(60s);
}

// A known issue: on over half of all seeds its bound passes the limit, after about five handovers.
TEST_P(SeededClocks, ARemoteSiteStaysLockedThroughHandoversBetweenSeatsAMillisecondApart) {
  for (TimeNode& node : nodes) node.computer.up.delay = node.computer.down.delay = 400us;
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 3ms});
  world.run_for(30s);
  for (int handover = 0; handover < 10; ++handover) {
    TimeNode& old = nodes[leader];
    old.computer.cut_off();
    expect_locked_for(1100ms);
    old.own.reset();
    hand_over_to((leader + 1) % nodes.size());
    expect_locked_for(3s);
    old.computer.heal();
    expect_locked_for(10s);
  }
}

TEST_F(Clocks, AJitteryRemoteSiteStaysLockedThroughHandoversThatNoViewTellsItOf) {
  for (TimeNode& node : nodes) node.computer.up.delay = node.computer.down.delay = 400us;
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 3ms});
  world.run_for(10s);
  machine.up.congestion = machine.down.congestion = {.queue = 2ms};
  for (int handover = 0; handover < 20; ++handover) {
    TimeNode& old = nodes[leader];
    old.computer.cut_off();
    expect_locked_for(1100ms);
    old.own.reset();
    auto uninformed = std::exchange(clock, nullptr);
    hand_over_to((leader + 1) % nodes.size());
    clock = std::move(uninformed);
    expect_locked_for(2s);
    old.computer.heal();
    clock->follow(view);
    expect_locked_for(5s);
  }
}

TEST_F(Clocks, AYoungRemoteSiteOutlastsAnElectionOnItsHardLimits) {
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 3ms});
  ASSERT_TRUE(world.run_until([&] { return certified(); }, 6s));
  world.run_for(100ms);
  machine.cut_off();
  expect_locked_for(1500ms);
}

TEST_F(Clocks, SaysHowMuchOfItsBoundIsOwedToBeingOutOfTouch) {
  view.era = 1;
  view.allowance = kMostOutOfTouch;
  start();
  world.run_for(30s);
  EXPECT_EQ(clock->at(process.now())->extra_allowance, 0ns);
  machine.cut_off();
  world.run_for(3s);
  const ClockReading reading = *clock->at(process.now());
  EXPECT_GT(reading.bound, kMostOutOfTouch);
  EXPECT_LT(reading.bound - reading.extra_allowance, 600us);
}

TEST_F(Clocks, AnElectedBranchDoesNotCountAsBeingOutOfTouch) {
  view.era = 1;
  view.allowance = kMostOutOfTouch;
  start();
  world.run_for(30s);
  const Timebase line = *nodes[1].clock->timebase(nodes[1].process.now());
  Timebase branch = line.taken_over(epoch_of(line.cluster + 2s));
  view.era = branch.lineage.era = 2;
  nodes[0].computer.cut_off();
  lead(1, branch);
  EXPECT_LT(expect_locked_for(1s), 1ms);
  EXPECT_EQ(clock->at(process.now())->era, 1U);
  EXPECT_LT(expect_locked_for(2s), 1ms);
  EXPECT_EQ(clock->at(process.now())->era, 2U);
}

TEST_F(Clocks, ARemoteSiteDoesNotTakeAHandoverFromAQueuedAnswer) {
  for (TimeNode& node : nodes) node.computer.up.delay = node.computer.down.delay = 500us;
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 3ms});
  world.run_for(30s);
  nodes[0].computer.cut_off();
  expect_locked_for(1100ms);
  machine.down.congestion.floor = 8ms;
  hand_over_to(1);
  expect_locked_for(300ms);
  machine.down.congestion = {};
  expect_locked_for(10s);
}

TEST_F(Clocks, AQueueBeforeTheFirstAnswerDoesNotTiltTheRate) {
  machine.up.delay = machine.down.delay = 700us;
  machine.up.congestion.floor = 500us;
  start();
  ASSERT_TRUE(world.run_until([&] { return clock->at(process.now()).has_value(); }, 1s));
  machine.up.congestion = {};
  world.run_for(4500ms);
  EXPECT_NEAR(clock->report().drift_ppm, 390, 15);
}

TEST_F(Clocks, AnUncertifiedEstimateCoastsInsteadOfSplittingTheRoundTrip) {
  start({.coarse = true});
  world.run_for(60s);
  for (int second = 0; second < 600; ++second) {
    machine.up.congestion = {.floor = 40ms + second % 7 * 9ms + second / 20 % 2 * 9ms, .queue = 50ms};
    world.run_for(1s);
  }
  const auto reading = clock->at(process.now());
  EXPECT_FALSE(reading->certified);
  EXPECT_LT(abs(reading->estimate - truth()), 2ms);
  EXPECT_GT(reading->bound, 20ms);
}

TEST_F(Clocks, TellsNodesWithoutATimebaseWhatItHasUsedAndFollowsTheNewEra) {
  start();
  world.run_for(5s);
  nodes[0].own.reset();
  clock->note_used(1, kEraStart + 1h);
  world.run_for(2s);
  EXPECT_EQ(nodes[0].used, (UsedTime{1, kEraStart + 1h}));

  lead(0, Timebase::begin_era(2, 2, nodes[0].process.now(), kEraStart + 2h));
  world.run_for(1500ms);
  expect_locked_for(5s);
  EXPECT_EQ(clock->at(process.now())->era, 2);
}

TEST_F(Clocks, AsksForANewEraIfThisOneBeganALittleBelowItsSpool) {
  lead(0, Timebase::begin_era(2, 2, nodes[0].process.now(), kEraStart));
  start();
  clock->note_used(1, kEraStart + 4s);
  world.run_for(2s);
  EXPECT_EQ(nodes[0].used.era, 3U);
}

TEST_F(Clocks, KeepsItsTimeAndAsksForANewEraIfOneBeginsALittleBelowIt) {
  start();
  world.run_for(20s);
  const ClusterTime before = truth();
  lead(0, Timebase::begin_era(kFirstFreshEra, epoch_of(before - 4s), nodes[0].process.now(), before - 4s));
  world.run_for(1s);
  EXPECT_EQ(nodes[0].used.era, kFirstFreshEra + 1);
  EXPECT_TRUE(certified());
  EXPECT_GT(clock->at(process.now())->estimate, before);
}

TEST_F(Clocks, IgnoresADeposedConductor) {
  start();
  world.run_for(10s);
  hand_over_to(1);
  world.run_for(2s);
  nodes[0].own->cluster += 50ms;
  machine.cut_off_from(nodes[1].computer);
  expect_locked_for(30s);
}

TEST_F(Clocks, SpreadsClientsOverALargeCluster) {
  while (nodes.size() < 10) add_node(0);
  lead(0, *nodes[0].own);
  world.run_for(2s);
  std::vector<std::unique_ptr<ClusterClock>> clients;
  for (int count = 0; count < 200; ++count) {
    clients.emplace_back(*ClusterClock::start(process, {}))->follow(view);
  }
  world.run_for(5s);
  EXPECT_LT(nodes[0].computer.received.datagrams, machine.sent.datagrams / 4);
  for (const auto& client : clients) EXPECT_LT(client->at(process.now())->bound, 700us);
}

TEST_F(Clocks, ClientsTwoWideHopsAwayAskTheConductorAtABoundedRate) {
  while (nodes.size() < 30) add_node(0);
  for (TimeNode& node : nodes) node.computer.up.delay = node.computer.down.delay = 500us;
  lead(0, *nodes[0].own);
  world.run_for(2s);
  machine.up.congestion.queue = machine.down.congestion.queue = 2ms;
  std::vector<std::unique_ptr<ClusterClock>> clients;
  for (int count = 0; count < 100; ++count) clients.emplace_back(*ClusterClock::start(process, {}))->follow(view);
  world.run_for(10s);
  const uint64_t before = nodes[0].computer.received.datagrams;
  world.run_for(10s);
  EXPECT_LT(nodes[0].computer.received.datagrams - before, 10 * (100 * 5 + 29 * 11));
  for (const auto& client : clients) EXPECT_LT(client->at(process.now())->bound, 1800us);
}

struct BusyCloud : Clocks {
  Random floors = world.stream_for("floors");

  // Each of a round trip's four lanes now has a floor that keeps moving, under a queue.
  void load(Duration least_floor) {
    for (TimeNode& node : nodes) load(node.computer, least_floor);
    load(machine, least_floor);
  }
  void load(sim::Computer& computer, Duration least_floor) {
    for (sim::LinkDirection* lane : {&computer.up, &computer.down}) {
      lane->congestion = {.floor = least_floor + floors.up_to(400us), .queue = 3ms};
    }
  }
  // Returns the probes that the conductor got in the last second.
  uint64_t run_loaded(int seconds, Duration least_floor) {
    uint64_t before = 0;
    for (int second = 0; second < seconds; ++second) {
      before = nodes[0].computer.received.datagrams;
      load(least_floor);
      clock ? void(expect_locked_for(1s)) : world.run_for(1s);
    }
    return nodes[0].computer.received.datagrams - before;
  }
  void grow_to_thirty() {
    while (nodes.size() < 30) add_node(0);
    lead(0, *nodes[0].own);
  }
};

TEST_F(BusyCloud, AClockStaysLockedThoughNoRoundTripIsUnderFiveMilliseconds) {
  start();
  world.run_for(20s);
  run_loaded(300, 1200us);
}

TEST_F(BusyCloud, AClockThatStartsUnderLoadLocks) {
  load(1ms);
  start();
  world.run_for(20s);
  run_loaded(60, 1ms);
}

TEST_F(BusyCloud, OneHopKeepsAClockLockedWhereTwoAreTooWide) {
  grow_to_thirty();
  start();
  world.run_for(20s);
  run_loaded(120, 1ms);
}

TEST_F(BusyCloud, NeedyClientsTogetherKeepToWhatTheConductorCanAnswer) {
  grow_to_thirty();
  world.run_for(5s);
  load(2ms);
  std::vector<std::unique_ptr<ClusterClock>> clients;
  for (int count = 0; count < 300; ++count) clients.emplace_back(*ClusterClock::start(process, {}))->follow(view);
  const uint64_t probes = run_loaded(8, 2ms);
  EXPECT_GT(probes, 8'000);
  EXPECT_LT(probes, 11'000);
}

TEST_F(Clocks, AWallClockStepChangesNothing) {
  start();
  world.run_for(5s);
  machine.clock.step_wall(-1h);
  nodes[0].computer.clock.step_wall(30s);
  EXPECT_LT(expect_locked_for(5s), 500us);
}

TEST_F(Clocks, WithdrawsTheMomentsAroundAStepOfTheMachineClock) {
  start();
  world.run_for(20s);
  const MachineTime well_before = process.now() - 10s;
  machine.clock.jump(5ms);
  const MachineTime just_after = process.now();
  world.run_for(200ms);
  expect_locked_for(5s);
  EXPECT_FALSE(clock->at(just_after)->certified);
  EXPECT_TRUE(clock->at(well_before)->certified);
}

TEST_F(Clocks, VouchesForAPauseAsLongAsForACut) {
  start();
  world.run_for(20s);
  std::vector<std::pair<MachineTime, ClusterTime>> moments;
  process.pause();
  for (Duration paused{}; paused < 90s; paused += 1s) {
    moments.emplace_back(process.now(), truth());
    world.run_for(1s);
  }
  process.resume();
  for (const Duration since_resuming : {0ms, 100ms, 3000ms}) {
    world.run_for(since_resuming);
    for (const auto& [moment, time] : moments) {
      const ClockReading reading = clock->at(moment).value();
      EXPECT_TRUE(reading.certified || moment > moments.front().first + 70s);
      EXPECT_LE(abs(reading.estimate - time), reading.bound);
    }
  }
}

TEST_F(Clocks, VouchesForNothingAcrossASuspend) {
  start();
  world.run_for(20s);
  const MachineTime before = process.now();
  machine.cut_off();
  machine.clock.jump(-2s);
  process.pause();
  world.run_for(2s);
  process.suspended += 2s;
  process.resume();
  EXPECT_FALSE(certified());
  world.run_for(3s);
  EXPECT_FALSE(certified());
  machine.heal();
  world.run_for(1s);
  expect_locked_for(5s);
  EXPECT_FALSE(clock->at(before)->certified);
}

TEST_F(Clocks, ADistantSiteLocksThroughAnotherNodeWhileTheConductorIsCongested) {
  world.run_for(20s);
  nodes[0].computer.up.congestion.queue = 20ms;
  machine.up.delay = machine.down.delay = 30ms;
  start({.declared_asymmetry = 1ms});
  EXPECT_TRUE(world.run_until([&] { return certified(); }, 12s));
  expect_locked_for(60s);
}

TEST_F(Clocks, ADistantSiteSoonLeavesANodeWhoseQueueIsShort) {
  world.run_for(10s);
  machine.up.delay = machine.down.delay = 20ms;
  nodes[0].computer.up.congestion = {.queue = 2500us};
  start({.declared_asymmetry = 2ms});
  world.run_for(5s);
  expect_locked_for(10s);
}

TEST_F(Clocks, ADistantSiteLocksWithinSecondsThroughJitterThatNeverStops) {
  machine.up.delay = 31ms;
  machine.down.delay = 29ms;
  machine.up.congestion = machine.down.congestion = {.queue = 4ms, .loss = 0.01};
  start({.declared_asymmetry = 2ms});
  world.run_for(5s);
  expect_locked_for(60s);
}

TEST_F(Clocks, ADistantSiteDoesNotTakeAOneWayQueueForDistance) {
  machine.up.delay = machine.down.delay = 30ms;
  machine.up.congestion = {.floor = 10ms, .queue = 5ms};
  start({.declared_asymmetry = 2ms});
  EXPECT_FALSE(world.run_until([&] { return certified(); }, 120s));
  EXPECT_THAT(clock->report().problem, HasSubstr("declared_round_trip_ms"));
}

TEST_F(Clocks, ADistantSiteDoesNotTakeASmoothlyGrowingQueueForDistance) {
  machine.up.delay = machine.down.delay = 30ms;
  machine.up.congestion.floor = 10ms;
  start({.declared_asymmetry = 2ms});
  for (int step = 0; step < 200; ++step) {
    machine.up.congestion.floor += 100us;
    ASSERT_FALSE(world.run_until([&] { return certified(); }, 100ms));
  }
}

TEST_F(Clocks, ADeclaredRoundTripLocksThroughAnyJitterAndNeverThroughAStandingQueue) {
  machine.up.delay = machine.down.delay = 30ms;
  machine.up.congestion.floor = 10ms;
  start({.declared_asymmetry = 2ms, .declared_round_trip = 60ms});
  EXPECT_FALSE(world.run_until([&] { return certified(); }, 30s));
  machine.up.congestion = {.queue = 15ms};
  world.run_for(10s);
  expect_locked_for(60s);
}

TEST_F(Clocks, ADistantOutputDoesNotComplainOfItsRoundTrip) {
  machine.up.delay = machine.down.delay = 30ms;
  start({.coarse = true});
  world.run_for(20s);
  EXPECT_EQ(world.count_of("clock_unsynced"), 0);
  machine.cut_off();
  world.run_for(20s);
  EXPECT_EQ(world.count_of("clock_unsynced"), 1);
}

// A known issue: on one seed in seven the past is up to 0.04 ms wider than this allows.
TEST_P(SeededClocks, AYoungClockTimesThePastAsTightlyAsThePresent) {
  machine.up.delay = machine.down.delay = 20ms;
  start({.declared_asymmetry = 3ms});
  ASSERT_TRUE(world.run_until([&] { return certified(); }, 5s));
  world.run_for(500ms);
  const MachineTime from = process.now();
  const Duration widest = expect_locked_for(2s);
  for (MachineTime moment = from; moment < process.now(); moment += 10ms) {
    ASSERT_LT(to_ms(clock->at(moment)->bound), to_ms(widest + 100us));
  }
}

TEST_F(Clocks, ADistantSiteLocksToANewEraAtOnce) {
  machine.up.delay = machine.down.delay = 30ms;
  start({.declared_asymmetry = 1ms});
  world.run_for(10s);
  lead(0, Timebase::begin_era(2, 2, nodes[0].process.now(), kEraStart + 2h));
  world.run_for(300ms);
  expect_locked_for(10s);
}

TEST_F(Clocks, AnOutputDoesNotStartFromOneQueuedAnswer) {
  world.run_for(5s);
  nodes[0].computer.up.congestion.floor = 30ms;
  start({.coarse = true});
  ASSERT_TRUE(world.run_until([&] { return clock->at(process.now()).has_value(); }, 200ms));
  EXPECT_LT(abs(clock->at(process.now())->estimate - truth()), 1ms);
}

TEST_F(Clocks, SurvivesItsOwnPauseAndTheNodes) {
  start();
  for (sim::Process* paused : {&process, &nodes[0].process}) {
    world.run_for(5s);
    paused->pause();
    world.run_for(4s);
    paused->resume();
    expect_locked_for(5s);
  }
}

TEST_F(Clocks, CountsAReplyOnceAndRefusesNonsense) {
  std::vector<std::function<void(TimeReply&)>> faults{
      [](TimeReply& reply) { reply.nonce += 1'000'000; }, [](TimeReply& reply) { reply.bound = -1s; },
      [](TimeReply& reply) { reply.sent = ClusterTime::max(); }, [](TimeReply& reply) { reply.sent -= 1s; },
      [](TimeReply& reply) { reply.lineage.rate_jumps = std::nan(""); }};
  size_t count = 0;
  nodes[0].socket.reset();
  nodes[0].socket = *nodes[0].process.open_datagrams({.bind = nodes[0].computer.address()}, [&](const Datagram& probe) {
    TimeReply wrong{.nonce = wire::decode<TimeProbe>(probe.bytes)->nonce, .lineage = nodes[0].own->lineage};
    wrong.received = wrong.sent = truth() + 1s;
    if (++count % 2 == 0) {
      nodes[0].server.answer(probe, nodes[0].own);
    } else {
      faults[count / 2 % faults.size()](wrong);
    }
    probe.reply(wire::encode(wrong));
  });
  start();
  world.run_for(500ms);
  expect_locked_for(10s);
  EXPECT_EQ(world.count_of("clock_step"), 0);
}

TEST_F(Clocks, ANodeNeverAnswersWithMoreThanItWasSent) {
  std::vector<size_t> replies;
  const auto socket =
      *process.open_datagrams({}, [&](const Datagram& reply) { replies.push_back(reply.bytes.size()); });
  std::vector<std::byte> probe = wire::encode(TimeProbe{});
  for (; replies.empty(); probe.emplace_back()) {
    socket->send(nodes[0].computer.address(), probe);
    world.run_for(1ms);
    ASSERT_LT(probe.size(), 100);
  }
  EXPECT_LT(replies[0], probe.size());
}

}  // namespace
}  // namespace framealign
