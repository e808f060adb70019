#include <gmock/gmock.h>

#include "show/encoder.h"

// A long still ends a run between a picture and its B-frames.
namespace framealign::rig {
namespace {

constexpr uint64_t kBFrames = 3;

class Stragglers : public testing::TestWithParam<Duration> {
 protected:
  const Viewer& watch(OutputOptions options) {
    options.cameras = {"screen"};
    options.mode = OutputMode::complete;
    options.patience = 10min;
    return rig.add_viewer(options);
  }

  void play_through_a_still(const std::function<void()>& meanwhile) {
    const Viewer& decoder = watch({.decode_order = true});
    const Viewer& plain = watch({});
    rig.world.run_for(6s);
    screen.begin_take();
    const TrueTime began = rig.world.now();
    rig.world.run_for(2s);
    screen.hang();
    rig.world.run_for(8s);
    screen.hand_over_only_the_reference();
    screen.fall_silent(true);
    meanwhile();
    rig.world.run_for(GetParam());
    screen.go_on_after_silence(4);
    rig.world.run_for(6s);
    screen.end_take();
    rig.world.run_for(10s);
    const Viewer& replay = watch({.rewind = rig.world.now() - began + 2s, .decode_order = true});
    rig.world.run_for(10s);

    expect_the_whole_gop(decoder, true);
    expect_the_whole_gop(plain, false);
    expect_the_whole_gop(replay, true);
  }

  void expect_the_whole_gop(const Viewer& viewer, bool is_in_decode_order) const {
    const Fates fates(viewer.groups, screen.taken);
    EXPECT_EQ(fates.released, screen.taken.size() - kBFrames);
    EXPECT_EQ(fates.only_named, kBFrames);
    std::vector<Position> decoded;
    for (const Group& group : viewer.groups) {
      for (const Frame& frame : group.to_decode) decoded.push_back(frame.header.position());
    }
    if (is_in_decode_order) {
      EXPECT_EQ(decoded, screen.taken);
    } else {
      EXPECT_EQ(decoded.size(), kBFrames);
    }
  }

  Rig rig{uint64_t{8} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder screen{machine, "screen", {.gop = 225, .b_frames = kBFrames, .basis = Basis::measured}};
};

TEST_P(Stragglers, AreDecodedAndSoIsTheRestOfTheirGop) {
  play_through_a_still([] {});
}

TEST_P(Stragglers, SoTheyAreIfTheAgentRestartsInTheStill) {
  play_through_a_still([this] {
    rig.world.run_for(2s);
    machine.kill_agent();
    rig.world.run_for(1s);
    machine.start_agent();
    screen.wait_at_a_new_agent();
  });
}

INSTANTIATE_TEST_SUITE_P(Stills, Stragglers, testing::Values(Duration(3s), Duration(40s), Duration(90s)));

}  // namespace
}  // namespace framealign::rig
