// Nodes that are short of CPU have agents put off saving, but only as far as that can lose no frame.
#include "base/core/forwarding_host.h"
#include "show/spool_fixtures.h"

namespace framealign::rig {
namespace {

constexpr size_t kFramesPerSecond = 50;

struct StrainedHost final : ForwardingHost {
  using ForwardingHost::ForwardingHost;
  Strain strain() const override {
    return is_short ? Strain{.backlog = 100ms} : Strain{.idle = now().time_since_epoch()};
  }

  bool is_short = false;
};

struct StrainedHosts {
  std::deque<StrainedHost> hosts;  // they outlast the nodes
};

class PutOffSaving : public testing::Test, protected StrainedHosts, protected Rig {
 protected:
  PutOffSaving() {
    for (size_t index = 0; index < seats.size(); ++index) {
      seats[index].disguise = [this](Host& process) -> Host& { return hosts.emplace_back(process); };
      seats[index].computer->lose_power();
      start_node(index);
    }
  }

  Machine& start_show(uint64_t spool_bytes, BacklogLimit backlog = {}) {
    Machine& machine = add_machine("camera", backlog);
    machine.frame_bytes = 2000;
    machine.spool.size_limit = spool_bytes;
    on_air(machine);
    world.run_for(2s);
    return machine;
  }

  void set_short(bool is_short) {
    for (StrainedHost& host : hosts) host.is_short = is_short;
  }

  static size_t unsaved(const Machine& machine) { return machine.taken.size() - machine.saved.size(); }

  // The most frames that were unsaved at once.
  size_t run_for(const Machine& machine, Duration span) {
    size_t most = 0;
    for (; span > 0ns; span -= 200ms) {
      world.run_for(200ms);
      most = std::max(most, unsaved(machine));
    }
    return most;
  }

  void expect_a_replay_of(const std::map<Position, uint64_t>& frames) {
    const Viewer& replay = add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete, .rewind = 1h});
    world.run_for(10s);
    EXPECT_EQ(std::ranges::count_if(frames, [&](const auto& each) { return !replay.got(each.first, each.second); }), 0);
  }
};

TEST_F(PutOffSaving, FramesWaitInTheSpoolAndAreSavedAfterwards) {
  Machine& machine = start_show(kRoom);
  set_short(true);
  EXPECT_GT(run_for(machine, 10s), 9 * kFramesPerSecond);
  set_short(false);
  world.run_for(4s);
  EXPECT_LT(unsaved(machine), kFramesPerSecond / 5);
  expect_a_replay_of(std::map(machine.taken));
}

TEST_F(PutOffSaving, TheyOutlastTheirAgent) {
  Machine& machine = start_show(kRoom);
  set_short(true);
  world.run_for(5s);
  const std::map<Position, uint64_t> frames = machine.taken;
  world.run_for(1s);
  ASSERT_GT(unsaved(machine), 5 * kFramesPerSecond);
  machine.kill_agent();
  machine.start_agent();
  set_short(false);
  world.run_for(10s);
  expect_a_replay_of(frames);
}

TEST_F(PutOffSaving, AnAgentWithNoSpoolGoesOnSaving) {
  const Machine& machine = start_show(0);
  set_short(true);
  EXPECT_LT(run_for(machine, 5s), kFramesPerSecond / 5);
}

TEST_F(PutOffSaving, AnAgentKeepsRoomForACut) {
  const Machine& machine = start_show(kRoom, {.with_spool = 8'200'000});  // 75 s of its camera, and 5 more
  set_short(true);
  const size_t most = run_for(machine, 15s);
  EXPECT_GT(most, 2 * kFramesPerSecond);
  EXPECT_LT(most, 7 * kFramesPerSecond);
}

TEST_F(PutOffSaving, AShortageThatNeverEndsDelaysNoFrameBeyondTheHistory) {
  const Machine& machine = start_show(kRoom);
  set_short(true);
  EXPECT_LT(run_for(machine, 25s), 22 * kFramesPerSecond);
  EXPECT_GT(unsaved(machine), 15 * kFramesPerSecond) << "it makes up for them slowly";
  run_for(machine, 60s);
  EXPECT_LT(run_for(machine, 5s), kFramesPerSecond / 5);
}

TEST_F(PutOffSaving, OtherNodesSaveWhatOneHasNoTimeFor) {
  const Machine& machine = start_show(kRoom);
  size_t most = 0;
  for (StrainedHost& host : hosts) {
    host.is_short = true;
    most = std::max(most, run_for(machine, 6s));
    host.is_short = false;
    world.run_for(5s);
  }
  EXPECT_GT(most, kFramesPerSecond);
  EXPECT_LT(most, 2 * kFramesPerSecond);
}

}  // namespace
}  // namespace framealign::rig
