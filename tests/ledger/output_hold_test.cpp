#include "playout/complete/output_hold.h"

#include <gmock/gmock.h>

#include "base/core/limits.h"
#include "playout/complete/start_output.h"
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
  record("copy", cursor).output.reset();
  EXPECT_THAT(holders(), testing::ElementsAre("copy", "original"));
  record("copy", cursor).output->close();
  rig.world.run_for(2s);
  EXPECT_THAT(holders(), testing::ElementsAre("original"));
}

TEST_F(KeptForAnOutput, ItsOwnHoldThoughANamesakeStartsFromItsCursorWhileItIsPaused) {
  sim::Process& process = rig.world.add_computer("truck").start_process();
  const OutputOptions options{
      .name = "iso", .nodes = {rig.seats[0].computer->address()}, .cameras = {"camera"}, .mode = OutputMode::complete};
  const std::unique_ptr<Output> original = start_output(process, options, [] {}).value();
  original->set_resumes(Resumes::always);
  rig.world.run_for(5s);
  process.pause();
  rig.world.run_for(20s);
  record("iso", original->cursor());
  EXPECT_EQ(rig.seats[0].node->report().holds.size(), 2);
}

TEST_F(KeptForAnOutput, ItsOwnHoldThoughANamesakeStartsFromItsCursorWhileItIsCutOff) {
  const Viewer& original = record("iso");
  original.computer.cut_off();
  record("iso", original.output->cursor());
  EXPECT_EQ(rig.seats[0].node->report().holds.size(), 2);
}

// A known issue: its successor has only the old cursor, and finds that hold free.
TEST_F(KeptForAnOutput, DISABLED_NoHoldThoughACopyCrashesBeforeItStoresItsCursor) {
  const Viewer& original = record("original");
  const std::vector<std::byte> cursor = original.output->cursor();
  record("copy", cursor).computer.lose_power();
  original.output->close();
  rig.world.run_for(2s);
  original.computer.lose_power();
  record("copy", cursor).output->close();
  rig.world.run_for(2s);
  EXPECT_THAT(holders(), testing::IsEmpty());
}

TEST_F(KeptForAnOutput, OneHoldThoughItResumesOnItsMachineAfterAPowerLossOrAnUnheardCrash) {
  sim::Computer& truck = rig.world.add_computer("truck");
  sim::Process* process = nullptr;
  std::unique_ptr<Output> output;
  const auto resume = [&] {
    OutputOptions options{.name = "iso",
                          .nodes = {rig.seats[0].computer->address()},
                          .cameras = {"camera"},
                          .mode = OutputMode::complete};
    if (output) options.cursor = output->cursor();
    process = &truck.start_process();
    output = start_output(*process, options, [] {}).value();
    output->set_resumes(Resumes::always);
    rig.world.run_for(5s);
    EXPECT_EQ(rig.seats[0].node->report().holds.size(), 1);
    EXPECT_TRUE(rig.seats[0].node->report().holds.at(0).author_is_heard);
  };
  resume();
  truck.lose_power();
  truck.restore_power();
  resume();
  truck.cut_off();
  rig.world.run_for(20s);
  process->kill();
  truck.heal();
  resume();
}

TEST_F(KeptForAnOutput, OneHoldThoughTheNodesThatSawItEndHaveRestarted) {
  Viewer& first = record("iso");
  const std::vector<std::byte> cursor = first.output->cursor();
  first.output.reset();
  rig.world.run_for(2s);
  for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
  rig.world.run_for(10s);
  record("iso", cursor);
  EXPECT_EQ(rig.seats[0].node->report().holds.size(), 1);
}

TEST_F(KeptForAnOutput, AHoldEachThoughNamesakesSpeakInStep) {
  struct Author {
    Author(Host& host, HoldId id, const View& view)
        : keeper(host, id, "iso"),
          upkeep(host, 200ms, [this, &view] { keeper.maintain(view); }),
          words(host, 1s, [this] {
            if (keeper.is_deposed()) keeper.answer_rival();
            keeper.publish({.cameras = {"camera"}, .written_through = written += 1s});
          }) {
      keeper.part_from_others(false);
    }
    HoldKeeper keeper;
    ClusterTime written;
    Ticker upkeep;
    Ticker words;
  };
  const View view = rig.seats[0].node->report().view;
  sim::Computer& truck = rig.world.add_computer("truck");
  size_t all = 0;
  for (HoldId id = 1; id < 20; ++id) {
    std::deque<Author> authors;
    for (size_t count = 0; count < 2 + id % 2; ++count) {
      authors.emplace_back(truck.start_process(), id, view);
      rig.world.run_for(id / 2 * id / 2 * 20us);
    }
    rig.world.run_for(20s);
    std::set<HoldId> ids;
    for (const Author& author : authors) ids.insert(author.keeper.id());
    ASSERT_EQ(ids.size(), authors.size()) << id;
    ASSERT_EQ(rig.seats[0].node->report().holds.size(), all += authors.size()) << id;
  }
}

TEST_F(KeptForAnOutput, OneHoldThoughItsSuccessorHasAnotherName) {
  Viewer& first = record("monday");
  const std::vector<std::byte> cursor = first.output->cursor();
  first.output.reset();
  rig.world.run_for(1s);
  record("tuesday", cursor);
  EXPECT_THAT(holders(), testing::ElementsAre("tuesday"));
}

TEST_F(KeptForAnOutput, TheMostCamerasWithTheLongestNames) {
  OutputOptions options{.name = "wide", .mode = OutputMode::complete};
  for (size_t number = 0; number < kMaxCamerasPerOutput; ++number)
    options.cameras.push_back(fmt::format("{:0128}", number));
  rig.add_viewer(options);
  EXPECT_TRUE(rig.world.run_until([&] { return holders().contains("wide"); }, 5s));
}

TEST_F(KeptForAnOutput, NothingIfItsHoldIsTooLargeAndItSaysSo) {
  OutputHold hold(rig.world.add_computer("truck").start_process(), 1, {.name = "wide"}, false);
  hold.follow({.cameras = {std::string(CatalogRecord::kMostBodyBytes, 'a')}}, false);
  hold.maintain({});
  EXPECT_THAT(hold.problem(), testing::HasSubstr("too large"));
}

}  // namespace
}  // namespace framealign::rig
