#include <gtest/gtest.h>

#include "base/wire/owed.h"
#include "cluster/links/node_link.h"
#include "node/store/ring/ring_format.h"
#include "show/encoder.h"

namespace framealign::rig {
namespace {

// Asks one node which entries its ring holds.
class Surveyor : public NodeLink {
 public:
  Surveyor(Rig& rig, size_t seat, std::vector<std::string> cameras)
      : NodeLink(rig.world.add_computer(fmt::format("surveyor{}", seat)).start_process(),
                 rig.seats[seat].computer->address(), Hello{.purpose = Purpose::repair, .name = "surveyor"}),
        cameras_(std::move(cameras)) {
    maintain(host().now());
    invariant(rig.world.run_until([this] { return !holdings_.cameras.empty(); }, 5s));
  }

  RangeSet held(size_t camera) const { return set_of(holdings_.cameras.at(camera).saved); }

 private:
  void on_up() override { send(Survey{cameras_}); }
  Result<> handle(Message& message) override {
    return wire::dispatch<Holdings, Receipt>(message, [this]<class T>(const T& body) {
      if constexpr (std::is_same_v<T, Holdings>) holdings_ = body;
      return Result<>();
    });
  }

  std::vector<std::string> cameras_;
  Holdings holdings_;
};

// On seats 0 and 2, for each camera.
void expect_two_copies_of_the_last(uint64_t entries, Rig& rig, const std::vector<std::string>& cameras) {
  const Surveyor one(rig, 0, cameras);
  const Surveyor other(rig, 2, cameras);
  for (size_t camera = 0; camera < cameras.size(); ++camera) {
    RangeSet either = one.held(camera);
    either.add(other.held(camera));
    const Range last = either.ranges().back();
    ASSERT_GE(last.size(), entries);
    const Range wanted{last.run, last.end - entries, last.end};
    EXPECT_TRUE(one.held(camera).contains(wanted) && other.held(camera).contains(wanted)) << cameras[camera];
  }
}

// It waits for a dead machine, and so keeps just ahead of the history's end. `room`: its link, over its cameras' rate.
void expect_nothing_overwritten(double room) {
  Rig rig(uint64_t{1} << 30);
  Machine& healthy = rig.on_air(rig.add_machine("0"));
  Machine& doomed = rig.on_air(rig.add_machine("doomed"));
  std::vector<std::string> cameras{"doomed", "0"};
  for (int camera = 1; camera < 12; ++camera) healthy.add_camera(cameras.emplace_back(std::to_string(camera)));
  rig.world.run_for(3s);
  Viewer& recorder = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  recorder.computer.set_link_mbps(room * 12 * 8);
  rig.world.run_for(3s);
  doomed.computer.lose_power();
  rig.world.run_for(150s);
  const size_t frames_before = recorder.frames();
  recorder.groups.clear();
  rig.seats[1].computer->lose_power();
  rig.world.run_for(40s);

  ASSERT_GT(frames_before, 10'000);
  EXPECT_GT(recorder.frames(), 20'000);
  EXPECT_EQ(recorder.gapped(GapReason::expired), 0);
  EXPECT_GT(rig.world.count_of("frame_repaired"), 0);
}

TEST(TrailingRecorder, RepairOverwritesNothingThatItHasYetToRead) { expect_nothing_overwritten(2); }

// Two nodes' rings turn faster than this link can read them.
TEST(TrailingRecorder, NorOnATightLink) { expect_nothing_overwritten(1.5); }

TEST(TrailingRecorder, AReplayDoesNotHoldRepairUp) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 12; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  rig.world.run_for(150s);
  Viewer& replay = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete, .rewind = 148s});
  replay.computer.set_link_mbps(12 * 8);
  rig.world.run_for(3s);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(25s);
  ASSERT_GT(replay.frames(), 1000);
  for (const size_t seat : {0, 2}) EXPECT_EQ(rig.seats[seat].node->report().store.single_copy_frames, 0);
}

TEST(TrailingRecorder, OneThatIsForgottenUntilTheRingsOverwriteItsFramesDoesNotHoldRepairUp) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 12; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  machine.frame_bytes = 40'000;
  Viewer& forgotten = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  forgotten.computer.cut_off();
  rig.world.run_for(100s);
  ASSERT_GT(rig.world.count_of("ring_overwrote_lacked_frames"), 0);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(1s);
  const ClusterTime stopped = rig.seats[0].node->report().now;
  machine.stop_encoder();
  rig.world.run_for(40s);
  // All that both rings have room for. One may reach a little further back, and those frames fit on no other.
  const Duration history =
      stopped - std::max(rig.seats[0].node->report().store.horizon, rig.seats[2].node->report().store.horizon);
  ASSERT_GT(history, 35s);
  expect_two_copies_of_the_last(history * Encoder::kFramesPerSecond / 1s - 10, rig, cameras);
  for (const size_t seat : {0, 2})
    EXPECT_LT(rig.seats[seat].node->report().store.single_copy_frames, 3 * kSegmentBytes / machine.frame_bytes);
}

TEST(TrailingRecorder, OneThatIsForgottenDoesNotHoldRepairUpWhileNearlyFullRingsHaveTimeLeft) {
  constexpr uint64_t kRingBytes = uint64_t{4} << 30;
  Rig rig(kRingBytes);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 6; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  Viewer& forgotten = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  forgotten.computer.cut_off();
  machine.frame_bytes = 200'000;
  const auto is_nearly_full = [](const Rig::Seat& seat) {
    return seat.node->report().store.used_bytes > kRingBytes / 5 * 4;
  };
  while (!is_nearly_full(rig.seats[0]) && !is_nearly_full(rig.seats[2])) rig.world.run_for(1s);
  machine.frame_bytes = 100;
  rig.world.run_for(kDefaultHistory + 5s);
  const uint64_t reused = rig.world.count_of("ring_segment_reused");
  rig.seats[1].computer->lose_power();
  rig.world.run_for(40s);
  expect_two_copies_of_the_last(100 * Encoder::kFramesPerSecond, rig, cameras);
  EXPECT_EQ(rig.world.count_of("ring_segment_reused"), reused);
}

// In a lull any room seems to last, but the show may go on.
TEST(TrailingRecorder, RepairLeavesOneThatIsAwayAnEighthOfEachRing) {
  constexpr uint64_t kRingBytes = uint64_t{1} << 30;
  Rig rig(kRingBytes);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 6; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  Viewer& away = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  away.computer.cut_off();
  machine.frame_bytes = 200'000;
  const auto used = [&] {
    return std::max(rig.seats[0].node->report().store.used_bytes, rig.seats[2].node->report().store.used_bytes);
  };
  while (used() <= kRingBytes / 4 * 3) rig.world.run_for(100ms);
  machine.stop_encoder();
  rig.world.run_for(15s);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(1min);
  EXPECT_LE(used(), kRingBytes / 8 * 7);
}

// The backlog is larger than the rings, which cannot grow beyond `most_bytes`.
void expect_fates_of_a_long_backlog(uint64_t most_bytes, const std::function<void(const Fates&, size_t)>& check) {
  Rig rig(uint64_t{512} << 20);
  for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = most_bytes;
  rig.on_air(rig.add_machine("healthy")).frame_bytes = 200'000;
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  machine.spool.size_limit = uint64_t{4} << 30;
  const Viewer& recorder = rig.add_viewer({.cameras = {"healthy", "stage"}, .mode = OutputMode::complete});
  rig.world.run_for(3s);
  Encoder stage(machine, "stage", {.frame_bytes = 200'000});
  stage.begin_take();
  rig.world.run_for(30s);
  machine.computer.cut_off();
  rig.world.run_for(1min);
  stage.end_take();
  machine.computer.heal();
  rig.world.run_for(3min);
  ASSERT_EQ(stage.saved, stage.taken.size());
  check(Fates(recorder.groups, stage.taken), stage.taken.size());
}

TEST(TrailingRecorder, GetsABacklogThatIsLargerThanRingsThatCanGrow) {
  expect_fates_of_a_long_backlog(uint64_t{4} << 30,
                                 [](const Fates& fates, size_t all) { EXPECT_EQ(fates.released, all); });
}

// SilenceTwinsOnFullDisks shows why it cannot wait.
TEST(TrailingRecorder, NamesWhatItLacksOfOneThatIsLargerThanFullRings) {
  expect_fates_of_a_long_backlog(uint64_t{512} << 20, [](const Fates& fates, size_t /*all*/) {
    EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
    EXPECT_EQ(fates.reasons, std::set{GapReason::late});
  });
}

// Copies of all that it lacks would overwrite a third of it.
TEST(TrailingRecorder, SuchRepairOverwritesNoMoreThanTheUsualHistoryNeeds) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 6; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  Viewer& forgotten = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  forgotten.computer.cut_off();
  machine.frame_bytes = 80'000;
  rig.world.run_for(150s);
  machine.frame_bytes = 100;
  rig.world.run_for(kDefaultHistory + 5s);
  const uint64_t reused = rig.world.count_of("ring_segment_reused");
  ASSERT_GT(reused, 0);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(40s);
  EXPECT_GT(rig.world.count_of("frame_repaired"), 5000);
  EXPECT_LE(rig.world.count_of("ring_segment_reused"), reused + 4);
}

}  // namespace
}  // namespace framealign::rig
