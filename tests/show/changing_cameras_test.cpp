#include <gmock/gmock.h>

#include "playout/output/cursor.h"
#include "show/encoder.h"

namespace framealign::rig {
namespace {

class ChangingCameras : public testing::Test {
 protected:
  template <class Done>
  void run_until(const Done& done) {
    for (int step = 0; step < 5000 && !done(); ++step) rig.world.run_for(1ms);
    ASSERT_TRUE(done());
  }

  // What a decoder that is made at the `added` group is given first.
  static const Frame* first_for_new_decoder(const Viewer& viewer, std::vector<Frame> Group::* list) {
    bool added = false;
    for (const Group& group : viewer.groups) {
      added |= !group.added.empty();
      if (added && !(group.*list).empty()) return &(group.*list).front();
    }
    return nullptr;
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(ChangingCameras, OneThatIsAddedStraightBackStartsFromAKeyframe) {
  rig.world.run_for(10s);
  for (const OutputOptions& options : {OutputOptions{.cameras = {"camera", "absent"}, .instant_picture = true},
                                       OutputOptions{.mode = OutputMode::complete}}) {
    Viewer& viewer = rig.add_viewer(options);
    const auto list = options.instant_picture ? &Group::to_decode : &Group::frames;
    for (int round = 0; round < 6; ++round) {
      rig.world.run_for(1137ms);
      viewer.groups.clear();
      viewer.output->drop_camera("camera");
      run_until([&] { return std::ranges::any_of(viewer.groups, [](auto& group) { return !group.dropped.empty(); }); });
      viewer.groups.clear();
      ASSERT_TRUE(viewer.output->add_camera("camera"));
      run_until([&] { return first_for_new_decoder(viewer, list) != nullptr; });
      EXPECT_TRUE(first_for_new_decoder(viewer, list)->header.key) << round;
      if (options.instant_picture) {
        EXPECT_EQ(viewer.gapped(GapReason::awaiting_keyframe), 0) << round;
      }
    }
  }
}

TEST_F(ChangingCameras, OneThatHasEndedOrDiedGivesALiveOutputNoInstantPicture) {
  Encoder crane(machine, "crane");
  crane.begin_take();
  rig.world.run_for(3s);
  crane.end_take();
  rig.world.run_for(1s);
  machine.kill_agent();
  rig.world.run_for(15s);
  const Viewer& viewer = rig.add_viewer({.cameras = {"camera", "crane"}, .instant_picture = true});
  rig.world.run_for(2s);
  ASSERT_FALSE(viewer.groups.empty());
  EXPECT_THAT(viewer.groups, testing::Each(testing::Field(&Group::to_decode, testing::IsEmpty())));
}

TEST_F(ChangingCameras, ANewOneDoesNotWaitForTheTickOfASlowOne) {
  const Viewer& before = rig.add_viewer({.cameras = {"score"}});
  rig.world.run_for(2s);
  Cursor between_pictures = decode_cursor(before.output->cursor()).value();
  between_pictures.tracks.front().progress.rate = {1, 5};
  Viewer& viewer = rig.add_viewer({.cursor = encode_cursor(between_pictures)});
  rig.world.run_for(1s);
  for (int round = 0; round < 4; ++round) {
    viewer.groups.clear();
    ASSERT_TRUE(viewer.output->add_camera("camera"));
    rig.world.run_for(400ms);
    EXPECT_TRUE(std::ranges::any_of(viewer.groups, [](auto& group) { return !group.added.empty(); })) << round;
    viewer.output->drop_camera("camera");
    rig.world.run_for(1s);
  }
}

TEST_F(ChangingCameras, AnAutomaticDelayComesDownOnceItsSlowestHasEnded) {
  Encoder drone(machine, "drone", {.buffering = 600ms});
  drone.begin_take();
  rig.world.run_for(3s);
  const Viewer& viewer = rig.add_viewer({.cameras = {"camera", "drone"}, .auto_delay = true});
  const auto delay = [&] { return viewer.groups.back().due - viewer.groups.back().instant; };
  rig.world.run_for(5s);
  EXPECT_GT(delay(), 700ms);
  drone.end_take();
  rig.world.run_for(50s);
  EXPECT_LT(delay(), 300ms);
}

}  // namespace
}  // namespace framealign::rig
