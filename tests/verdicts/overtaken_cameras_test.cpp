#include "playout/copier/overtaken_cameras.h"

#include <gmock/gmock.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

TEST(OvertakenCameras, AMachineThatMissedARestartIsReplayedAtItsTrueMoments) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("cam"));
  rig.world.run_for(3s);
  const size_t cut = machine.computer.cut_off();
  for (Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  for (size_t node = 0; node < rig.seats.size(); ++node) {
    rig.seats[node].computer->restore_power();
    rig.start_node(node);
  }
  rig.world.run_for(8s);
  const ClusterTime start = rig.seats[0].node->report().now;
  const auto captured_then = static_cast<double>(machine.frames_handed() + 5);
  rig.world.run_for(15s);
  machine.computer.heal(cut);
  rig.world.run_for(10s);

  Host& host = rig.world.add_computer("truck").start_process();
  const auto reader =
      LedgerReader::open(host, {.name = "replay", .nodes = {rig.seats[0].computer->address()}}, [] {}).value();
  reader->list({{"cam"}, start});
  ASSERT_TRUE(rig.world.run_until([&] { return reader->listing().ready && reader->now(); }, 5s));
  const auto starts = OvertakenCameras::find(reader->listing(), reader->view(), start, start + 4s);
  OvertakenCameras cameras(host, *reader, start, {{{"cam", starts.at("cam"), start + 4s}}, {}, 5s, true});
  Group group{.instant = start + 4s};
  for (int tries = 0; tries < 100 && !cameras.has_reached(group.instant); ++tries) rig.world.run_for(100ms);
  cameras.supply(group);

  ASSERT_THAT(group.to_decode.size(), testing::AllOf(testing::Ge(200), testing::Le(226)));
  EXPECT_TRUE(group.to_decode.front().header.key);
  std::map<uint64_t, uint64_t> numbers;
  for (uint64_t frame = 0; frame < machine.frames_handed(); ++frame) numbers[machine.hash_of_frame(frame)] = frame;
  for (const Frame& frame : group.to_decode)
    ASSERT_NEAR(static_cast<double>(numbers.at(frame.header.hash)),
                captured_then + 50 * to_seconds(frame.header.instant - start), 3);
}

}  // namespace
}  // namespace framealign::rig
