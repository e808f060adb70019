// Copies are in two racks whenever two are there.
#include <gtest/gtest.h>

#include <ranges>

#include "cluster/links/view_follower.h"
#include "show/rig.h"
#include "testbed/sim/ring_contents.h"

namespace framealign::rig {
namespace {

constexpr size_t kCameras = 8;

class RacksTest : public testing::Test, protected Rig {
 protected:
  RacksTest() {
    for (const char* name : {"d", "e", "f", "g", "h", "i"}) add_node(name);
  }

  void declare(std::string_view racks) {
    for (size_t node = 0; node < racks.size(); ++node) seats[node].node->move_to_rack(seats[node].rack = racks[node]);
    world.run_for(1s);
  }

  void begin_the_show() {
    std::vector<std::string> cameras;
    while (cameras.size() < kCameras) machines_.push_back(&add_machine(cameras.emplace_back(camera(cameras.size()))));
    for (Machine* machine : machines_) machine->frame_bytes = 2000;  // so that no ring turns
    for (Machine* machine : machines_) on_air(*machine);
    live_ = &add_viewer({.cameras = cameras, .delay = 200ms});
    world.run_for(3s);
  }

  template <class Act>
  void in_rack(char rack, Act act) {
    for (size_t node = 0; node < seats.size(); ++node) {
      if (seats[node].rack.front() == rack) act(node);
    }
  }
  void cut_power(char rack) {
    in_rack(rack, [this](size_t node) { seats[node].computer->lose_power(); });
  }

  // Of the acknowledged frames. It reads the disks.
  ptrdiff_t frames_not_in_two_racks(std::optional<size_t> without = {}) {
    std::map<std::string, std::map<std::string, RangeSet>> racks;
    for (size_t node = 0; node < seats.size(); ++node) {
      if (node == without) continue;
      for (const auto& [name, held] : sim::intact_entries_on(*seats[node].drive))
        racks[seats[node].rack][name].add(held);
    }
    ptrdiff_t frames = 0;
    for (size_t number = 0; number < machines_.size(); ++number) {
      frames += std::ranges::count_if(machines_[number]->saved, [&](Position frame) {
        const auto has_it = [&](auto& rack) { return rack.second[camera(number)].contains(Range::of(frame)); };
        return std::ranges::count_if(racks, has_it) < 2;
      });
    }
    return frames;
  }

  void expect_saving_to_keep_up() const {
    for (const Machine* machine : machines_) EXPECT_LT(machine->taken.size() - machine->saved.size(), 10U);
  }

  void expect_no_frame_withheld() const {
    for (const Group& group : live_->groups) {
      for (const Gap& gap : group.gaps) EXPECT_EQ(gap.reason, GapReason::awaiting_keyframe);
    }
    EXPECT_LE(live_->gapped(GapReason::awaiting_keyframe), 25 * kCameras);
    EXPECT_EQ(live_->late_marks(), 0U);
  }

  static std::string camera(size_t number) { return fmt::format("camera-{}", number); }

  std::vector<Machine*> machines_;
  Viewer* live_ = nullptr;
};

TEST_F(RacksTest, NobodyReportsToOneRackAlone) {
  sim::Process& process = world.add_computer("clients").start_process();
  std::deque<ViewFollower> followers;
  while (followers.size() < 30)
    followers.emplace_back(process, std::vector{seats[0].computer->address()}, Hello{.name = "client"}, [] {});
  const auto follow_for = [&](Duration span) {
    for (; span > 0s; span -= 50ms) {
      world.run_for(50ms);
      for (ViewFollower& follower : followers) follower.maintain(process.now());
    }
  };
  for (const char* racks : {"xyzxyzxyz", "xxxxxxyyz"}) {
    declare(racks);
    follow_for(3s);
  }
  in_rack('x', [this](size_t node) { seats[node].node.reset(); });
  world.run_for(200ms);  // in which they see the links close, but call no other node
  EXPECT_EQ(std::ranges::count_if(followers, &ViewFollower::in_touch), std::ssize(followers));
}

TEST_F(RacksTest, DeclaringThemOnAirMovesTheCopiesAndTheSeats) {
  begin_the_show();
  for (size_t node = 0; node < seats.size(); ++node) seats[node].rack = "xyz"[node / 3];
  ASSERT_GT(frames_not_in_two_racks(), 0);
  declare("xxxyyyzzz");
  world.run_for(10s);
  EXPECT_EQ(frames_not_in_two_racks(), 0);
  cut_power('x');
  world.run_for(100s);
  expect_saving_to_keep_up();
  expect_no_frame_withheld();
}

TEST_F(RacksTest, TheLastOneSavesOnTwoDisksAndTheCopiesSpreadWhenAnotherReturns) {
  declare("xyzxyzxyz");
  begin_the_show();
  cut_power('y');
  cut_power('z');
  world.run_for(3s);
  EXPECT_EQ(frames_not_in_two_racks(), 0) << "they may only have been out of reach for a moment";
  world.run_for(10s);
  expect_saving_to_keep_up();
  ASSERT_GT(frames_not_in_two_racks(), 0);
  in_rack('y', [this](size_t node) { start_node(node); });
  ASSERT_TRUE(world.run_until([this] { return seats[1].node->report().ready; }, 30s));
  EXPECT_EQ(frames_not_in_two_racks(), 0);
}

TEST_F(RacksTest, AnAgentThatOnlyOneRackKnowsOfIsNotAcknowledged) {
  declare("xyzxyzxyz");
  world.run_for(3s);
  Machine& machine = add_machine();
  for (const char rack : {'y', 'z'})
    in_rack(rack, [&](size_t node) { machine.computer.cut_off_from(*seats[node].computer); });
  world.run_for(30s);
  ASSERT_GT(machine.frames_handed(), 1000U);
  EXPECT_EQ(machine.saved.size() + machine.saved_off_air, 0U);
  machine.computer.heal();
  world.run_for(40s);
  EXPECT_GT(machine.saved.size() + machine.saved_off_air + 10, machine.frames_handed());
}

TEST_F(RacksTest, WithTwoAFailedNodesCamerasStayInBoth) {
  declare("xxyxyxyxy");
  begin_the_show();
  for (size_t node = 0; node < seats.size(); ++node) {
    seats[node].computer->lose_power();
    world.run_for(3s);
    expect_saving_to_keep_up();
    ASSERT_EQ(frames_not_in_two_racks(), 0);
    start_node(node);
    world.run_for(5s);
  }
  expect_no_frame_withheld();
}

TEST_F(RacksTest, WithTwoTheOneWithFewerSeatsCanFail) {
  declare("xxyxyxyxy");
  begin_the_show();
  cut_power('y');
  world.run_for(4s);
  expect_saving_to_keep_up();
  expect_no_frame_withheld();
}

TEST_F(RacksTest, ADrainedNodeLeavesItsFramesInTwo) {
  declare("xxyxyxyxy");
  begin_the_show();
  const auto cameras_at = [this](size_t node) { return seats[node].node->report().store.cameras; };
  const size_t busiest = std::ranges::max(std::views::iota(size_t{1}, seats.size()), {}, cameras_at);
  seats[busiest].node->drain(Departure::for_good);
  ASSERT_TRUE(world.run_until([this] { return seats[0].node->report().view.members.size() < seats.size(); }, 30s));
  EXPECT_EQ(frames_not_in_two_racks(busiest), 0);
}

TEST_F(RacksTest, ARecorderStartsAndKeepsUpWhileOneIsDown) {
  declare("xyzxyzxyz");
  begin_the_show();
  cut_power('x');
  world.run_for(3s);
  // It must be sure that no machine which only that rack knew of has the second camera.
  const Viewer& recorder = add_viewer({.cameras = {camera(0), "unused"}, .mode = OutputMode::complete});
  world.run_for(30s);
  EXPECT_GT(recorder.frames(), 50U * 20);
}

}  // namespace
}  // namespace framealign::rig
