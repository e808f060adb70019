#include "apps/show/show_holds.h"

#include "verdicts/held_show.h"

// How a gateway begins and ends what its recordings are owed.
namespace framealign::rig {
namespace {

using show::hold_id_of;
using show::RecorderState;
using show::Task;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class Debtors : public HeldShow {
 protected:
  struct Gateway {
    Gateway(Host& host, std::vector<Address> nodes, std::string machine)
        : name(std::move(machine)),
          follower(host, std::move(nodes), Hello{.name = name}, [] {}),
          holds(host, name),
          upkeep(host, 50ms, [this, &host] {
            follower.maintain(host.now());
            if (follower.in_touch()) holds.maintain(follower.view());
          }) {}
    void follow(const std::vector<Task>& show) {
      std::vector<Task> own = show;
      std::erase_if(own, [this](const Task& task) { return task.machine != name; });
      holds.follow(own, show);
    }
    std::string name;
    ViewFollower follower;
    show::ShowHolds holds;
    Ticker upkeep;
  };

  static Task recording(const std::string& folder, const std::string& cameras = "cam*",
                        const std::string& machine = "truck") {
    return {.name = "iso",
            .machine = machine,
            .runner = Runner::gateway,
            .command = "record",
            .words = {"--", cameras},
            .place = folder};
  }
  Gateway& start_gateway(const std::string& machine = "truck") {
    return *(gateways_[machine] = std::make_unique<Gateway>(desk_.start_process(), nodes(), machine));
  }
  Gateway& restart_gateway(const Task& former, const std::vector<Task>& show, bool was_failing = false) {
    Gateway& gateway = start_gateway();
    gateway.holds.succeed(former, was_failing);
    gateway.follow(show);
    gateway.holds.note(hold_id_of(former), RecorderState::stopped);
    world.run_for(8s);
    return gateway;
  }
  ClusterTime now() const { return seats[0].node->report().now; }
  Hold word_of(HoldId id) {
    HoldReader reader(desk_.start_process(), "asker");
    reader.read({id});
    EXPECT_TRUE(
        world.run_until([&] { return reader.maintain(seats[0].node->report().view), reader.has_read_all(); }, 3s));
    return reader.answer_for(id).hold;
  }
  Hold word_of(const Task& task) { return word_of(hold_id_of(task)); }
  // As `record` begins in an empty folder.
  void record_afresh(const Task& task) {
    std::vector<Term> terms;
    take_on(terms, debts_left_by(word_of(task), cameras_of(task)), seats[0].node->report().view);
    truck_.restore_power();
    folder_ = {};
    recorder_.emplace(truck_.start_process(), nodes(), folder_, terms, hold_id_of(task));
  }
  // With the nodes' last word of it, which has no `written_through`.
  void kill_recorder_of_an_earlier_release(const Task& task) {
    Hold old = recorder_->copier.hold();
    old.written_through = {};
    kill_recorder();
    say(hold_id_of(task), old);
  }
  void say(HoldId id, const Hold& word) {
    HoldKeeper author(desk_.start_process(), id, "iso");
    author.publish(word);
    ASSERT_TRUE(world.run_until([&] { return author.maintain(seats[0].node->report().view), author.is_stored(); }, 3s));
  }
  uint64_t first_of(const std::string& camera) const {
    return folder_.files().at(camera).front().handed.entry.header.index;
  }
  uint64_t last_of(const std::string& camera) const {
    return folder_.files().at(camera).back().handed.entry.header.index;
  }
  static auto is_of(const Task& task) { return Field(&HoldStanding::id, hold_id_of(task)); }

  std::map<std::string, std::unique_ptr<Gateway>> gateways_;
  const Task monday_ = recording("monday");
  const Task tuesday_ = recording("tuesday");
};

TEST_F(Debtors, ARecordingThatNeverBeganIsKeptFromWhenItsGatewayAskedAndMayBeMendedByANewFolder) {
  let_rings_grow_to(uint64_t{1} << 40);
  Gateway& gateway = start_gateway();
  gateway.follow({monday_});
  start_cameras(8);
  world.run_for(2 * kDefaultHistory);
  stop_cameras();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("the show file expects iso;")));
  gateway.follow({tuesday_});
  EXPECT_FALSE(gateway.holds.may_start(hold_id_of(tuesday_)));
  world.run_for(2s);
  EXPECT_TRUE(gateway.holds.may_start(hold_id_of(tuesday_)));
  record_afresh(tuesday_);
  EXPECT_EQ(finish({.recordings = {"iso"}}, 2min).safety, Safety::safe);
  EXPECT_EQ(saved_but_not_recorded(), 0);
  EXPECT_EQ(standings().size(), 1);
}

TEST_F(Debtors, ACameraThatIsAddedWhileItsRecorderCannotRunIsHeldUntilThatHasIt) {
  start_cameras(1);
  Gateway& gateway = start_gateway();
  Task narrow = recording("monday", "wide");
  gateway.follow({narrow});
  world.run_for(1s);
  record_afresh(narrow);
  world.run_for(3s);
  kill_recorder();
  narrow.words.emplace_back("mistyped");
  gateway.follow({narrow});
  world.run_for(4s);
  const ClusterTime added = now();
  gateway.follow({monday_});
  world.run_for(6s);
  stop_cameras();
  EXPECT_THAT(standings(), ElementsAre(Field(&HoldStanding::state, HoldState::expected)));
  EXPECT_NEAR(to_seconds(share_of(debts_of(word_of(monday_)), {"cam0"}).at(0).since - added), 0, 0.1);
  EXPECT_NE(finish().safety, Safety::safe);
  record_afresh(monday_);
  EXPECT_EQ(finish().safety, Safety::safe);
  EXPECT_GE(folder_.files().at("cam0").size(), 300);
  EXPECT_EQ(standings().size(), 1);
}

TEST_F(Debtors, SoIsOneThatTheLastReleaseHeldApart) {
  start_cameras(1);
  const Task narrow = recording("monday", "wide");
  start_gateway().follow({narrow});
  world.run_for(1s);
  record_afresh(narrow);
  world.run_for(3s);
  kill_recorder();
  const ClusterTime added = now();
  say(hold_of_added_cameras(hold_id_of(narrow)), hold_for({{"cam*", added}}, true, HoldState::expected));
  world.run_for(10s);
  restart_gateway(narrow, {monday_});
  EXPECT_THAT(standings(), ElementsAre(is_of(monday_)));
  EXPECT_TRUE(without({{"cam0", added}}, debts_left_by(word_of(monday_), {})).empty());
}

TEST_F(Debtors, ARecordingThatMovesToAnotherMachineKeepsItsStart) {
  start_cameras(1);
  const Task moved = recording("disk", "cam*", "van");
  Gateway& truck = start_gateway();
  const ClusterTime asked = now();
  truck.follow({monday_});
  world.run_for(20s);
  truck.follow({moved});
  truck.holds.note(hold_id_of(monday_), RecorderState::stopped);
  world.run_for(3s);
  start_gateway("van").follow({moved});
  world.run_for(5s);
  EXPECT_THAT(standings(), ElementsAre(is_of(moved)));
  EXPECT_NEAR(to_seconds(word_of(moved).from - asked), 0, 0.1);
}

TEST_F(Debtors, ARunningOneIsHeldFromWhereItsFilesStopWhateverFolderTheNewOneIsGiven) {
  start_cameras(1);
  Gateway& truck = start_gateway();
  truck.follow({monday_});
  world.run_for(1s);
  record_afresh(monday_);
  truck.holds.note(hold_id_of(monday_), RecorderState::recording);
  world.run_for(5s);
  const ClusterTime written = word_of(monday_).written_through;
  truck.follow({recording("secnod", "cam*", "van")});
  world.run_for(12s);
  const Task mended = recording("second", "cam*", "van");
  start_gateway("van").follow({mended});
  world.run_for(3s);
  EXPECT_NEAR(to_seconds(word_of(mended).from - written), 0, 0.1);
  EXPECT_THAT(standings(), testing::UnorderedElementsAre(is_of(monday_), is_of(mended)));
}

TEST_F(Debtors, TwoMachinesThatReloadTogetherLeaveOneHold) {
  start_cameras(1);
  const Task moved = recording("disk", "cam*", "van");
  for (const char* machine : {"truck", "van"}) start_gateway(machine).follow({monday_});
  const ClusterTime asked = now();
  world.run_for(10s);
  for (const auto& [machine, gateway] : gateways_) gateway->follow({moved});
  gateways_["truck"]->holds.note(hold_id_of(monday_), RecorderState::stopped);
  world.run_for(8s);
  EXPECT_THAT(standings(), ElementsAre(is_of(moved)));
  EXPECT_NEAR(to_seconds(word_of(moved).from - asked), 0, 0.1);
}

TEST_F(Debtors, OneThatIsMergedIntoAnotherMachinesIsOwedItsCamerasUntilThatHasThem) {
  start_cameras(1);
  Task other = recording("disk", "wide", "van");
  other.name = "other";
  Gateway& truck = start_gateway();
  Gateway& van = start_gateway("van");
  for (Gateway* gateway : {&truck, &van}) gateway->follow({monday_, other});
  world.run_for(5s);
  other.words.emplace_back("cam*");
  truck.follow({other});
  truck.holds.note(hold_id_of(monday_), RecorderState::stopped);
  world.run_for(20s);
  EXPECT_TRUE(truck.holds.must_go_on(hold_id_of(monday_)));
  const ClusterTime taken_on = now();
  van.follow({other});
  world.run_for(5s);
  EXPECT_FALSE(truck.holds.must_go_on(hold_id_of(monday_)));
  const Debts owed = [&] {
    Debts both = debts_left_by(word_of(monday_), {});
    std::ranges::copy(debts_of(word_of(other)), std::back_inserter(both));
    return both;
  }();
  EXPECT_TRUE(without({{"cam*", taken_on - 24s}}, owed).empty());
}

TEST_F(Debtors, OnlyANewRecordingIsRewound) {
  start_cameras(1);
  world.run_for(40s);
  Gateway& gateway = start_gateway();
  Task task = monday_;
  task.words.insert(task.words.begin(), "--rewind-s=30");
  const auto seconds_rewound = [&] {
    const ClusterTime asked = now();
    gateway.follow({task});
    world.run_for(3s);
    return to_seconds(asked - word_of(task).from);
  };
  const auto record_for = [&](Duration span) {
    record_afresh(task);
    gateway.holds.note(hold_id_of(task), RecorderState::recording);
    world.run_for(span);
  };
  EXPECT_NEAR(seconds_rewound(), 30, 0.1);
  record_for(5s);
  const HoldId first = hold_id_of(task);
  task.name = "renamed";
  EXPECT_NEAR(seconds_rewound(), 0, 0.1);

  record_for(5s);
  gateway.holds.note(first, RecorderState::absent);
  world.run_for(3s);
  gateway.follow({});
  recorder_->copier.end_at(now());
  world.run_for(8500ms);
  ASSERT_TRUE(recorder_->copier.checkpoint(true));
  world.run_for(100ms);
  kill_recorder();
  gateway.holds.note(hold_id_of(task), RecorderState::absent);
  world.run_for(2s);
  EXPECT_NEAR(seconds_rewound(), 10.6, 0.1) << "one that is turned on again goes back only to its end";
}

TEST_F(Debtors, ARecordingThatNeverBeganIsStillOwedItsShowOnceItIsTurnedOff) {
  start_cameras(1);
  Gateway& gateway = start_gateway();
  gateway.follow({monday_});
  world.run_for(20s);
  gateway.follow({});
  stop_cameras();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso has ended, and lacks")));
  gateway.follow({monday_});
  world.run_for(3s);
  ASSERT_EQ(standings().size(), 1);
  EXPECT_GT(std::max(standings(0)[0].lacked_entries, standings(1)[0].lacked_entries), 900);
}

TEST_F(Debtors, SoItIsOwedTheRestOfAPatternOfWhichAnotherRecordingTakesOneCamera) {
  start_cameras(2);
  Gateway& gateway = start_gateway();
  gateway.follow({monday_});
  world.run_for(20s);
  Task narrow = recording("other disk", "cam0");
  narrow.name = "narrow";
  gateway.follow({narrow});
  stop_cameras();
  EXPECT_THAT(finish().awaited, Contains(HasSubstr(" frames of cam1;")));
}

TEST_F(Debtors, ButNotTheShowsCamerasThatNarrowerPatternsTakeOn) {
  start_cameras(2);
  Gateway& gateway = start_gateway();
  gateway.follow({monday_});
  world.run_for(20s);
  Task narrow = recording("other disk", "cam0*");
  narrow.name = "narrow";
  narrow.words.emplace_back("cam1*");
  gateway.follow({{.name = "cam0"}, {.name = "cam1"}, narrow});
  stop_cameras();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("the show file expects narrow;")));
}

TEST_F(Debtors, RecordingsThatAreAskedForWhileAllNodesAreDownKeepTheirStart) {
  start_cameras(1);
  machine_->spool.size_limit = uint64_t{1} << 30;
  Gateway& gateway = start_gateway();
  world.run_for(5s);
  const ClusterTime asked = now();
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (const Task& task : {monday_, tuesday_}) {
    gateway.follow({task});
    world.run_for(10s);
  }
  for (size_t node = 0; node < seats.size(); ++node) restart_node(node);
  world.run_for(30s);
  EXPECT_THAT(standings(), ElementsAre(is_of(tuesday_)));
  EXPECT_NEAR(to_seconds(word_of(tuesday_).from - asked), 0, 0.1);
}

TEST_F(Debtors, ARecordingWhoseHoldIsOfAnEarlierReleaseIsStillOwedItsDowntime) {
  start_cameras(1);
  start_recorder(hold_id_of(monday_));
  world.run_for(20s);
  kill_recorder_of_an_earlier_release(monday_);
  world.run_for(20s);
  restart_gateway(monday_, {tuesday_});
  const uint64_t next = last_of("cam0") + 1;
  record_afresh(tuesday_);
  world.run_for(5s);
  EXPECT_THAT(first_of("cam0"), testing::AllOf(testing::Le(next), testing::Gt(next - 50)));
}

TEST_F(Debtors, SoIsOneThatIsRenamedMeanwhile) {
  start_cameras(1);
  Task renamed = monday_;
  renamed.name = "main";
  from_ = now();
  start_recorder(hold_id_of(monday_));
  world.run_for(20s);
  const ClusterTime stopped = now();
  kill_recorder_of_an_earlier_release(monday_);
  world.run_for(20s);
  restart_gateway(monday_, {renamed});
  EXPECT_NEAR(to_seconds(stopped - word_of(renamed).from), 2, 2);
}

// Its gateway has stopped in mid-show. A second machine's camera is cam1.
class StoppedDebtor : public Debtors {
 protected:
  StoppedDebtor() {
    start_cameras(1);
    other_ = &on_air(add_machine("cam1"));
    other_->spool.size_limit = uint64_t{1} << 30;
    start_recorder(hold_id_of(monday_));
    world.run_for(5s);
  }
  Arrears arrears() const { return gateways_.at("truck")->holds.arrears_of(hold_id_of(monday_)); }
  void end_the_day() {
    for (Machine* machine : {machine_, other_}) machine->stop_encoder();
    ASSERT_EQ(finish().safety, Safety::safe);
    kill_recorder();
    world.run_for(10s);
  }

  Machine* other_ = nullptr;
};

TEST_F(StoppedDebtor, ItOwesNothingThatANewFolderTakesOn) {
  kill_recorder();
  world.run_for(10s);
  restart_gateway(monday_, {tuesday_});
  EXPECT_EQ(arrears(), Arrears::none);
  EXPECT_THAT(standings(), ElementsAre(is_of(tuesday_)));
}

TEST_F(StoppedDebtor, ItIsStillOwedACameraThatNoOtherTakesButOnlyUpToTheEdit) {
  kill_recorder();
  world.run_for(10s);
  const ClusterTime edited = now();
  restart_gateway(monday_, {recording("tuesday", "cam0")});
  EXPECT_EQ(arrears(), Arrears::some);
  EXPECT_NEAR(to_seconds(word_of(monday_).to - edited), 0, 0.1);
  EXPECT_THAT(finish({}, 5s).awaited, Contains(testing::ContainsRegex("iso has ended, and lacks .* frames of cam1;")));
}

TEST_F(StoppedDebtor, SoItIsSoundThatANewFolderDoesNotRecord) {
  say(hold_id_of(monday_), [&] {
    Hold word = recorder_->copier.hold();
    word.cameras.emplace_back("cam*.audio*");
    kill_recorder();
    return word;
  }());
  Task mute = tuesday_;
  mute.words.insert(mute.words.begin(), "--no-audio");
  restart_gateway(monday_, {mute});
  EXPECT_EQ(arrears(), Arrears::some);
}

TEST_F(StoppedDebtor, ItsLossesStayInItsHold) {
  Hold word = recorder_->copier.hold();
  kill_recorder();
  word.progress.at(0).missed = {{{word.progress[0].kept.at(0).run, 0, 3}, Loss::unwritten}};
  say(hold_id_of(monday_), word);
  restart_gateway(monday_, {tuesday_});
  EXPECT_THAT(finish({}, 5s).losses, ElementsAre(HasSubstr("has 3 frames of cam0 only in its folder `unwritten`")));
}

TEST_F(StoppedDebtor, ItLacksNothingIfTheEditComesBeforeAnyCameraThoughNobodyRanFinish) {
  for (Machine* machine : {machine_, other_}) machine->stop_encoder();
  world.run_for(10s);
  kill_recorder();
  restart_gateway(monday_, {recording("tuesday", "cam0")});
  on_air(add_machine("cam2"));
  world.run_for(5s);
  EXPECT_EQ(arrears(), Arrears::none);
  EXPECT_THAT(standings(), ElementsAre(is_of(tuesday_)));
}

TEST_F(StoppedDebtor, ItEndsWhereFinishFoundItWhole) {
  end_the_day();
  on_air(add_machine("cam2"));
  world.run_for(10s);
  restart_gateway(monday_, {recording("tuesday", "cam0")});
  EXPECT_EQ(arrears(), Arrears::none);
  EXPECT_THAT(standings(), ElementsAre(is_of(tuesday_)));
}

TEST_F(StoppedDebtor, ButNotIfItWasFailingSince) {
  end_the_day();
  on_air(add_machine("cam2"));
  world.run_for(10s);
  restart_gateway(monday_, {recording("tuesday", "cam0")}, true);
  EXPECT_EQ(arrears(), Arrears::some);
}

TEST_F(StoppedDebtor, NorIfItHasRecordedSince) {
  end_the_day();
  start_recorder(hold_id_of(monday_));
  on_air(add_machine("cam2"));
  world.run_for(10s);
  kill_recorder();
  world.run_for(10s);
  restart_gateway(monday_, {recording("tuesday", "cam0")});
  EXPECT_EQ(arrears(), Arrears::some);
}

TEST_F(StoppedDebtor, NorIfItIsStillInTheShow) {
  end_the_day();
  const Hold before = word_of(monday_);
  restart_gateway(monday_, {monday_});
  EXPECT_EQ(word_of(monday_), before);
}

TEST_F(StoppedDebtor, ItsHoldIsEndedThoughItsRecorderHangs) {
  Gateway& gateway = start_gateway();
  gateway.follow({monday_});
  gateway.holds.note(hold_id_of(monday_), RecorderState::recording);
  kill_recorder();
  world.run_for(5s);
  const ClusterTime edited = now();
  const ClusterTime written = word_of(monday_).written_through;
  const Task narrow = recording("tuesday", "cam0");
  gateway.follow({narrow});
  world.run_for(2s);
  gateway.holds.note(hold_id_of(monday_), RecorderState::finishing);
  world.run_for(6s);
  EXPECT_EQ(word_of(narrow).from, written);
  EXPECT_NEAR(to_seconds(word_of(monday_).to - edited), 0, 0.1);
}

class SilentMachine : public StoppedDebtor, public testing::WithParamInterface<bool> {};

TEST_P(SilentMachine, ItsBacklogGoesToANewOrEmptiedFolderWhichRepeatsNoOtherCamera) {
  const size_t cut = other_->computer.cut_off();
  world.run_for(30s);
  kill_recorder();
  const uint64_t last[] = {last_of("cam0"), last_of("cam1")};
  const Task& next = GetParam() ? tuesday_ : monday_;
  restart_gateway(monday_, {next});
  EXPECT_THAT(standings(), ElementsAre(is_of(next)));
  record_afresh(next);
  world.run_for(5s);
  other_->computer.heal(cut);
  for (Machine* machine : {machine_, other_}) machine->stop_encoder();
  EXPECT_EQ(finish({}, 1min).safety, Safety::safe);
  EXPECT_THAT(first_of("cam0"), testing::AllOf(testing::Le(last[0] + 1), testing::Gt(last[0] - 300)));
  EXPECT_LE(first_of("cam1"), last[1] + 1);
  EXPECT_EQ(folder_.files().at("cam1").size(), other_->frames_handed() - first_of("cam1") + 1);
}

INSTANTIATE_TEST_SUITE_P(InANewFolder, SilentMachine, testing::Bool());

}  // namespace
}  // namespace framealign::rig
