#include <gmock/gmock.h>

#include <array>
#include <ranges>

#include "playout/ledger/ledger_reader.h"
#include "show/encoder.h"

// Pairs of shows that the nodes cannot tell apart, though only one of each has frames still to come.
namespace framealign::rig {
namespace {

using testing::HasSubstr;

struct Twin {
  explicit Twin(uint64_t ring_bytes = uint64_t{4} << 30) : rig(ring_bytes) {
    reader->list({.cameras = {"stage"}});
    stage.begin_take();
    rig.world.run_for(5s);
  }

  Viewer& watch(OutputOptions options = {}) {
    options.mode = OutputMode::complete;
    options.cameras = {"stage"};
    return rig.add_viewer(std::move(options));
  }
  void stop_nodes() {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  }
  void start_nodes() {
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
    rig.world.run_for(8s);
  }
  auto observations() const { return std::pair(reader->listing().runs, reader->listing().sources); }
  Duration lag_of(const Viewer& viewer) const { return rig.seats[0].node->report().now - viewer.groups.back().instant; }
  void heal() {
    stage.end_take();
    machine.computer.heal();
    rig.world.run_for(1min);
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.buffering = 1500ms}};
  std::unique_ptr<LedgerReader> reader = LedgerReader::open(rig.world.add_computer("desk").start_process(),
                                                            {.nodes = {rig.seats[0].computer->address()}}, [] {})
                                             .value();
  Viewer& recorder = watch({.rewind = 1s});
};

class SilenceTwins : public testing::Test {
 protected:
  void run_both_for(Duration span) {
    for (Twin* twin : {&gone_, &away_}) twin->rig.world.run_for(span);
    ASSERT_FALSE(gone_.observations().first.empty());
    EXPECT_TRUE(gone_.observations() == away_.observations());
  }

  void expect_a_bounded_wait_that_loses_nothing() {
    for (const Twin* twin : {&gone_, &away_})
      EXPECT_THAT(twin->recorder.output->problem(), HasSubstr("waiting for machine machine0"));
    away_.heal();
    EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).reasons.count(GapReason::late), 0);
    EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).unmentioned, 0);
    EXPECT_EQ(away_.recorder.output->problem(), "");
    gone_.rig.world.run_for(kDefaultPatience);
    EXPECT_LT(gone_.lag_of(gone_.recorder), 6s);
    EXPECT_THAT(gone_.recorder.output->problem(), HasSubstr("machine0 is silent"));
  }

  // One twin's encoder has been capturing for all of `span`, and opens its camera only then. The other's never does.
  void open_after(Duration span) {
    for (Duration passed{}; passed < span; passed += 500ms) {
      run_both_for(500ms);
      EXPECT_EQ(gone_.recorder.groups.back().instant, away_.recorder.groups.back().instant);
    }
    EXPECT_LT(gone_.lag_of(gone_.recorder), 8s);
    away_.stage.taken.clear();
    away_.stage.begin_take(span);
    away_.rig.world.run_for(3s);
    away_.heal();
    ASSERT_GT(away_.stage.taken.size(), span / 1s * Encoder::kFramesPerSecond);
  }

  void expect_nothing_passed_over() const {
    EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).released, away_.stage.taken.size());
  }

  void expect_late_frames_to_be_named_and_kept_for(const Viewer& keeper) const {
    const Fates fates(away_.recorder.groups, away_.stage.taken);
    EXPECT_TRUE(fates.reasons.contains(GapReason::late));
    EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
    const Fates kept(keeper.groups, away_.stage.taken);
    EXPECT_EQ(kept.released + kept.unaligned, away_.stage.taken.size());
  }

  void restart_agents() {
    for (Twin* twin : {&gone_, &away_}) {
      twin->stage.hang();
      twin->machine.kill_agent();
      twin->machine.start_agent();
      twin->machine.start_encoder();
    }
  }

  Twin gone_;
  Twin away_;
};

TEST_F(SilenceTwins, ADeadMachineAndOneThatIsCutOff) {
  for (Twin* twin : {&gone_, &away_}) twin->machine.computer.cut_off();
  gone_.machine.computer.lose_power();
  run_both_for(1min);
  expect_a_bounded_wait_that_loses_nothing();
  EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).released, away_.stage.taken.size());
}

TEST_F(SilenceTwins, AnAgentThatStoppedWhileTheNodesWereDownAndOneThatIsCutOff) {
  for (Twin* twin : {&gone_, &away_}) {
    twin->stage.end_take();
    twin->machine.stop_encoder();
    twin->rig.world.run_for(5s);
    twin->stop_nodes();
  }
  bool has_finished = false;
  gone_.machine.agent->finish([&] { has_finished = true; });
  away_.machine.computer.cut_off();
  away_.stage.begin_take();
  run_both_for(5s);
  ASSERT_TRUE(has_finished);
  gone_.machine.kill_agent();
  for (Twin* twin : {&gone_, &away_}) twin->start_nodes();
  run_both_for(20s);
  expect_a_bounded_wait_that_loses_nothing();
}

TEST_F(SilenceTwins, AReplayAfterARestartOfAllNodesWithAMachineThatIsOffOrCutOff) {
  for (Twin* twin : {&gone_, &away_}) {
    twin->stop_nodes();
    twin->machine.computer.cut_off();
  }
  gone_.machine.computer.lose_power();
  for (Twin* twin : {&gone_, &away_}) twin->start_nodes();
  const Viewer& next_day = gone_.watch({.rewind = 1min});
  const Viewer& meanwhile = away_.watch({.rewind = 1min});
  run_both_for(12s);
  for (const Viewer* replay : {&next_day, &meanwhile})
    EXPECT_THAT(replay->output->problem(), HasSubstr("waiting for machine machine0"));
  EXPECT_GE(next_day.frames(), gone_.stage.saved);
  away_.heal();
  const Fates fates(meanwhile.groups, away_.stage.taken);
  EXPECT_FALSE(fates.reasons.contains(GapReason::late));
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  gone_.rig.world.run_for(kDefaultPatience);
  EXPECT_LT(gone_.lag_of(next_day), 6s);
}

TEST_F(SilenceTwins, DisksThatArePutBackToBeforeATakeAndDisksThatNeverHadIt) {
  std::vector<Listing> listings;
  for (Twin* twin : {&gone_, &away_}) {
    Rig& rig = twin->rig;
    twin->stage.end_take();
    rig.world.run_for(5s);
    std::vector<std::remove_cvref_t<decltype(rig.seats[0].drive->contents())>> backups;
    backups.reserve(rig.seats.size());
    for (const Rig::Seat& seat : rig.seats) backups.push_back(seat.drive->contents());
    if (twin == &gone_) {
      Machine& spare = rig.on_air(rig.add_machine("beside"));
      Encoder take{spare, "stage", {}};
      take.begin_take();
      rig.world.run_for(5s);
      ASSERT_GT(take.saved, 0);
      spare.computer.lose_power();
    }
    twin->stop_nodes();
    for (size_t seat = 0; seat < backups.size(); ++seat) rig.seats[seat].drive->contents() = backups[seat];
    twin->start_nodes();
    twin->reader = LedgerReader::open(rig.world.add_computer("later").start_process(),
                                      {.nodes = {rig.seats[0].computer->address()}}, [] {})
                       .value();
    twin->reader->list({.cameras = {"stage"}});
    rig.world.run_for(3s);
    listings.push_back(twin->reader->listing());
  }
  EXPECT_EQ(listings[0].runs.size(), 1);
  EXPECT_TRUE(listings[0].runs == listings[1].runs);
  EXPECT_EQ(listings[0].sources.size(), listings[1].sources.size());
}

TEST_F(SilenceTwins, AnEncoderThatHasEndedAndOneThatHoldsFramesOfACameraThatItHasYetToOpen) {
  gone_.watch({.keep_unaligned = true});
  const Viewer& keeper = away_.watch({.keep_unaligned = true});
  for (Twin* twin : {&gone_, &away_}) twin->stage.end_take();
  run_both_for(15s);
  open_after(8s);
  expect_late_frames_to_be_named_and_kept_for(keeper);
}

TEST_F(SilenceTwins, AnEncoderThatOpensAsPromptlyAsIsAssumedIsWaitedFor) {
  for (Twin* twin : {&gone_, &away_}) twin->stage.end_take();
  run_both_for(15s);
  open_after(3s);
  expect_nothing_passed_over();
}

TEST_F(SilenceTwins, AnEncoderThatEndedWithItsAgentAndOneThatIsSlowToComeBack) {
  gone_.watch({.keep_unaligned = true});
  const Viewer& keeper = away_.watch({.keep_unaligned = true});
  run_both_for(1s);
  restart_agents();
  open_after(10s);
  expect_late_frames_to_be_named_and_kept_for(keeper);
}

TEST_F(SilenceTwins, AnEncoderThatComesBackAsPromptlyAsIsAssumedIsWaitedFor) {
  restart_agents();
  open_after(4500ms);
  EXPECT_FALSE(Fates(away_.recorder.groups, away_.stage.taken).reasons.contains(GapReason::late));
}

TEST_F(SilenceTwins, AnEncoderThatHangsAndOneWhosePictureIsStill) {
  for (Twin* twin : {&gone_, &away_}) twin->stage.hang();
  run_both_for(15s);
  const Viewer& hung = gone_.rig.add_viewer({.cameras = {"stage"}, .instant_picture = true});
  const Viewer& still = away_.rig.add_viewer({.cameras = {"stage"}, .instant_picture = true});
  run_both_for(3s);
  for (const Viewer* live : {&hung, &still}) {
    EXPECT_EQ(live->frames(), 0);
    const Group& first = live->groups.front();
    ASSERT_FALSE(first.to_decode.empty());
    EXPECT_LT(first.to_decode.back().header.instant, first.instant - 10s);  // its own, so the program sees its age
  }
  const size_t saved = away_.stage.saved;
  away_.stage.end_still();
  away_.rig.world.run_for(5s);
  EXPECT_GT(away_.stage.saved, saved);
}

// Waiting would cost the other camera its frames, and for nothing if the machine is dead.
TEST(SilenceTwinsOnFullDisks, ADeadMachineAndOneThatIsCutOffForLongerThanTheRingsLast) {
  constexpr uint64_t kRingBytes = uint64_t{512} << 20;
  std::array<Twin, 2> twins{Twin(kRingBytes), Twin(kRingBytes)};
  auto& [gone, away] = twins;
  std::vector<const Viewer*> recorders;
  for (Twin& twin : twins) {
    twin.machine.spool.size_limit = uint64_t{4} << 30;
    twin.rig.on_air(twin.rig.add_machine("healthy")).frame_bytes = 300'000;
    recorders.push_back(&twin.rig.add_viewer({.cameras = {"stage", "healthy"}, .mode = OutputMode::complete}));
    twin.rig.world.run_for(3s);
    twin.stage.taken.clear();
    twin.machine.computer.cut_off();
  }
  gone.machine.computer.lose_power();
  for (Twin& twin : twins) twin.rig.world.run_for(55s);
  ASSERT_GT(away.rig.world.count_of("ring_segment_reused"), 0);
  EXPECT_TRUE(gone.observations() == away.observations());
  away.heal();
  const Fates fates(recorders[1]->groups, away.stage.taken);
  EXPECT_TRUE(fates.reasons.contains(GapReason::late));
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  const auto is_of_healthy = [](const Gap& gap) { return gap.camera->name == "healthy"; };
  for (const Viewer* recorder : recorders) {
    for (const Group& group : recorder->groups | std::views::drop(Encoder::kFramesPerSecond))
      EXPECT_TRUE(std::ranges::none_of(group.gaps, is_of_healthy));
  }
}

}  // namespace
}  // namespace framealign::rig
