#pragma once

#include <gtest/gtest.h>

#include "agent/uplink/spool_format.h"
#include "show/rig.h"

namespace framealign::rig {

inline constexpr uint64_t kRoom = uint64_t{4} << 30;
inline constexpr uint64_t kFramesPerSecond = 50;
inline constexpr uint64_t kLastSecond = kFramesPerSecond * 11 / 10;

class SpoolTest : public testing::Test {
 protected:
  SpoolTest() {
    rig.world.on_log = [this](const sim::Process& /*process*/, Severity severity, std::string_view text) {
      if (severity == Severity::warning) warnings.emplace_back(text);
    };
  }
  ~SpoolTest() override { rig.world.on_log = nullptr; }

  Machine& start(BacklogLimit limit = {}, uint64_t room = kRoom) {
    Machine& machine = rig.add_machine("camera", limit);
    machine.spool.size_limit = room;
    rig.on_air(machine);
    recorder = &rig.add_viewer({.mode = OutputMode::complete});
    rig.world.run_for(2s);
    return machine;
  }

  // Nodes that have just started take most of a second to grant a name, and frames that wait so long are spooled.
  Machine& start_with_an_unused_spool() {
    rig.world.run_for(2s);
    return start();
  }

  void cut_off(Machine& machine, Duration length) {
    first_waiting = machine.taken.rbegin()->first;
    machine.computer.cut_off();
    rig.world.run_for(length);
  }

  void come_back(Machine& machine) {
    machine.computer.restore_power();
    machine.computer.heal();
    machine.start_agent();
    rig.world.run_for(20s);
  }

  void restart_nodes(const RingOwner& owner) {
    for (size_t node = 0; node < rig.seats.size(); ++node) {
      rig.seats[node].computer->lose_power();
      rig.seats[node].ring_owner = owner;
      rig.start_node(node);
    }
  }

  // Of those taken since the cut began.
  uint64_t frames_not_recorded(const Machine& machine) const {
    return std::count_if(machine.taken.find(first_waiting), machine.taken.end(),
                         [&](const auto& frame) { return !recorder->got(frame.first, frame.second); });
  }

  static void overwrite(Machine& machine, uint64_t offset, std::vector<std::byte> bytes) {
    const uint64_t end = offset + bytes.size();
    const std::vector pieces{Bytes::adopt(std::move(bytes))};
    machine.spool.contents().apply(std::make_shared<const sim::Platter::Writing>(offset, pieces), offset, end);
  }

  static std::string first_block(Machine& machine) {
    return std::string(text_of(machine.spool.contents().read({0, Disk::kBlockBytes}).view()));
  }

  std::vector<std::string> warnings;
  Rig rig;
  const Viewer* recorder = nullptr;
  Position first_waiting;
};

// The machine is cut off, and its agent is then restarted, so it has neither the camera's name nor the time.
class NamelessAgent : public SpoolTest {
 protected:
  Machine& start_cut_off(BacklogLimit limit = {}) {
    Machine& machine = start(limit);
    keeper = &rig.add_viewer({.mode = OutputMode::complete, .keep_unaligned = true});
    rig.world.run_for(2s);
    cut_off(machine, 3s);
    restart(machine);
    rig.world.run_for(500ms);  // until a keyframe
    first = machine.frames_handed();
    rig.world.run_for(20s);
    end = machine.frames_handed();
    return machine;
  }

  static void restart(Machine& machine) {
    machine.kill_agent();
    machine.start_agent();
    machine.start_encoder();
  }

  // How many of its frames the recorder was given how often.
  std::map<int, uint64_t> times_given(const Machine& machine, uint64_t until) const {
    std::map<uint64_t, int> given;
    for (const Group& group : keeper->groups) {
      for (const auto* frames : {&group.frames, &group.unaligned}) {
        for (const Frame& frame : *frames) ++given[hash_of(frame.payload.view())];
      }
    }
    std::map<int, uint64_t> counts;
    for (uint64_t frame = first; frame < until; ++frame) ++counts[given[machine.hash_of_frame(frame)]];
    return counts;
  }

  void expect_each_once(const Machine& machine, uint64_t until) const {
    EXPECT_EQ(times_given(machine, until), (std::map<int, uint64_t>{{1, until - first}}));
    EXPECT_TRUE(machine.agent->spool_is_empty());
  }

  const Viewer* keeper = nullptr;
  uint64_t first = 0;
  uint64_t end = 0;
};

}  // namespace framealign::rig
