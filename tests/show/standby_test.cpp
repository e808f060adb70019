#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

constexpr Duration kPeriod = 20ms;
constexpr Duration kGop = 25 * kPeriod;

class Standby : public testing::Test {
 protected:
  explicit Standby(Duration second_begins = 130ms) {
    rig.world.run_for(second_begins);
    second = &rig.add_machine();
    second->agent->stand_by_for({"cam*"});
    rig.world.run_for(6s);
    viewers = {&rig.add_viewer({.delay = 200ms}), &rig.add_viewer({})};
    rig.world.run_for(4s);
  }

  static const Frame& last_frame(const Viewer& viewer) {
    const auto has_one = [](const Group& group) { return !group.frames.empty(); };
    return std::ranges::find_if(viewer.groups.rbegin(), viewer.groups.rend(), has_one)->frames.front();
  }

  void expect_on_air(const Machine& machine) {
    for (const Viewer* viewer : viewers) EXPECT_TRUE(machine.taken.contains(last_frame(*viewer).header.position()));
  }

  void expect_steps_of_at_most(Duration longest) {
    for (const Viewer* viewer : viewers) {
      std::optional<EntryHeader> last;
      for (const Group& group : viewer->groups) {
        if (group.frames.empty()) continue;
        const EntryHeader& next = group.frames.front().header;
        if (last) {
          EXPECT_GE(next.capture - last->capture, kPeriod / 2 - kHalfWindow);
          EXPECT_LE(next.capture - last->capture, longest);
          EXPECT_TRUE(next.key || next.position() == Position(last->run, last->index + 1));
        }
        last = next;
      }
    }
  }

  bool put_on_air(const Machine& machine) { return rig.seats[0].node->put_on_air({"camera", machine.agent_name}); }

  Rig rig;
  Machine& first = rig.on_air(rig.add_machine());
  Machine* second = nullptr;
  std::vector<const Viewer*> viewers;
};

TEST_F(Standby, IsSavedAndToldThatAllIsWellButStaysOffAir) {
  expect_on_air(first);
  EXPECT_TRUE(second->taken.empty());
  EXPECT_GT(second->saved_off_air, 400U);
  EXPECT_EQ(second->state.condition, CameraCondition::aligned);
}

TEST_F(Standby, TakesOverFromAMachineThatFallsSilentAndStaysOnAirWhenThatReturns) {
  first.computer.cut_off();
  rig.world.run_for(3s);
  expect_on_air(*second);
  first.computer.heal();
  rig.world.run_for(8s);
  expect_on_air(*second);
  EXPECT_GT(first.saved_off_air, 100U);

  second->stop_encoder();
  rig.world.run_for(3s);
  expect_on_air(first);
  expect_steps_of_at_most(kGop + 100ms);
}

TEST_F(Standby, AnOperatorsWordMovesTheCameraEitherWayWithNoPictureLostOrRepeated) {
  EXPECT_FALSE(put_on_air(first));
  for (const Machine* machine : {second, &first, second}) {
    ASSERT_TRUE(put_on_air(*machine));
    rig.world.run_for(3s);
    expect_on_air(*machine);
  }
  expect_steps_of_at_most(kPeriod * 3 / 2 + 2 * kHalfWindow);
}

// The second source times each exposure this many milliseconds later.
class FreeRunningStandby : public Standby, public testing::WithParamInterface<int> {
 protected:
  FreeRunningStandby() : Standby(120ms + 1ms * GetParam()) {}
};

TEST_P(FreeRunningStandby, ACompleteOutputGivesEachExposureOnceThroughACutAndAnOperatorsWord) {
  viewers = {&rig.add_viewer({.mode = OutputMode::complete})};
  rig.world.run_for(3s);
  first.computer.cut_off();
  rig.world.run_for(3s);
  first.computer.heal();
  rig.world.run_for(8s);
  expect_on_air(*second);
  ASSERT_TRUE(put_on_air(first));
  rig.world.run_for(8s);
  expect_on_air(first);
  expect_steps_of_at_most(kPeriod * 3 / 2);
}
INSTANTIATE_TEST_SUITE_P(Phases, FreeRunningStandby, testing::Values(0, 4, 8, 16));

TEST_F(Standby, DoesNotTakeOverForTheLossOfAnyNode) {
  for (const Rig::Seat& seat : rig.seats) {
    seat.computer->cut_off();
    rig.world.run_for(4s);
    seat.computer->heal();
    rig.world.run_for(6s);
  }
  EXPECT_TRUE(second->taken.empty());
}

TEST_F(Standby, SoundChangesItsSourceWithItsPicture) {
  for (Machine* machine : {&first, second}) machine->add_camera("camera.audio");
  const Viewer& listener = rig.add_viewer({.cameras = {"camera.audio"}});
  rig.world.run_for(6s);
  const RunId before = last_frame(listener).header.run;
  ASSERT_TRUE(put_on_air(*second));
  rig.world.run_for(4s);
  EXPECT_GT(tenure_of(last_frame(listener).header.run), tenure_of(before));
}

}  // namespace
}  // namespace framealign::rig
