#include <gmock/gmock.h>

#include "ledger/recording.h"

// A new era begins 10 s ahead, so a time that is read by the wrong era's line is that far from the truth.
namespace framealign::rig {
namespace {

class DatesAcrossJumps : public testing::TestWithParam<int> {
 protected:
  DatesAcrossJumps() { machine.spool.size_limit = uint64_t{1} << 30; }

  static Calendar calendar_of(const Reading& reading) { return {reading.reader->view(), &reading.listing().eras}; }
  static WallTime time_of_day_at(const Reading& reading) { return calendar_of(reading).time_of_day(reading.now(), 0); }
  void stop_nodes() {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  }
  void start_nodes() {
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
  }
  void crash_agent() {
    stage.hang();
    machine.kill_agent();
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.frame_bytes = 200}};
  Duration step = GetParam() * 500ms;
};

TEST_P(DatesAcrossJumps, ARecordingDatesTheEndOfAnAgentThatMissedOne) {
  Recording recording(rig, "stage");
  stage.begin_take();
  recording.run_for(5s);
  const WallTime crashed = time_of_day_at(recording.reading) + 2s + step;
  machine.computer.cut_off();
  stop_nodes();
  start_nodes();
  rig.world.run_for(2s + step);
  crash_agent();
  machine.computer.heal();
  machine.start_agent();
  recording.run_for(15s);
  const std::vector<Lack>& lacks = recording.folder.records().at("stage").lacks;
  ASSERT_THAT(lacks, testing::SizeIs(1));
  EXPECT_LT(abs(calendar_of(recording.reading).time_of_day(lacks[0].time, lacks[0].era) - crashed), 1500ms);
}

TEST_P(DatesAcrossJumps, AReplayDatesAnEraThatNoNodeAndNoRunningAgentKnew) {
  const Reading reading(rig, "desk");
  rig.world.run_for(5s);
  stop_nodes();
  std::vector<std::remove_cvref_t<decltype(rig.seats[0].drive->contents())>> backups;
  backups.reserve(rig.seats.size());
  for (const Rig::Seat& seat : rig.seats) backups.push_back(seat.drive->contents());
  start_nodes();
  rig.world.run_for(8s);
  stop_nodes();
  start_nodes();
  rig.world.run_for(8s);
  const WallTime began = time_of_day_at(reading);
  stage.begin_take();
  rig.world.run_for(2s);
  stop_nodes();
  rig.world.run_for(4s);
  crash_agent();
  rig.world.run_for(3 * step);
  for (size_t seat = 0; seat < backups.size(); ++seat) rig.seats[seat].drive->contents() = backups[seat];
  start_nodes();
  rig.world.run_for(5s);
  machine.start_agent();
  rig.world.run_for(10s);

  const Viewer& replay =
      rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 1h, .keep_unaligned = true});
  rig.world.run_for(10s);
  std::vector<Duration> errors;
  for (const Group& group : replay.groups) {
    for (const std::vector<Frame>* frames : {&group.frames, &group.unaligned}) {
      for (const Frame& frame : *frames) {
        const WallTime dated = replay.output->calendar().time_of_day(frame.header.capture, frame.header.era);
        errors.push_back(abs(dated - began - Encoder::place_in_take(frame)));
      }
    }
  }
  ASSERT_GT(errors.size(), 100);
  EXPECT_LT(to_ms(std::ranges::max(errors)), 300);
}

INSTANTIATE_TEST_SUITE_P(Steps, DatesAcrossJumps, testing::Values(0, 20, 45));

}  // namespace
}  // namespace framealign::rig
