#include <gtest/gtest.h>

#include "ledger/reading.h"
#include "playout/tape/tape_loader.h"

// Tapes that are loaded from three nodes, in virtual time.
namespace framealign::rig {
namespace {

class Tapes : public testing::Test {
 protected:
  Tapes() { rig_.world.run_for(20s); }

  std::shared_ptr<Tape> load(ClusterTime from, const std::string& camera = "camera") {
    auto tape = std::make_shared<Tape>(camera);
    TapeLoader loader(*reading_.reader, [] {});
    loader.load({tape}, from, from + 1s);
    const auto is_loaded = [&] {
      loader.follow();
      return loader.is_idle();
    };
    EXPECT_TRUE(rig_.world.run_until(is_loaded, 2s));
    return tape;
  }

  static int frames_on(const Tape& tape) {
    int count = 0;
    for (const Entry* each = tape.frame_after(tape.from()); each != nullptr;
         each = tape.frame_after(each->header.instant))
      ++count;
    return count;
  }

  std::optional<Standing> hole_at(ClusterTime time) {
    const std::shared_ptr<Tape> tape = load(time);
    const Tape::Hole* hole = tape->hole_within(time, time);
    return hole != nullptr && tape->covers(time) ? std::optional(hole->standing) : std::nullopt;
  }

  Rig rig_;
  Machine& machine_ = rig_.on_air(rig_.add_machine());
  Reading reading_{rig_, "desk"};
};

TEST_F(Tapes, ANodeThatLosesPowerDelaysOneSpanAndCostsNoFrame) {
  load(reading_.now() - 10s);
  rig_.seats[1].computer->lose_power();
  const ClusterTime lost_at = reading_.now();
  for (int span = 0; span < 5; ++span) EXPECT_EQ(frames_on(*load(lost_at - 10s + span * 1s)), 50);
  EXPECT_LT(reading_.now() - lost_at, 800ms);
}

TEST_F(Tapes, ItCoversOnlyWhatIsSavedUntilASilentMachinesFramesAreOverdue) {
  machine_.computer.cut_off();
  const ClusterTime cut_at = reading_.now();
  rig_.world.run_for(2s);
  const std::shared_ptr<Tape> tape = load(cut_at - 600ms);
  EXPECT_GT(frames_on(*tape), 15);
  EXPECT_LT(tape->through(), cut_at);
  rig_.world.run_for(8s);
  EXPECT_EQ(hole_at(cut_at + 1s), Standing::pending);
  machine_.computer.heal();
  rig_.world.run_for(8s);
  EXPECT_EQ(frames_on(*load(cut_at + 1s)), 50);
}

TEST_F(Tapes, WhatTheRingsHaveOverwrittenIsExpired) {
  const ClusterTime early = reading_.now() - 5s;
  machine_.frame_bytes = 400'000;
  rig_.world.run_for(1min);
  EXPECT_EQ(hole_at(early), Standing::expired);
}

TEST_F(Tapes, ANameThatLooksLikeAPatternGetsOnlyItsOwnFrames) {
  Encoder bracketed(machine_, "stage[1]?");
  Encoder starred(machine_, "c*");
  bracketed.begin_take();
  starred.begin_take();
  rig_.world.run_for(8s);
  EXPECT_EQ(frames_on(*load(reading_.now() - 3s, "stage[1]?")), 50);
  EXPECT_EQ(frames_on(*load(reading_.now() - 3s, "c*")), 50);
  EXPECT_EQ(reading_.listing().runs.size(), 1);
}

TEST_F(Tapes, WhatOnlyASilentNodeCouldTellOfIsUnavailable) {
  const ClusterTime early = reading_.now() - 5s;
  const auto standing_of_unlisted = [&] {
    const Tape::Hole* hole = nullptr;
    const std::shared_ptr<Tape> tape = load(early, "unlisted");
    return (hole = tape->hole_within(early, early)) != nullptr ? std::optional(hole->standing) : std::nullopt;
  };
  EXPECT_EQ(standing_of_unlisted(), std::nullopt);
  for (const size_t seat : {1, 2}) reading_.computer.cut_off_from(*rig_.seats[seat].computer);
  rig_.world.run_for(4s);
  EXPECT_EQ(standing_of_unlisted(), Standing::unavailable) << "both holders may be silent";

  reading_.computer.heal();
  machine_.frame_bytes = 400'000;
  rig_.world.run_for(1min);
  EXPECT_EQ(standing_of_unlisted(), Standing::expired);
  reading_.computer.cut_off_from(*rig_.seats[1].computer);
  rig_.world.run_for(4s);
  EXPECT_EQ(standing_of_unlisted(), Standing::unavailable) << "its ring may be longer";
}

TEST_F(Tapes, ItHasTheKeyframeOfAGopThatBeganOverAMinuteBefore) {
  machine_.frame_bytes = 1000;
  Encoder encoder(machine_, "long", {.gop = 9000});
  encoder.begin_take();
  rig_.world.run_for(80s);
  EXPECT_NE(load(reading_.now() - 3s, "long")->find({encoder.taken.back().run, 0}), nullptr);
}

TEST_F(Tapes, OfTwoMachinesThatSentOneCameraItShowsOnlyTheLater) {
  Machine& spare = rig_.on_air(rig_.add_machine("other"));
  Encoder first(machine_, "stage");
  Encoder second(spare, "stage");
  first.begin_take();
  rig_.world.run_for(5s);
  machine_.computer.cut_off();
  rig_.world.run_for(5s);
  second.begin_take();
  rig_.world.run_for(8s);
  const ClusterTime both = reading_.now() - 3s;
  machine_.computer.heal();
  rig_.world.run_for(8s);
  const std::shared_ptr<Tape> tape = load(both, "stage");
  ASSERT_EQ(reading_.listing().runs.size(), 2);
  EXPECT_EQ(frames_on(*tape), 50);
  for (ClusterTime time = both; time < both + 1s; time += 3ms)
    ASSERT_EQ(tape->frame_at(time)->header.run, second.taken.back().run);
}

}  // namespace
}  // namespace framealign::rig
