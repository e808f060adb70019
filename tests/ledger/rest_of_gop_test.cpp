#include <gmock/gmock.h>

#include "ledger/recording.h"

// An agent restarts inside a GOP, and the encoder cannot tell whether all that it had taken was saved.
namespace framealign::rig {
namespace {

constexpr uint64_t kGop = 250;

class RestOfAGop : public testing::Test {
 protected:
  explicit RestOfAGop(Encoder::Options options = {.gop = kGop}) : stage(machine, "stage", options) {}

  void shoot_through_a_crash(bool loses_frames, const std::function<void()>& meanwhile = [] {}) {
    rig.world.run_for(6s);
    recording.emplace(rig, "stage");
    stage.begin_take();
    recording->run_for(2s);
    if (loses_frames) machine.computer.cut_off();
    rig.world.run_for(200ms);
    stage.hang();
    rig.world.run_for(loses_frames ? 0s : 1s);
    machine.kill_agent();
    recording->run_for(loses_frames ? 2min : 1s);  // until its kernel has given up what it had yet to send
    machine.computer.heal();
    machine.start_agent();
    recording->run_for(6s);
    meanwhile();
    stage.go_on_at_a_new_agent();
    before = std::exchange(stage.taken, {}).size();
    recording->run_for(1s);
    ASSERT_FALSE(stage.taken.empty());
    const RunId first_run = stage.taken.front().run;
    recording->run_for(4s);
    stage.end_take();
    recording->run_for(15s);
    std::ranges::stable_partition(stage.taken, [&](Position frame) { return frame.run == first_run; });
    for (const Position frame : stage.taken) (before + rest.size() < kGop ? rest : next_gop).push_back(frame);
    ASSERT_EQ(before + rest.size(), kGop);
    ASSERT_FALSE(next_gop.empty());
  }

  Rig rig{uint64_t{8} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage;
  const Viewer& live = rig.add_viewer({.cameras = {"stage"}});
  const Viewer& complete = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  std::optional<Recording> recording;
  size_t before = 0;
  std::vector<Position> rest;
  std::vector<Position> next_gop;
};

TEST_F(RestOfAGop, IsSavedAndDecodedButIsNotLive) {
  ASSERT_NO_FATAL_FAILURE(shoot_through_a_crash(false));
  EXPECT_EQ(recording->frames_of("stage"), before + stage.taken.size());
  EXPECT_EQ(Fates(complete.groups, rest).released, rest.size());
  EXPECT_EQ(Fates(live.groups, rest).released, 0);
  EXPECT_EQ(Fates(live.groups, next_gop).released, next_gop.size());
}

TEST_F(RestOfAGop, ReachesNoDecoderIfFramesDiedWithTheAgent) {
  ASSERT_NO_FATAL_FAILURE(shoot_through_a_crash(true));
  const Fates fates(complete.groups, rest);
  EXPECT_EQ(fates.only_named, rest.size());
  EXPECT_THAT(fates.reasons, testing::ElementsAre(GapReason::awaiting_keyframe));
  EXPECT_EQ(Fates(live.groups, rest).released, 0);
  EXPECT_EQ(Fates(live.groups, next_gop).released, next_gop.size());
}

// The last of `rest` are shown before the next keyframe, but come after it.
class RestOfAnOpenGop : public RestOfAGop {
 protected:
  RestOfAnOpenGop() : RestOfAGop({.gop = kGop, .b_frames = 4, .has_open_gops = true}) {}
};

TEST_F(RestOfAnOpenGop, IsSavedAndDecodedInTheRunThatGoesLiveAtTheKeyframe) {
  ASSERT_NO_FATAL_FAILURE(shoot_through_a_crash(false));
  EXPECT_EQ(rest.front().run, next_gop.back().run);
  EXPECT_EQ(recording->frames_of("stage"), before + stage.taken.size());
  EXPECT_EQ(Fates(complete.groups, rest).released, rest.size());
  EXPECT_EQ(Fates(live.groups, rest).released, 0);
  EXPECT_EQ(Fates(live.groups, next_gop).released, next_gop.size());
}

TEST_F(RestOfAnOpenGop, IsNotJoinedToAnotherEncodersPicturesAtALiveOutput) {
  Encoder spare{machine, "stage"};
  ASSERT_NO_FATAL_FAILURE(shoot_through_a_crash(false, [&] {
    spare.begin_take();
    recording->run_for(2s);
    spare.end_take();
    recording->run_for(2s);
  }));
  EXPECT_EQ(Fates(live.groups, spare.taken).released, spare.taken.size());
  EXPECT_EQ(Fates(live.groups, rest).released, 0);
  EXPECT_EQ(Fates(live.groups, next_gop).released, next_gop.size());
}

}  // namespace
}  // namespace framealign::rig
