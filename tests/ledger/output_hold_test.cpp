#include <gmock/gmock.h>

#include "base/core/limits.h"
#include "show/encoder.h"

// Every state from which a program may resume has a hold of its own on the nodes.
namespace framealign::rig {
namespace {

class KeptForAnOutput : public testing::Test {
 protected:
  uint64_t most_lacked() const {
    uint64_t most = 0;
    for (const Rig::Seat& seat : rig.seats) {
      for (const HoldStanding& hold : seat.node->report().holds) most = std::max(most, hold.lacked_entries);
    }
    return most;
  }
  std::set<std::string> holders() const {
    std::set<std::string> names;
    for (const HoldStanding& hold : rig.seats[0].node->report().holds) names.insert(hold.name);
    return names;
  }
  Viewer& record(const std::string& name, std::vector<std::byte> cursor = {}) {
    Viewer& recorder = rig.add_viewer({.name = name, .mode = OutputMode::complete, .cursor = std::move(cursor)});
    recorder.output->set_resumes(Resumes::always);
    rig.world.run_for(5s);
    return recorder;
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(KeptForAnOutput, ACameraThatIsNamedLikeAPatternAndNoOther) {
  const Viewer& recorder = rig.add_viewer({.cameras = {"c*", "[who]\\next?"}, .mode = OutputMode::complete});
  recorder.output->set_resumes(Resumes::always);
  Encoder star(machine, "c*");
  star.begin_take();
  rig.world.run_for(2s);
  star.end_take();
  rig.world.run_for(40s);
  recorder.computer.lose_power();
  rig.world.run_for(5s);
  EXPECT_EQ(most_lacked(), 0);
  Encoder question(machine, "[who]\\next?");
  question.begin_take();
  rig.world.run_for(5s);
  EXPECT_GT(most_lacked(), 200);
}

TEST_F(KeptForAnOutput, AllThatItHasCaughtUpOnSinceACursorOf15SecondsAgo) {
  for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = uint64_t{1} << 40;
  const Viewer& first = record("iso");
  const std::vector<std::byte> cursor = first.output->cursor();
  first.computer.lose_power();
  rig.world.run_for(3min);
  const Viewer& second = record("iso", cursor);
  rig.world.run_for(10s);
  ASSERT_GT(second.frames(), 180 * Encoder::kFramesPerSecond);
  second.computer.lose_power();
  rig.world.run_for(4min);
  const Viewer& third = record("iso", cursor);
  EXPECT_GT(third.frames(), 0);
  EXPECT_EQ(third.gapped(GapReason::expired), 0);
}

TEST_F(KeptForAnOutput, ACameraThatWasAddedJustBeforeItsGoodbye) {
  const Viewer& recorder = rig.add_viewer({.cameras = {"idle"}, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  recorder.output->set_resumes(Resumes::always);
  ASSERT_TRUE(recorder.output->add_camera("camera"));
  recorder.output->say_goodbye();
  rig.world.run_for(5s);
  EXPECT_GT(most_lacked(), 200);
}

TEST_F(KeptForAnOutput, ItsOwnHoldThoughAnotherStartsFromItsCursorWhileItIsSilent) {
  const Viewer& original = record("original");
  const std::vector<std::byte> cursor = original.output->cursor();
  original.computer.cut_off();
  rig.world.run_for(30s);
  record("copy", cursor).computer.lose_power();
  EXPECT_THAT(holders(), testing::ElementsAre("copy", "original"));
  record("copy", cursor).output->close();
  rig.world.run_for(2s);
  EXPECT_THAT(holders(), testing::ElementsAre("original"));
}

TEST_F(KeptForAnOutput, OneHoldThoughItsSuccessorHasAnotherName) {
  Viewer& first = record("monday");
  const std::vector<std::byte> cursor = first.output->cursor();
  first.output.reset();
  rig.world.run_for(1s);
  record("tuesday", cursor);
  EXPECT_THAT(holders(), testing::ElementsAre("tuesday"));
}

TEST_F(KeptForAnOutput, NothingIfItsHoldIsTooLargeAndItSaysSo) {
  OutputOptions options{.mode = OutputMode::complete};
  for (size_t number = 0; number < kMaxCamerasPerOutput; ++number)
    options.cameras.push_back(fmt::format("{:0128}", number));
  const Viewer& recorder = rig.add_viewer(options);
  EXPECT_TRUE(
      rig.world.run_until([&] { return recorder.output->problem().find("too large") != std::string::npos; }, 5s));
}

}  // namespace
}  // namespace framealign::rig
