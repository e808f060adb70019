#include <gtest/gtest.h>

#include "show/encoder.h"
#include "show/promote.h"

// Complete outputs while one member is away and another has lost its disk.
namespace framealign::rig {
namespace {

class ChangedMembers : public testing::Test {
 protected:
  struct Joiner {
    sim::Computer& computer;
    std::unique_ptr<Node> node;
  };

  Joiner& add_node(const std::string& name) {
    Joiner& joiner = joiners.emplace_back(rig.world.add_computer(name));
    start_with_empty_disk(joiner);
    return joiner;
  }

  void start_with_empty_disk(Joiner& joiner) {
    joiner.node.reset();
    sim::Computer& computer = joiner.computer;
    computer.restore_power();
    NodeOptions options{computer.name(), computer.address(), computer.address()};
    for (const Rig::Seat& seat : rig.seats) options.seats.push_back({seat.computer->name(), seat.computer->address()});
    sim::Process& process = computer.start_process();
    joiner.node =
        Node::start(process, process.open(computer.add_drive(uint64_t{2} << 30)), options, [](const auto&) {}).value();
  }

  void take() {
    for (Encoder& encoder : encoders) encoder.begin_take();
    rig.world.run_for(4s);
    for (Encoder& encoder : encoders) encoder.end_take();
    rig.world.run_for(3s);
  }

  void add_cameras(int count) {
    for (int camera = 0; camera < count; ++camera)
      encoders.emplace_back(machine, cameras.emplace_back(std::to_string(camera)));
  }

  std::vector<const Viewer*> replay_each_camera(Duration rewind = 60s) {
    std::vector<const Viewer*> replays;
    replays.reserve(cameras.size());
    for (const std::string& camera : cameras)
      replays.push_back(&rig.add_viewer({.cameras = {camera}, .mode = OutputMode::complete, .rewind = rewind}));
    return replays;
  }

  void expect_every_frame(const std::vector<const Viewer*>& replays) {
    for (size_t camera = 0; camera < cameras.size(); ++camera) {
      const std::vector<Position>& taken = encoders[camera].taken;
      ASSERT_GT(taken.size(), 100);
      EXPECT_EQ(Fates(replays[camera]->groups, taken).released, taken.size()) << camera;
    }
  }

  Rig rig{uint64_t{2} << 30};
  Machine& machine = rig.on_air(rig.add_machine());
  std::deque<Joiner> joiners;
  std::vector<std::string> cameras;
  std::deque<Encoder> encoders;
};

TEST_F(ChangedMembers, AReplayDoesNotWaitLongForRunsThatMayNeverHaveBeen) {
  Joiner& fourth = add_node("d");
  rig.world.run_for(8s);
  rig.seats[2].computer->lose_power();
  rig.world.run_for(6s);
  add_cameras(8);
  take();
  take();
  fourth.computer.lose_power();
  start_with_empty_disk(fourth);
  rig.world.run_for(8s);
  const auto replays = replay_each_camera();
  rig.world.run_for(20s);
  expect_every_frame(replays);
}

TEST_F(ChangedMembers, AReplayAsksTheOldHoldersWhileNewOnesCatchUp) {
  add_cameras(24);
  take();
  // Repair begins with the newest frames.
  for (int filler = 0; filler < 48; ++filler) machine.add_camera(fmt::format("filler {}", filler));
  rig.world.run_for(20s);
  machine.kill_agent();
  for (const char* name : {"d", "e", "f", "g", "h", "i"}) add_node(name).computer.down.mbps = 40;
  rig.world.run_for(7s);
  const auto replays = replay_each_camera();
  rig.world.run_for(10s);
  expect_every_frame(replays);
}

TEST_F(ChangedMembers, ThoseThatWereGoneBeforehandHoldUpARecorderOnlyForItsPatienceAndAClipNotAtAll) {
  for (const char* name : {"d", "e"}) add_node(name);
  rig.world.run_for(8s);
  for (Joiner& joiner : joiners) joiner.computer.lose_power();
  rig.world.run_for(15s);
  add_cameras(12);
  const auto recorders = replay_each_camera(0s);
  rig.world.run_for(2s);
  take();
  rig.world.run_for(kDefaultPatience);
  expect_every_frame(recorders);

  // Tracks of sound that do not exist must not stop a clip.
  const Viewer& clip =
      rig.add_viewer({.cameras = {"camera", "v", "w", "x", "y", "z"}, .mode = OutputMode::complete, .rewind = 5s});
  rig.world.run_for(8s);
  EXPECT_GT(clip.frames(), 300);
}

TEST(OnlyCopy, ARecorderWaitsForItsNodeWhileTheHistoryLasts) {
  Rig rig(uint64_t{4} << 30);
  Machine& machine = rig.on_air(rig.add_machine());
  std::deque<Encoder> encoders;
  std::vector<std::string> cameras{"1", "2", "3", "4", "5", "6"};
  for (const std::string& camera : cameras) encoders.emplace_back(machine, camera).begin_take();
  rig.world.run_for(2s);
  Viewer& recorder = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(3s);
  recorder.computer.cut_off();
  rig.world.run_for(10s);
  rig.seats[1].computer->lose_power();
  rig.seats[2].computer->lose_power();
  rig.seats[2].drive->contents() = {};
  rig.start_node(2);
  rig.world.run_for(5s);
  promote(rig, 0);  // the wiped seat has no vote
  recorder.computer.heal();
  rig.world.run_for(5min + 1min);
  rig.start_node(1);
  rig.world.run_for(30s);
  EXPECT_EQ(recorder.gapped(GapReason::lost), 0);
  EXPECT_GT(recorder.frames(), Encoder::kFramesPerSecond * 6 * 360);
}

}  // namespace
}  // namespace framealign::rig
