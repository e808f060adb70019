#include <gmock/gmock.h>

#include "apps/verdicts/finish_inquiry.h"
#include "gateway/timing.h"
#include "playout/complete/start_output.h"
#include "show/gateways.h"

// The holds of complete outputs, on three nodes in virtual time.
namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kLongAbsence = 2 * kDefaultHistory;

class HeldOutput : public testing::Test, protected Rig {
 protected:
  HeldOutput() {
    for (const Seat& seat : seats) seat.drive->size_limit = uint64_t{1} << 40;
    machine_.frame_bytes = 160'000;
  }

  void start_recorder(OutputOptions options = {}, const std::vector<Address>& gateways = {}) {
    options.name = "iso";
    options.nodes = nodes();
    options.cameras = {"camera"};
    options.mode = OutputMode::complete;
    const auto take = [this] { take_groups(); };
    truck_.restore_power();
    process_ = &truck_.start_process();
    output_ = (gateways.empty() ? start_output(*process_, options, take)
                                : start_plain_client(*process_, options, gateways, take))
                  .value();
    world.run_for(5s);
  }
  void take_groups() {
    while (const Group* group = is_taking_ ? output_->next() : nullptr) {
      for (const Frame& frame : group->frames) {
        if (frame.camera->name == "camera") got_.insert(frame.header.position());
      }
      for (const Gap& gap : group->gaps) {
        if (got_.empty()) continue;
        if (gap.reason == GapReason::expired || gap.reason == GapReason::awaiting_keyframe)
          expired_ += gap.last_seq - gap.first_seq + 1;
      }
    }
  }
  std::vector<std::byte> keep_cursor() {
    output_->set_resumes(Resumes::always);
    return output_->cursor();
  }
  void kill_recorder() {
    process_->kill();
    output_.reset();
    world.run_for(2s);
  }
  void end_recorder() {
    output_->say_goodbye();
    EXPECT_TRUE(world.run_until([&] { return !output_->is_saying_goodbye(); }, 1s));
    output_.reset();
    world.run_for(2s);
  }

  // Of those that were saved after its first.
  size_t frames_lacked() const {
    return std::ranges::count_if(machine_.saved, [&](Position frame) {
      return got_.empty() || (frame > *got_.begin() && !got_.contains(frame));
    });
  }
  FinishVerdict finish(FinishTerms terms = {}) {
    machine_.stop_encoder();
    FinishInquiry inquiry(desk_.start_process(), nodes(), std::move(terms));
    world.run_until([&] { return inquiry.verdict().safety >= Safety::incomplete; }, 1min);
    return inquiry.verdict();
  }
  void expect_whole_recording() {
    const FinishVerdict verdict = finish();
    EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
    EXPECT_THAT(verdict.recordings, ElementsAre("iso"));
    EXPECT_EQ(frames_lacked(), 0);
  }
  size_t open_holds() const {
    size_t most = 0;
    for (const Seat& seat : seats) most = std::max(most, seat.node->report().holds.size());
    return most;
  }
  std::vector<Address> nodes() const {
    return {seats[0].computer->address(), seats[1].computer->address(), seats[2].computer->address()};
  }

  Machine& machine_ = on_air(add_machine());
  sim::Computer& truck_ = world.add_computer("truck");
  sim::Computer& desk_ = world.add_computer("desk");
  sim::Process* process_ = nullptr;
  std::unique_ptr<Output> output_;
  std::set<Position> got_;
  size_t expired_ = 0;  // with the rest of their GOP
  bool is_taking_ = true;
};

TEST_F(HeldOutput, OneWithACursorLosesNothingWhileItIsAwayThoughThatCursorIsOld) {
  start_recorder();
  world.run_for(kDefaultHistory + 30s);
  const std::vector<std::byte> cursor = keep_cursor();
  world.run_for(20s);
  kill_recorder();
  world.run_for(kLongAbsence);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso went silent before the end")));
  const Viewer& resumed = add_viewer({.name = "iso", .mode = OutputMode::complete, .cursor = cursor});
  EXPECT_EQ(finish().safety, Safety::safe);
  EXPECT_EQ(resumed.gapped(GapReason::expired), 0);
  EXPECT_GT(resumed.frames(), 50 * (kLongAbsence + 20s) / 1s);
}

TEST_F(HeldOutput, OneThatIsPutDownWithACursorIsHeldForUntilItsSuccessorCloses) {
  start_recorder();
  const std::vector<std::byte> cursor = keep_cursor();
  is_taking_ = false;
  end_recorder();
  world.run_for(kLongAbsence);
  const FinishVerdict verdict = finish();
  EXPECT_EQ(verdict.safety, Safety::safe);
  EXPECT_THAT(verdict.losses, ElementsAre(HasSubstr("iso was stopped on purpose, and lacks")));
  is_taking_ = true;
  start_recorder({.cursor = cursor});
  expect_whole_recording();
  output_->close();
  end_recorder();
  EXPECT_EQ(open_holds(), 0);
}

TEST_F(HeldOutput, OneWithNoCursorLosesNothingWhileItIsCutOff) {
  start_recorder();
  truck_.cut_off();
  world.run_for(kLongAbsence);
  truck_.heal();
  expect_whole_recording();
}

TEST_F(HeldOutput, OneWithNoCursorThatSaysGoodbyeIsNeitherHeldForNorAwaited) {
  start_recorder();
  ASSERT_EQ(open_holds(), 1);
  end_recorder();
  EXPECT_EQ(open_holds(), 0);
  const FinishVerdict verdict = finish();
  EXPECT_EQ(verdict.safety, Safety::safe);
  EXPECT_THAT(verdict.recordings, IsEmpty());
}

TEST_F(HeldOutput, OneWithNoCursorThatDiesIsNotHeldForButFinishNamesIt) {
  start_recorder();
  kill_recorder();
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (size_t seat = 0; seat < seats.size(); ++seat) start_node(seat);
  world.run_for(20s);
  EXPECT_EQ(open_holds(), 0);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso went silent before the end")));
  EXPECT_EQ(finish({.without = {"iso"}}).safety, Safety::safe);
}

TEST_F(HeldOutput, FinishRemembersOneThatLostPowerWithTwoNodesLongAgo) {
  start_recorder();
  for (sim::Computer* computer : {&truck_, seats[1].computer, seats[2].computer}) computer->lose_power();
  world.run_for(10s);
  machine_.stop_encoder();
  world.run_for(11min);
  for (const size_t seat : {1, 2}) start_node(seat);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso went silent before the end")));
}

TEST_F(HeldOutput, NothingIsHeldOfACameraBeforeItIsAddedOrAfterItIsDropped) {
  Machine& late = on_air(add_machine("late"));
  machine_.add_camera("brief");
  start_recorder();
  ASSERT_TRUE(output_->add_camera("brief"));
  world.run_for(10s);
  output_->drop_camera("brief");
  late.kill_agent();
  late.start_agent();
  late.start_encoder();
  world.run_for(20s);
  ASSERT_TRUE(output_->add_camera("late"));
  world.run_for(20s);
  for (const Seat& seat : seats) EXPECT_LT(seat.node->report().holds.at(0).lacked_for, 5s);
  late.stop_encoder();
  EXPECT_EQ(finish().safety, Safety::safe);
}

TEST_F(HeldOutput, WhatFullDisksOverwroteFailsFinishEvenAfterItHasResumed) {
  for (const Seat& seat : seats) seat.drive->size_limit = seat.drive->size();
  start_recorder();
  truck_.cut_off();
  world.run_for(kDefaultHistory);
  truck_.heal();
  world.run_for(30s);
  const std::vector<std::byte> cursor = keep_cursor();
  end_recorder();
  start_recorder({.cursor = cursor});
  const FinishVerdict verdict = finish();
  EXPECT_EQ(verdict.safety, Safety::incomplete);
  EXPECT_THAT(verdict.losses, ElementsAre(HasSubstr("for good: expired")));
}

TEST_F(HeldOutput, FinishFailsForABacklogThatFullDisksMadeItGoOnWithout) {
  for (const Seat& seat : seats) seat.drive->size_limit = seat.drive->size();
  Machine& remote = on_air(add_machine("remote"));
  const Viewer& recorder = add_viewer({.name = "iso", .cameras = {"camera", "remote"}, .mode = OutputMode::complete});
  machine_.frame_bytes = 300'000;
  world.run_for(3s);
  remote.computer.cut_off();
  world.run_for(55s);
  EXPECT_THAT(finish().awaited, testing::Contains(HasSubstr("went silent during the show")));
  remote.stop_encoder();
  remote.computer.heal();
  const FinishVerdict verdict = finish();
  EXPECT_GT(recorder.gapped(GapReason::late), 0);
  EXPECT_EQ(verdict.safety, Safety::incomplete) << testing::PrintToString(verdict.awaited);
  EXPECT_THAT(verdict.losses, testing::Contains(HasSubstr("frames of remote for good")));
}

TEST_F(HeldOutput, FinishAwaitsOneThatWasRewoundAndHasYetToCatchUp) {
  world.run_for(1min);
  is_taking_ = false;
  start_recorder({.rewind = 50s});
  EXPECT_EQ(open_holds(), 0);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso is reading to the end")));
  is_taking_ = true;
  expect_whole_recording();
}

TEST_F(HeldOutput, OneWithEndlessPatienceOutwaitsACutThatIsLongerThanTheHistory) {
  Machine& remote = on_air(add_machine("remote"));
  remote.spool.size_limit = uint64_t{4} << 30;
  const Viewer& recorder =
      add_viewer({.cameras = {"camera", "remote"}, .mode = OutputMode::complete, .patience = Duration::max()});
  world.run_for(30s);
  remote.computer.cut_off();
  world.run_for(kLongAbsence);
  remote.computer.heal();
  world.run_for(3min);
  EXPECT_EQ(recorder.gapped(GapReason::late) + recorder.gapped(GapReason::expired), 0);
  // So long a cut leaves its last frames with no true time.
  EXPECT_GT(recorder.frames() + recorder.gapped(GapReason::unsynced), 2 * 50 * (kLongAbsence + 3min) / 1s);
}

TEST_F(HeldOutput, AGatewaysClientIsHeldForWhileItIsAwayAndGoesOnAtAnother) {
  const GatewaySite first(*this, "first");
  const GatewaySite second(*this, "second");
  start_recorder({}, {first.address()});
  const std::vector<std::byte> cursor = output_->cursor();
  kill_recorder();
  first.process.kill();
  world.run_for(kLongAbsence);
  start_recorder({.cursor = cursor}, {second.address()});
  expect_whole_recording();
  EXPECT_EQ(open_holds(), 1);
}

TEST_F(HeldOutput, TwoFromCopiesOfOneCursorAreEachAwaited) {
  const GatewaySite site(*this, "gateway");
  for (const std::vector<Address>& gateways : {std::vector{site.address()}, std::vector<Address>{}}) {
    start_recorder({}, gateways);
    const std::vector<std::byte> cursor = keep_cursor();
    const OutputOptions options{.name = "copy", .mode = OutputMode::complete, .cursor = cursor};
    const Viewer& copy = gateways.empty() ? add_viewer(options) : add_plain_viewer(*this, options, gateways);
    world.run_for(gateways.empty() ? 2s : 10s);
    EXPECT_EQ(open_holds(), 2);
    if (gateways.empty()) {
      truck_.cut_off();
      world.run_for(10s);
      EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso")));
      truck_.heal();
      world.run_for(10s);
      EXPECT_EQ(finish().safety, Safety::safe);
    }
    copy.output->close();
    output_->close();
    end_recorder();
    EXPECT_EQ(open_holds(), 0);
  }
}

// A recorder falls silent, and another goes on from its cursor for longer than the history.
class SucceededOutput : public HeldOutput {
 public:
  explicit SucceededOutput(bool first_is_dead, bool is_virtual = false) {
    if (is_virtual) truck_.make_virtual("image");
    start_recorder();
    const std::vector<std::byte> cursor = keep_cursor();
    world.run_for(1s);
    truck_.cut_off();
    if (first_is_dead) {
      truck_.lose_power();
      output_.reset();
    }
    OutputOptions options{.name = "iso", .mode = OutputMode::complete, .cursor = cursor};
    if (is_virtual) {
      resume_on_its_image(first_is_dead, std::move(options));
    } else {
      successor_ = &add_viewer(options);
    }
    world.run_for(kLongAbsence);
  }

  std::vector<std::byte> holds_at_the_nodes() const {
    std::vector<std::byte> seen;
    for (const Seat& seat : seats) {
      for (const HoldStanding& hold : seat.node->report().holds) wire::append(seen, hold);
    }
    return seen;
  }
  // How far each has got depends on its machine's random numbers.
  std::vector<std::tuple<HoldId, HoldState, bool>> authors_at_the_nodes() const {
    std::vector<std::tuple<HoldId, HoldState, bool>> seen;
    for (const Seat& seat : seats) {
      for (const HoldStanding& hold : seat.node->report().holds)
        seen.emplace_back(hold.id, hold.state, hold.author_is_heard);
    }
    return seen;
  }
  size_t successors_frames() const { return successor_->frames(); }

  void expect_the_first_to_be_awaited_and_to_lose_nothing() {
    EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso went silent before the end")));
    truck_.heal();
    world.run_for(1min);
    EXPECT_EQ(open_holds(), 2);
    EXPECT_EQ(finish().safety, Safety::safe);
    EXPECT_EQ(frames_lacked(), 0);
  }
  void expect_the_first_to_be_given_up_alone() {
    EXPECT_EQ(finish({.without = {"iso"}}).safety, Safety::safe);
    EXPECT_EQ(open_holds(), 1);
  }

 private:
  void TestBody() override {}

  void resume_on_its_image(bool is_a_reboot, OutputOptions options) {
    sim::Computer& clone = world.add_computer("clone");
    clone.make_virtual("image");
    world.run_for(5s);
    if (is_a_reboot) {
      truck_.restore_power();
      truck_.heal();
    }
    options.nodes = nodes();
    const auto take = [this] {
      while (on_the_image_->next() != nullptr) continue;
    };
    on_the_image_ = start_output((is_a_reboot ? truck_ : clone).start_process(), options, take).value();
  }

  const Viewer* successor_ = nullptr;
  std::unique_ptr<Output> on_the_image_;
};

TEST(Twins, ARecorderThatIsCutOffWhileItsCursorIsResumedLooksDead) {
  SucceededOutput dead(true);
  SucceededOutput cut_off(false);
  EXPECT_THAT(dead.holds_at_the_nodes(), testing::Not(IsEmpty()));
  EXPECT_EQ(dead.holds_at_the_nodes(), cut_off.holds_at_the_nodes());
  EXPECT_EQ(dead.successors_frames(), cut_off.successors_frames());
  cut_off.expect_the_first_to_be_awaited_and_to_lose_nothing();
  dead.expect_the_first_to_be_given_up_alone();
}

TEST(Twins, ACloneOfAVirtualMachineThatIsCutOffLooksLikeItsReboot) {
  SucceededOutput rebooted(true, true);
  SucceededOutput cloned(false, true);
  EXPECT_THAT(rebooted.authors_at_the_nodes(), testing::Not(IsEmpty()));
  EXPECT_EQ(rebooted.authors_at_the_nodes(), cloned.authors_at_the_nodes());
  cloned.expect_the_first_to_be_awaited_and_to_lose_nothing();
  rebooted.expect_the_first_to_be_given_up_alone();
}

// To the nodes, a machine that has taken its address resets its links in just this way.
TEST_F(HeldOutput, AHangUpAfterASilenceDoesNotPassItsHoldOn) {
  start_recorder();
  const std::vector<std::byte> cursor = keep_cursor();
  world.run_for(1s);
  process_->pause();
  world.run_for(4s);
  kill_recorder();
  world.run_for(10s);
  add_viewer({.name = "iso", .mode = OutputMode::complete, .cursor = cursor});
  world.run_for(5s);
  EXPECT_EQ(open_holds(), 2);
}

TEST_F(HeldOutput, AGatewaysPausedClientKeepsItsHoldThoughANamesakeStartsFromItsCursor) {
  const GatewaySite site(*this, "gateway");
  start_recorder({}, {site.address()});
  process_->pause();
  world.run_for(5s);
  add_plain_viewer(*this, {.name = "iso", .mode = OutputMode::complete, .cursor = output_->cursor()}, {site.address()});
  world.run_for(10s);
  EXPECT_EQ(open_holds(), 2);
  process_->resume();
  world.run_for(10s);
  EXPECT_EQ(open_holds(), 2);
}

TEST_F(HeldOutput, AGatewaysClientThatRestartsAtOnceHasOneHold) {
  const GatewaySite site(*this, "gateway");
  start_recorder({}, {site.address()});
  for (const bool nodes_hear_of_it : {true, false}) {
    const std::vector<std::byte> cursor = output_->cursor();
    if (!nodes_hear_of_it) site.computer.cut_off({[this](const sim::Computer& other) { return &other != &truck_; }});
    process_->kill();
    start_recorder({.cursor = cursor}, {site.address()});
    site.computer.heal();
    world.run_for(10s);
    EXPECT_EQ(open_holds(), 1);
  }
}

TEST_F(HeldOutput, ACursorKeepsItsHoldThroughALiveOutputUntilThatCloses) {
  start_recorder();
  const std::vector<std::byte> cursor = keep_cursor();
  kill_recorder();
  const Viewer& live = add_viewer({.name = "iso", .cursor = cursor});
  world.run_for(3s);
  start_recorder({.cursor = live.output->cursor()});
  EXPECT_EQ(open_holds(), 1);
  live.output->close();
  world.run_for(3s);
  EXPECT_EQ(open_holds(), 1) << "that hold is in use";
  const std::vector<std::byte> later = output_->cursor();
  kill_recorder();
  const Viewer& last = add_viewer({.name = "iso", .cursor = later});
  world.run_for(3s);
  last.output->close();
  world.run_for(3s);
  EXPECT_EQ(open_holds(), 0);
}

TEST_F(HeldOutput, TheSessionThatAGatewaysClientLeftBehindLeavesNoHold) {
  for (const Duration cut : {0s, 2s, 6s}) {
    const GatewaySite first(*this, fmt::format("first{}", cut / 1s));
    const GatewaySite second(*this, fmt::format("second{}", cut / 1s));
    const Viewer& moved =
        add_plain_viewer(*this, {.name = "iso", .mode = OutputMode::complete}, {first.address(), second.address()});
    world.run_for(5s);
    first.computer.cut_off();
    world.run_for(kGatewaySilenceLimit + cut);
    first.computer.heal();
    world.run_for(30s);
    EXPECT_EQ(open_holds(), 1);
    moved.output->close();
    world.run_for(2s);
    EXPECT_EQ(open_holds(), 0);
  }
}

TEST_F(HeldOutput, AGatewaysClientEndsItsHoldByItsGoodbyeEvenAtRest) {
  const GatewaySite site(*this, "gateway");
  for (const bool rests : {false, true}) {
    start_recorder({}, {site.address()});
    is_taking_ = !rests;
    world.run_for(10s);
    ASSERT_EQ(world.count_of("plain_client_stalled") > 0, rests);
    ASSERT_EQ(open_holds(), 1);
    end_recorder();
    EXPECT_EQ(open_holds(), 0);
  }
  EXPECT_EQ(finish().safety, Safety::safe);
}

}  // namespace
}  // namespace framealign::rig
