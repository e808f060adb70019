#include "verdicts/held_show.h"

// What `finish` makes of a machine that it does not hear, after an earlier one has said safe.
namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LaterDay : public HeldShow {
 protected:
  LaterDay() {
    start_cameras(1);
    machine_->spool.size_limit = uint64_t{1} << 30;
    world.run_for(2s);
    stop_cameras();
    show_ = {.machines = {machine_->agent_name}, .cameras = {"cam0"}};
  }
  void stop_agent() {
    bool has_stopped = false;
    machine_->agent->finish([&] { has_stopped = true; });
    ASSERT_TRUE(world.run_until([&] { return has_stopped; }, 20s));
    world.run_for(1s);
    machine_->kill_agent();
  }
  void boot_cut_off() {
    machine_->computer.cut_off();
    machine_->start_agent();
    machine_->start_encoder();
    world.run_for(10s);
  }

  FinishTerms show_;
};

TEST_F(LaterDay, FinishAwaitsAShowsOnlyMachineThatBootsCutOff) {
  stop_agent();
  ASSERT_EQ(finish(show_).safety, Safety::safe);
  world.run_for(1min);
  EXPECT_EQ(finish(show_).safety, Safety::safe) << "it may be repeated";
  world.run_for(10min);
  boot_cut_off();
  EXPECT_THAT(finish(show_).awaited, ElementsAre(HasSubstr("the show file expects " + machine_->agent_name)));
}

TEST_F(LaterDay, SoItDoesIfThatWasStoppedOnlyOnceItWasSafe) {
  ASSERT_EQ(finish(show_).safety, Safety::safe);
  world.run_for(20s);
  stop_agent();
  world.run_for(6min);
  boot_cut_off();
  EXPECT_NE(finish(show_).safety, Safety::safe);
}

class LaterDayTwins : public LaterDay, public testing::WithParamInterface<bool> {};

// The nodes hear the same from a machine that stays off, so the verdict says what it has not seen.
TEST_P(LaterDayTwins, BeforeAnyFinishAMachineThatBootsCutOffLooksStoppedAndIsNamed) {
  stop_agent();
  const auto catalog = [this] {
    return std::string(text_of(seats[0].drive->contents().side_files[SideFile::catalog].view()));
  };
  world.run_for(5s);
  const std::string before = catalog();
  GetParam() ? boot_cut_off() : world.run_for(10s);
  EXPECT_TRUE(catalog() == before);
  const FinishVerdict verdict = finish(show_);
  EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
  EXPECT_THAT(verdict.unheard_machines, ElementsAre(machine_->agent_name));
}

INSTANTIATE_TEST_SUITE_P(HasBooted, LaterDayTwins, testing::Bool());

TEST_F(LaterDay, ARetiredMachineThatWasGivenUpMayHaveBeenTurnedOnAgain) {
  stop_agent();
  Machine& other = on_air(add_machine("cam1"));
  other.stop_encoder();
  show_ = {.machines = {machine_->agent_name, other.agent_name}, .absent = {machine_->agent_name}};
  EXPECT_NE(finish(show_, 10s).safety, Safety::safe);
  show_.without = show_.absent;
  ASSERT_EQ(finish(show_).safety, Safety::safe);
  show_.without.clear();
  boot_cut_off();
  EXPECT_THAT(finish(show_, 10s).awaited, ElementsAre(HasSubstr("the show file expects " + machine_->agent_name)));
}

TEST_F(LaterDay, AFreshCopyOfItsFolderDoesNotAnswerForAMachineThatIsCutOff) {
  machine_->start_encoder();
  world.run_for(5s);
  machine_->computer.cut_off();
  world.run_for(5s);
  Machine& copy = add_machine("another");
  copy.kill_agent();
  copy.spool.size_limit = machine_->spool.size_limit;
  copy.spool.contents() = machine_->spool.contents();
  copy.note_file.contents() = machine_->note_file.contents();
  copy.start_agent();
  copy.stop_encoder();
  world.run_for(15s);
  EXPECT_NE(finish().safety, Safety::safe);
  EXPECT_EQ(finish({.without = {machine_->agent_name}}).safety, Safety::safe);
}

}  // namespace
}  // namespace framealign::rig
