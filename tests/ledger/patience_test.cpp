#include <gmock/gmock.h>

#include "cluster/links/placement.h"
#include "playout/complete/camera_merge.h"
#include "playout/complete/start_output.h"
#include "show/encoder.h"

// A complete output gives frames up only once their cause has held it up for a whole patience.
namespace framealign::rig {
namespace {

constexpr Duration kPatience = 15s;

// Its program takes groups only when the test says so.
struct SlowProgram {
  SlowProgram(Rig& rig, OutputOptions options, const std::string& name = "slow")
      : computer(rig.world.add_computer(name)) {
    for (const Rig::Seat& seat : rig.seats) options.nodes.push_back(seat.computer->address());
    output = start_output(computer.start_process(), options, [this] { take_groups(); }).value();
  }
  void take_groups() {
    for (const Group* group = nullptr; groups.size() < wanted && (group = output->next()) != nullptr;)
      groups.push_back(*group);
  }

  sim::Computer& computer;
  std::unique_ptr<Output> output;
  std::vector<Group> groups;
  size_t wanted = 50;
};

class Waiting : public testing::Test {
 protected:
  Waiting() { machine.spool.size_limit = uint64_t{4} << 30; }

  static OutputOptions complete(Duration rewind = {}) {
    return {.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = rewind, .patience = kPatience};
  }
  // Each asks the stores at another moment between two of the agent's watermarks.
  std::vector<const Viewer*> start_recorders_out_of_step() {
    std::vector<const Viewer*> recorders(10);
    for (const Viewer*& recorder : recorders) {
      recorder = &rig.add_viewer(complete());
      rig.world.run_for(310ms);
    }
    return recorders;
  }
  void shoot(Duration length) {
    stage.begin_take();
    rig.world.run_for(length);
    stage.end_take();
    rig.world.run_for(8s);
  }
  void expect_every_frame(const std::vector<Group>& groups) const {
    const Fates fates(groups, stage.taken);
    EXPECT_THAT(fates.reasons, testing::IsEmpty());
    EXPECT_EQ(fates.released, stage.taken.size());
  }

  Rig rig{uint64_t{8} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.buffering = 600ms}};
};

TEST_F(Waiting, ANodeThatHasLongBeenDownCostsNoFrame) {
  const std::vector<const Viewer*> recorders = start_recorders_out_of_step();
  rig.seats[1].computer->lose_power();
  shoot(3 * kPatience);
  for (const Viewer* recorder : recorders) expect_every_frame(recorder->groups);
}

// An agent dies with a node that has the only copies of its last frames, and the output goes on with the next take.
class DeadAgent : public Waiting {
 protected:
  void SetUp() override {
    stage.begin_take();
    rig.world.run_for(5s);
    holder = rank_members(recorder.output->view(), "stage")[0]->name[0] - 'a';
    sim::Computer& away = *rig.seats[holder].computer;
    away.cut_off({.from = [&](const sim::Computer& other) { return &other != &machine.computer; }});
    rig.world.run_for(5s);
    machine.computer.cut_off({.from = [&](const sim::Computer& other) { return &other != &away; }});
    rig.world.run_for(300ms);
    stage.hang();
    machine.computer.lose_power();
    away.lose_power();
    unacknowledged.assign(stage.taken.begin() + static_cast<ptrdiff_t>(stage.saved), stage.taken.end());
    machine.computer.heal();
    machine.computer.restore_power();
    machine.start_agent();
    rig.world.run_for(10s);
    Encoder& next_take = next.emplace(machine, "stage");
    next_take.begin_take();
    rig.world.run_for(5s);
    ASSERT_GT(Fates(recorder.groups, next_take.taken).released, 0);
  }
  void bring_the_node_back() {
    rig.seats[holder].computer->heal();
    rig.start_node(holder);
    rig.world.run_for(10s);
  }

  Viewer& recorder = rig.add_viewer(complete());
  size_t holder = 0;
  std::vector<Position> unacknowledged;
  std::optional<Encoder> next;
};

TEST_F(DeadAgent, UnacknowledgedFramesThatTurnUpAfterItsEndAreNoLoss) {
  bring_the_node_back();
  EXPECT_THAT(Fates(recorder.groups, unacknowledged).reasons, testing::ElementsAre(GapReason::source_ended));
}

TEST_F(DeadAgent, NorAreTheyToAnOutputThatResumesFromACursor) {
  OutputOptions options = complete();
  options.cursor = recorder.output->cursor();
  recorder.computer.lose_power();
  bring_the_node_back();
  const Viewer& resumed = rig.add_viewer(options);
  rig.world.run_for(10s);
  EXPECT_THAT(Fates(resumed.groups, unacknowledged).reasons, testing::ElementsAre(GapReason::source_ended));
}

TEST_F(Waiting, AReplayThatIsBehindOutlastsAShortCut) {
  shoot(30s);
  SlowProgram replay(rig, complete(39s));
  rig.world.run_for(2 * kPatience);
  replay.computer.cut_off();
  replay.wanted = SIZE_MAX;
  rig.world.run_for(8s);
  replay.computer.heal();
  rig.world.run_for(10s);
  expect_every_frame(replay.groups);
}

TEST_F(Waiting, NodesThatHaveLongBeenAwayGetAWholePatienceOnceTheirFramesAreNeeded) {
  shoot(30s);
  for (size_t stays = 0; stays < rig.seats.size(); ++stays) {
    SlowProgram replay(rig, complete(10min), fmt::format("slow{}", stays));
    rig.world.run_for(3s);
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      if (seat != stays) replay.computer.cut_off_from(*rig.seats[seat].computer);
    }
    rig.world.run_for(2 * kPatience);
    replay.wanted = SIZE_MAX;
    rig.world.run_for(kPatience / 2);
    replay.computer.heal();
    rig.world.run_for(10s);
    expect_every_frame(replay.groups);
  }
}

TEST_F(Waiting, AShortCutAfterALongStillCostsNoFrame) {
  const std::vector<const Viewer*> recorders = start_recorders_out_of_step();
  machine.stop_encoder();
  stage.begin_take();
  rig.world.run_for(3s);
  stage.hang();
  rig.world.run_for(2 * kPatience);
  machine.computer.cut_off();
  stage.end_still();
  rig.world.run_for(10s);
  for (const Rig::Seat& seat : rig.seats) seat.drive->full = true;  // so it is heard before it has saved anything
  machine.computer.heal();
  rig.world.run_for(4s);
  for (const Rig::Seat& seat : rig.seats) seat.drive->full = false;
  rig.world.run_for(10s);
  stage.end_take();
  rig.world.run_for(15s);
  for (const Viewer* recorder : recorders) expect_every_frame(recorder->groups);
}

TEST(Backlog, ALaterTakeIsNotGivenUpWhileAnEarlierOneIsBeingSaved) {
  constexpr uint64_t kEntries = 200;
  const ClusterTime start(1h);
  MergeRules rules{.sealed = start, .now = start + 1min};
  CameraMerge camera({.camera = "stage", .windows = {{start}}}, 0, rules);
  Patience patience(kPatience);
  Listing listing{.ready = true};
  listing.runs[{"stage", 2}] = {
      .source = 1, .stretches = {{0, kEntries, Standing::pending, start + 5s, start + 9s}}, .entries = kEntries};
  for (uint64_t second = 1; second < 60; ++second) {
    listing.sources[1] = {.heard = true, .through = start + 1min, .backlog = 1000 + second};
    listing.runs[{"stage", 1}] = {.source = 1,
                                  .stretches = {{0, kEntries - second, Standing::pending, start, start + 3s},
                                                {kEntries - second, kEntries, Standing::held, start + 3s, start + 4s}},
                                  .entries = kEntries};
    patience.follow(listing, 3, MachineTime(1s * second));
    camera.follow(listing, patience);
  }
  listing.runs[{"stage", 1}].stretches = {{0, kEntries, Standing::held, start, start + 4s}};
  rules.sealed = start + 4950ms;
  camera.follow(listing, patience);
  EXPECT_EQ(camera.outlook().event, ClusterTime::max()) << "it has a gap to give";
}

TEST(Backlog, ASilentMachinesTakeIsNotGivenUpBeforeTheOutputHasComeToIt) {
  const ClusterTime start(1h);
  MergeRules rules{.sealed = start, .now = start + 1min};
  CameraMerge camera({.camera = "stage", .windows = {{start}}}, 0, rules);
  Patience patience(kPatience);
  Listing listing{.ready = true};
  listing.sources[1] = {.through = start + 10s};
  listing.runs[{"stage", 1}] = {
      .source = 1, .stretches = {{0, 200, Standing::pending, start + 5s, start + 9s}}, .entries = 200};
  for (Duration waited{}; waited < 2 * kPatience; waited += 1s) {
    patience.follow(listing, 3, MachineTime(waited));
    camera.follow(listing, patience);
  }
  EXPECT_EQ(camera.outlook().event, ClusterTime::max()) << "it has a gap to give";
  rules.sealed = start + 4950ms;
  camera.follow(listing, patience);
  EXPECT_NE(camera.outlook().event, ClusterTime::max());
}

TEST_F(Waiting, ACameraWhoseTimeFallsInDoubtDoesNotPauseTheOthers) {
  const Viewer& recorder = rig.add_viewer({.cameras = {"neighbour", "stage"}, .mode = OutputMode::complete});
  stage.begin_take();
  rig.world.run_for(10s);
  machine.doubt("its source has jumped");
  for (int second = 0; second < 8; ++second) {
    const size_t before = recorder.frames();
    rig.world.run_for(1s);
    EXPECT_GT(recorder.frames(), before) << second;
  }
  EXPECT_GT(recorder.gapped(GapReason::unsynced), 100);
}

TEST_F(Waiting, AMachineWhoseKeyHasNoneOfItsCamerasNeverHoldsItUp) {
  sim::Computer& guest = rig.world.add_computer("guest");
  const auto agent = Agent::start(guest.start_process("agent", {"guest", Role::agent, {"red-*"}}),
                                  {"guest", {rig.seats[0].computer->address()}, {"agent.sock"}})
                         .value();
  rig.world.run_for(10s);
  const Viewer& recorder = rig.add_viewer({.cameras = {"neighbour", "idle"}, .mode = OutputMode::complete});
  const Viewer& concerned = rig.add_viewer({.cameras = {"neighbour", "red-1"}, .mode = OutputMode::complete});
  guest.cut_off();
  rig.world.run_for(30s);
  EXPECT_GT(recorder.frames(), 20 * Encoder::kFramesPerSecond);
  EXPECT_EQ(concerned.frames(), 0);
}

}  // namespace
}  // namespace framealign::rig
