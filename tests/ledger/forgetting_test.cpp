#include <gmock/gmock.h>

#include "playout/complete/forgotten_runs.h"
#include "playout/output/cursor.h"
#include "show/encoder.h"

// What a complete output or a manifest forgets was settled, or leaves a mark.
namespace framealign::rig {
namespace {

class Forgetting : public testing::Test {
 protected:
  Viewer& record(OutputOptions options = {}) {
    options.cameras = {"stage"};
    options.mode = OutputMode::complete;
    Viewer& recorder = rig.add_viewer(std::move(options));
    rig.world.run_for(6s);
    return recorder;
  }
  void shoot(int takes) {
    for (int take = 0; take < takes; ++take) {
      stage.begin_take();
      rig.world.run_for(1s);
      stage.end_take();
      rig.world.run_for(200ms);
    }
    rig.world.run_for(8s);
  }
  std::unique_ptr<Encoder> shoot_unheard(Machine& other) {
    other.computer.cut_off();
    other.stop_encoder();
    auto early = std::make_unique<Encoder>(other, "stage", Encoder::Options{.frame_bytes = 200});
    early->begin_take();
    rig.world.run_for(4s);
    early->end_take();
    return early;
  }
  uint64_t most_lacked() const {
    uint64_t most = 0;
    for (const Rig::Seat& seat : rig.seats) {
      for (const HoldStanding& hold : seat.node->report().holds) most = std::max(most, hold.lacked_entries);
    }
    return most;
  }
  void fill_the_manifest() {
    std::deque<Encoder> others;
    for (int number = 0; number < 40; ++number)
      others.emplace_back(machine, std::to_string(number), Encoder::Options{.frame_bytes = 100});
    for (size_t runs = 0; runs <= Manifest::kMostSavedRuns; runs += others.size()) {
      for (Encoder& other : others) other.begin_take();
      rig.world.run_for(400ms);
      for (Encoder& other : others) other.end_take();
      rig.world.run_for(200ms);
    }
  }
  void turn_the_rings() {
    std::deque<Encoder> heavy;
    for (int number = 0; number < 8; ++number)
      heavy.emplace_back(machine, std::to_string(number), Encoder::Options{.frame_bytes = 100'000}).begin_take();
    rig.world.run_for(30s);
  }
  static CameraPlaces places_of(const Viewer& recorder) {
    return decode_cursor(recorder.output->cursor()).value().tracks.front().places.value_or(CameraPlaces{});
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  Encoder stage{machine, "stage", {.frame_bytes = 200}};
};

TEST_F(Forgetting, ATakeFromAnUnknownMachineIsNamedThoughManyLaterOnesCameFirst) {
  const Viewer& recorder = record({.keep_unaligned = true});
  Machine& unknown = rig.add_machine("elsewhere");
  const std::unique_ptr<Encoder> early = shoot_unheard(unknown);
  shoot(47);
  ASSERT_NE(places_of(recorder).forgotten_before, ClusterTime{});
  unknown.computer.heal();
  rig.world.run_for(20s);
  ASSERT_GT(early->taken.size(), 100);
  EXPECT_EQ(Fates(recorder.groups, early->taken).unaligned, early->taken.size());
  EXPECT_EQ(Fates(recorder.groups, stage.taken).released, stage.taken.size());
}

TEST_F(Forgetting, TheNodesKeepSuchATakeForARecorderThatIsAway) {
  for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = uint64_t{1} << 40;
  Viewer& before = record({.keep_unaligned = true});
  before.output->set_resumes(Resumes::always);
  Machine& unknown = rig.add_machine("elsewhere");
  const std::unique_ptr<Encoder> early = shoot_unheard(unknown);
  shoot(47);
  rig.world.run_for(30s);
  const std::vector<std::byte> cursor = before.output->cursor();
  before.output.reset();
  EXPECT_EQ(most_lacked(), 0);
  unknown.computer.heal();
  rig.world.run_for(20s);
  EXPECT_GE(most_lacked(), early->taken.size());
  for (int turn = 0; turn < 5; ++turn) turn_the_rings();
  const Viewer& after = record({.keep_unaligned = true, .cursor = cursor});
  rig.world.run_for(20s);
  EXPECT_EQ(Fates(after.groups, early->taken).unaligned, early->taken.size());
  EXPECT_EQ(most_lacked(), 0);
}

TEST_F(Forgetting, ATakeFromAnotherSpoolOfTheSameMachineIsNamedThoughManyLaterOnesCameFirst) {
  const Viewer& recorder = record({.keep_unaligned = true});
  Machine& namesake = rig.add_machine("elsewhere");
  namesake.computer.cut_off();
  namesake.kill_agent();
  namesake.agent_name = machine.agent_name;
  namesake.start_agent();
  const std::unique_ptr<Encoder> early = shoot_unheard(namesake);
  shoot(47);
  namesake.computer.heal();
  rig.world.run_for(20s);
  ASSERT_GT(early->taken.size(), 100);
  EXPECT_EQ(Fates(recorder.groups, early->taken).unaligned, early->taken.size());
}

TEST_F(Forgetting, ARecorderThatKeptUpHearsNoMoreOfTakesThatLeaveTheManifestAndTheRings) {
  const Viewer& recorder = record();
  shoot(40);
  fill_the_manifest();
  turn_the_rings();
  const Fates fates(recorder.groups, stage.taken);
  EXPECT_EQ(fates.released, stage.taken.size());
  EXPECT_EQ(fates.blanket_gaps, 0);
}

TEST_F(Forgetting, ARecorderThatWasAwayGetsAGapOfRunZeroForThem) {
  Viewer& before = record();
  const std::vector<std::byte> cursor = before.output->cursor();
  before.output.reset();
  shoot(3);
  fill_the_manifest();
  turn_the_rings();
  const Viewer& after = record({.cursor = cursor});
  EXPECT_EQ(Fates(after.groups, {}).blanket_gaps, 1);
  EXPECT_TRUE(places_of(after).missed_uncounted);
}

TEST_F(Forgetting, FramesThatCameAfterItsPatienceCountAsMissedUnlessItKeptThem) {
  const Viewer& recorder = record({.patience = 5s});
  const Viewer& keeper = record({.patience = 5s, .keep_unaligned = true});
  stage.begin_take();
  rig.world.run_for(3s);
  machine.computer.cut_off();
  rig.world.run_for(20s);
  machine.computer.heal();
  rig.world.run_for(15s);
  ASSERT_GT(recorder.gapped(GapReason::late), 0);
  uint64_t missed = 0;
  for (const MissedRange& range : places_of(recorder).missed) missed += range.entries.size();
  EXPECT_EQ(missed, recorder.gapped(GapReason::late));
  EXPECT_THAT(places_of(keeper).missed, testing::IsEmpty());
}

TEST(Floors, ThoseOfManySpoolsStillForgetNothingAndLeaveOtherMachinesAlone) {
  ForgottenRuns forgotten;
  const auto end_of = [](uint64_t spool) { return ClusterTime(spool * 1min); };
  for (uint64_t spool = 1; spool <= 200; ++spool) forgotten.add({7, spool}, end_of(spool));
  EXPECT_LE(forgotten.floors().size(), MachineFloor::kMostMachines + 1);
  for (uint64_t spool = 1; spool <= 200; ++spool) EXPECT_TRUE(forgotten.may_include({7, spool}, end_of(spool) - 1s));
  EXPECT_FALSE(forgotten.may_include({9, 201}, end_of(1)));
  EXPECT_FALSE(forgotten.may_include({7, 201}, end_of(150)));
  EXPECT_TRUE(forgotten.may_include({7}, end_of(150))) << "an earlier release names no spool";
}

TEST(CursorWithoutFloors, OpensAndItsOneTimeHoldsForEveryMachine) {
  // As the release before floors wrote it.
  const std::string hex =
      "4641435501000000340d174d4b80092a070000000000000000e87648170000000100000000ca9a3b0000000001000000050000007374"
      "616765000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000003c00"
      "0000010000000100000000ca9a3b00000000ffffffffffffff7f01000000000000000000000000000000000000000000000000000000"
      "00000000000000000000000000000001000000ae00000000000000a6000000010000005d000000011000000000000001000000000000"
      "000001320000000000000032000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
      "00000000000000003c00000001000000ffffffffffffffff005847f80d00000000000000000000000000000000000000000000000000"
      "00000100000019000000011000000000000001000000000000000200000000000000020900000000000000";
  std::vector<std::byte> bytes;
  for (size_t at = 0; at < hex.size(); at += 2)
    bytes.push_back(static_cast<std::byte>(std::stoi(hex.substr(at, 2), nullptr, 16)));
  const Cursor cursor = decode_cursor(bytes).value();
  const CameraPlaces places = cursor.tracks.at(0).places.value_or(CameraPlaces{});
  EXPECT_EQ(cursor.hold, 9);
  EXPECT_EQ(places.runs.at(0).seq, 50);
  EXPECT_EQ(places.missed.size(), 1);
  EXPECT_TRUE(ForgottenRuns(places).may_include({3}, ClusterTime(59s)));
  EXPECT_FALSE(ForgottenRuns(places).may_include({3}, ClusterTime(61s)));
}

TEST_F(Forgetting, WhatAnOutputTellsTheNodesLevelsOffOverManyTakes) {
  const Viewer& recorder = record();
  const auto bytes_sent_over = [&](int takes) {
    const uint64_t before = recorder.computer.sent.bytes;
    for (int take = 0; take < takes; ++take) {
      stage.begin_take();
      rig.world.run_for(200ms);
      stage.end_take();
      rig.world.run_for(50ms);
    }
    return recorder.computer.sent.bytes - before;
  };
  bytes_sent_over(130);
  const uint64_t early = bytes_sent_over(130);
  bytes_sent_over(130);
  EXPECT_LT(bytes_sent_over(130), early * 5 / 4);
  rig.world.run_for(10s);
  const Fates fates(recorder.groups, stage.taken);
  EXPECT_EQ(fates.released, stage.taken.size());
  EXPECT_EQ(fates.repeated + fates.blanket_gaps, 0);
  EXPECT_EQ(most_lacked(), 0);
}

}  // namespace
}  // namespace framealign::rig
