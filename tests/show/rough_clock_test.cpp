// A camera whose clock is known only roughly joins no group, but plays for a live output that asks for it.
#include <gmock/gmock.h>

#include "show/encoder.h"

namespace framealign::rig {
namespace {

struct Path {
  const char* name;
  Duration up;
  Duration down;
  std::optional<Duration> declared_asymmetry;
};

void PrintTo(const Path& path, std::ostream* out) { *out << path.name; }

class RoughClock : public testing::TestWithParam<Path>, protected Rig {
 protected:
  Machine& add_far_machine() {
    Machine& machine = add_machine();
    machine.kill_agent();
    machine.computer.up.delay = GetParam().up;
    machine.computer.down.delay = GetParam().down;
    machine.clock.declared_asymmetry = GetParam().declared_asymmetry;
    machine.start_agent();
    world.run_for(20s);
    return machine;
  }

  void play(std::initializer_list<Encoder*> encoders, const std::function<void()>& half_way) {
    world.run_for(3s);
    for (Encoder* encoder : encoders) encoder->begin_take();
    world.run_for(20s);
    half_way();
    world.run_for(20s);
    std::ranges::for_each(encoders, &Encoder::end_take);
    world.run_for(10s);
  }
};

std::vector<EntryHeader> decoded(const Viewer& viewer, const std::string& camera) {
  std::vector<EntryHeader> all;
  for (const Group& group : viewer.groups) {
    for (const Frame& frame : group.to_decode) {
      if (frame.camera->name == camera) all.push_back(frame.header);
    }
  }
  return all;
}

TEST(ClockThatIsTooFarToLock, DoesNotHoldItsFramesBackForLong) {
  Rig rig;
  Machine& machine = rig.add_machine();
  machine.computer.up.delay = machine.computer.down.delay = 20ms;
  rig.world.run_for(5s);
  EXPECT_LT(machine.agent->uplink_report().unsaved_frames, 15U);
}

TEST_P(RoughClock, PlaysWithItsSoundThroughAPowerLossOnlyWhereItIsAskedFor) {
  Machine& machine = add_far_machine();
  Encoder pictures(machine, "far", {.b_frames = 2});
  Encoder sound(machine, "far.audio", {.gop = 1, .basis = Basis::assumed, .error = 140ms});
  const Viewer& asks = add_viewer({.cameras = {"far", "far.audio"}, .decode_order = true, .decode_rough = true});
  const Viewer& does_not = add_viewer({.cameras = {"far"}, .decode_order = true});
  play({&pictures, &sound}, [&] { seats[0].computer->lose_power(); });

  ASSERT_GT(pictures.taken.size(), 1900U);
  const Fates fates(asks.groups, pictures.taken);
  EXPECT_EQ(fates.only_named, pictures.taken.size());
  EXPECT_THAT(fates.reasons, testing::ElementsAre(GapReason::unsynced));
  const std::vector<EntryHeader> shown = decoded(asks, "far");
  EXPECT_EQ(shown.size(), pictures.taken.size());
  EXPECT_TRUE(std::ranges::is_sorted(shown, {}, &EntryHeader::index));
  for (const EntryHeader& frame : shown) {
    ASSERT_GT(frame.rough_ms() * 1ms, std::chrono::abs(GetParam().up - GetParam().down) / 2);
    ASSERT_LT(frame.rough_ms() * 1ms, GetParam().up + GetParam().down);
    ASSERT_LT(std::chrono::abs(frame.instant - frame.capture), 5ms);
  }
  EXPECT_EQ(decoded(asks, "far.audio").size(), sound.taken.size());
  EXPECT_THAT(decoded(does_not, "far"), testing::IsEmpty());
}

TEST_P(RoughClock, StartsWithAnInstantPictureButNeverPlaysAGuess) {
  Machine& machine = add_far_machine();
  machine.start_encoder();
  world.run_for(5s);
  const Viewer& asks = add_viewer({.instant_picture = true, .decode_rough = true});
  world.run_for(3s);
  const std::vector<EntryHeader> shown = decoded(asks, "camera");
  ASSERT_GT(shown.size(), 100U);
  EXPECT_TRUE(shown.front().key);
  EXPECT_EQ(asks.gapped(GapReason::awaiting_keyframe), 0U);

  machine.doubt("its stamps are wrong");
  world.run_for(2s);
  const size_t before = decoded(asks, "camera").size();
  world.run_for(5s);
  EXPECT_EQ(decoded(asks, "camera").size(), before);
}

TEST_P(RoughClock, ALiveOutputThatKeepsUnalignedFramesGetsThemButNoGuess) {
  Machine& machine = add_far_machine();
  Encoder pictures(machine, "far");
  Encoder unanchored(machine, "guessed", {.has_anchors = false});
  const Viewer& asks = add_viewer({.cameras = {"far", "guessed"}, .keep_unaligned = true});
  play({&pictures, &unanchored}, [] {});
  EXPECT_EQ(Fates(asks.groups, pictures.taken).unaligned, pictures.taken.size());
  EXPECT_EQ(Fates(asks.groups, unanchored.taken).unaligned, 0);
}

TEST(RoughFrames, DISABLED_PlayInAReplayToo) {
  Rig rig;
  Encoder pictures(rig.on_air(rig.add_machine()), "far", {.basis = Basis::measured, .error = 30ms});
  pictures.begin_take();
  rig.world.run_for(5s);
  const Viewer& replay = rig.add_viewer(
      {.cameras = {"far"}, .mode = OutputMode::complete, .rewind = 3s, .decode_order = true, .decode_rough = true});
  rig.world.run_for(5s);
  EXPECT_GT(decoded(replay, "far").size(), 100U);
}

INSTANTIATE_TEST_SUITE_P(, RoughClock,
                         testing::Values(Path{"SixDeclared", 23ms, 17ms, 6ms}, Path{"TenDeclared", 15ms, 25ms, 10ms},
                                         Path{"Undeclared", 45ms, 25ms, std::nullopt}),
                         [](const auto& info) { return info.param.name; });

TEST(RoughFrames, ACameraPlaysUnbrokenThoughOnlySomeOfItsFramesFitAGroup) {
  Rig rig;
  Encoder pictures(rig.on_air(rig.add_machine()), "far", {.b_frames = 2, .basis = Basis::measured});
  const Viewer& asks = rig.add_viewer({.cameras = {"far"}, .decode_order = true, .decode_rough = true});
  rig.world.run_for(3s);
  pictures.begin_take();
  for (int spell = 0; spell < 100; ++spell) {
    pictures.set_error(spell % 2 * 30ms);
    rig.world.run_for(20ms * (1 + spell % 7));
  }
  pictures.end_take();
  rig.world.run_for(10s);

  const Fates fates(asks.groups, pictures.taken);
  EXPECT_GT(fates.released, 100U);
  EXPECT_GT(fates.only_named, 100U);
  EXPECT_EQ(decoded(asks, "far").size(), pictures.taken.size());
}

}  // namespace
}  // namespace framealign::rig
