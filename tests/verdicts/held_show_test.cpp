#include <gmock/gmock.h>

#include "apps/show/show_holds.h"
#include "apps/verdicts/finish_inquiry.h"
#include "cluster/links/mark_book.h"
#include "cluster/links/placement.h"
#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"
#include "show/rig.h"

// Holds, the copier and `finish`, on three nodes in virtual time.
namespace framealign::rig {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class HeldShow : public testing::Test, protected Rig {
 protected:
  struct Recorder {
    Recorder(Host& host, std::vector<Address> nodes, MemoryFolder& folder, const Term& term, HoldId id)
        : reader(LedgerReader::open(host, {.name = "iso", .nodes = std::move(nodes)}, [] {}).value()),
          keeper(host, id, "iso"),
          copier(host, *reader, &keeper, folder, folder, {.terms = {term}}),
          checkpoints(host, 1s, [this] { EXPECT_TRUE(copier.checkpoint(false)); }) {}
    std::unique_ptr<LedgerReader> reader;
    HoldKeeper keeper;
    Copier copier;
    Ticker checkpoints;
  };
  struct Gateway {
    Gateway(Host& host, std::vector<Address> nodes)
        : follower(host, std::move(nodes), Hello{.name = "truck"}, [] {}),
          holds(host, [](const show::Task& task) { return task.place != "gone"; }),
          upkeep(host, 50ms, [this, &host] {
            follower.maintain(host.now());
            holds.maintain(follower.view());
          }) {}
    ViewFollower follower;
    show::ShowHolds holds;
    Ticker upkeep;
  };

  std::vector<Address> nodes() const {
    return {seats[0].computer->address(), seats[1].computer->address(), seats[2].computer->address()};
  }
  void let_rings_grow_to(uint64_t bytes) {
    for (const Seat& seat : seats) seat.drive->size_limit = bytes;
  }
  void fill_disks_that_refuse() {
    for (size_t node = 0; node < seats.size(); ++node) {
      seats[node].when_full = WhenFull::refuse;
      restart_node(node);
    }
    start_recorder();
    start_cameras(12);
    machine_->spool.size_limit = uint64_t{4} << 30;
    world.run_for(5s);
    kill_recorder();
    world.run_for(50s);
    EXPECT_FALSE(seats[0].node->report().store.saving);
  }
  void start_cameras(int count) {
    machine_ = &on_air(add_machine("cam0"));
    for (int camera = 1; camera < count; ++camera) machine_->add_camera(fmt::format("cam{}", camera));
  }
  void stop_cameras() { machine_->stop_encoder(); }
  void start_recorder(HoldId id = 7) {
    truck_.restore_power();
    recorder_.emplace(truck_.start_process(), nodes(), folder_,
                      Term{.cameras = "cam*", .since = from_, .start = start_}, id);
  }
  void kill_recorder() {
    truck_.lose_power();
    recorder_.reset();
  }
  void restart_node(size_t index, bool wiped = false) {
    seats[index].computer->lose_power();
    if (wiped) seats[index].drive->contents() = {};
    seats[index].computer->restore_power();
    start_node(index);
  }
  void wait_until_ready() {
    const auto is_ready = [](const Seat& seat) { return seat.node->report().ready; };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(seats, is_ready); }, 3min));
  }

  FinishVerdict finish(FinishTerms terms = {}, Duration patience = 20s) {
    FinishInquiry inquiry(desk_.start_process(), nodes(), std::move(terms));
    world.run_until([&] { return inquiry.verdict().safety >= Safety::incomplete; }, patience);
    FinishVerdict verdict = inquiry.verdict();
    if (verdict.safety != Safety::incomplete) inquiry.publish_closures();
    EXPECT_TRUE(world.run_until([&] { return inquiry.closures_are_kept(); }, 3s));
    return verdict;
  }
  size_t saved_but_not_recorded() const {
    std::set<Position> lacked(machine_->saved.begin(), machine_->saved.end());
    if (!folder_.files().contains("cam0")) return lacked.size();
    for (const auto& frame : folder_.files().at("cam0")) lacked.erase(frame.handed.entry.header.position());
    return lacked.size();
  }
  std::vector<HoldStanding> standings(size_t node = 0) const { return seats[node].node->report().holds; }
  static show::Task recording(const std::string& folder) {
    return {.name = "iso",
            .machine = "truck",
            .runner = Runner::gateway,
            .command = "record",
            .words = {"--", "cam*"},
            .place = folder};
  }

  ClusterTime from_{1ns};
  Occasion start_;
  Machine* machine_ = nullptr;
  sim::Computer& truck_ = world.add_computer("truck");
  sim::Computer& desk_ = world.add_computer("desk");
  MemoryFolder folder_;
  std::optional<Recorder> recorder_;
};

TEST_F(HeldShow, WithNoAgentFinishKnowsNothing) { EXPECT_EQ(finish().safety, Safety::unknown); }

TEST_F(HeldShow, FinishIsSafeOnlyOnceTheCamerasHaveStoppedAndTheRecordingHasAll) {
  start_recorder();
  start_cameras(2);
  EXPECT_THAT(finish().awaited, Contains(HasSubstr("still capturing")));
  stop_cameras();
  const FinishVerdict verdict = finish();
  EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
  EXPECT_THAT(verdict.recordings, ElementsAre("iso"));
  EXPECT_GT(machine_->saved.size(), 900);
  EXPECT_EQ(saved_but_not_recorded(), 0);
}

TEST_F(HeldShow, ARecorderThatIsAwayForTwiceTheHistoryLosesNothingThoughEveryNodeRestarts) {
  let_rings_grow_to(uint64_t{1} << 40);
  start_recorder();
  start_cameras(8);
  world.run_for(5s);
  kill_recorder();
  for (size_t node = 0; node < seats.size(); ++node) {
    world.run_for(kDefaultHistory);
    restart_node(node, node == 1);
    wait_until_ready();
  }
  stop_cameras();
  EXPECT_GT(standings(1).at(0).lacked_for, kDefaultHistory);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso went silent before the end")));
  start_recorder();
  EXPECT_EQ(finish({}, 2min).safety, Safety::safe);
  EXPECT_EQ(saved_but_not_recorded(), 0);
}

TEST_F(HeldShow, APatternGetsACameraThatItNeverSawThoughBothHoldersStartLate) {
  for (const char* name : {"d", "e", "f"}) add_node(name);
  start_recorder();
  Machine& early = on_air(add_machine("cam-early"));
  world.run_for(3s);
  kill_recorder();
  start_cameras(1);
  world.run_for(10s);
  for (Machine* machine : {&early, machine_}) machine->stop_encoder();
  EXPECT_THAT(finish({}, 8s).awaited, Contains(HasSubstr("recorder iso")));

  const View view = seats[0].node->report().view;
  std::vector<size_t> ranking;
  for (const Member* member : rank_members(view, "cam0")) ranking.push_back(member->name[0] - 'a');
  ASSERT_GT(std::max(ranking[0], ranking[1]), 2) << "the others need a majority of the seats";
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (size_t rank = 2; rank < ranking.size(); ++rank) restart_node(ranking[rank]);
  start_recorder();
  world.run_for(15s);
  EXPECT_GT(saved_but_not_recorded(), 500);
  for (const size_t holder : {ranking[0], ranking[1]}) restart_node(holder);
  EXPECT_EQ(finish({}, 1min).safety, Safety::safe);
  EXPECT_EQ(saved_but_not_recorded(), 0);
}

TEST_F(HeldShow, RingsDoNotGrowPastTheHistoryForARecorderThatKeepsUp) {
  let_rings_grow_to(uint64_t{1} << 40);
  start_recorder();
  start_cameras(1);
  machine_->frame_bytes = 160'000;
  world.run_for(3min);
  const uint64_t ring_bytes = seats[0].node->report().store.ring_bytes;
  machine_->kill_agent();
  machine_->start_agent();
  machine_->start_encoder();
  world.run_for(5min);
  EXPECT_EQ(seats[0].node->report().store.ring_bytes, ring_bytes);
  EXPECT_LT(standings().at(0).lacked_for, 5s);
}

TEST_F(HeldShow, ARecorderThatIsFarBehindOnATightLinkLosesNothingWhenANodeDies) {
  let_rings_grow_to(uint64_t{1} << 40);
  start_recorder();
  start_cameras(12);
  world.run_for(5s);
  kill_recorder();
  world.run_for(150s);
  truck_.set_link_mbps(1.2 * 12 * 8);
  start_recorder();
  seats[1].computer->lose_power();
  world.run_for(60s);
  stop_cameras();
  EXPECT_EQ(finish({}, 5min).safety, Safety::safe);
  EXPECT_GT(world.count_of("frame_repaired"), 0);
  EXPECT_EQ(saved_but_not_recorded(), 0);
}

// Its ring had no reason to grow, so they are from before its horizon.
TEST_F(HeldShow, ANodeThatStandsInGetsCopiesOfAllThatARecordingLacks) {
  let_rings_grow_to(uint64_t{1} << 40);
  start_recorder();
  start_cameras(1);
  for (int camera = 0; camera < 12; ++camera) machine_->add_camera(fmt::format("unrecorded{}", camera));
  world.run_for(5s);
  kill_recorder();
  world.run_for(3 * kDefaultHistory);
  stop_cameras();
  const View view = seats[0].node->report().view;
  std::vector<size_t> ranked;
  for (const Member* member : rank_members(view, "cam0")) {
    const auto is_it = [&](const Seat& seat) { return seat.computer->name() == member->name; };
    ranked.push_back(static_cast<size_t>(std::ranges::find_if(seats, is_it) - seats.begin()));
  }
  seats[ranked[0]].computer->lose_power();
  world.run_for(2min);
  ASSERT_EQ(seats[ranked[1]].node->report().store.single_copy_frames, 0);
  EXPECT_EQ(standings(ranked[2]).at(0).lacked_entries, standings(ranked[1]).at(0).lacked_entries);
}

TEST_F(HeldShow, OnFullDisksTheLossIsForetoldAndThenFailsFinish) {
  start_recorder();
  start_cameras(12);
  world.run_for(5s);
  kill_recorder();
  world.run_for(5s);
  EXPECT_LT(standings().at(0).time_left, 1min);
  EXPECT_EQ(world.count_of("ring_overwrote_lacked_frames"), 0);
  world.run_for(1min);
  stop_cameras();
  start_recorder();
  const FinishVerdict verdict = finish({}, 1min);
  EXPECT_EQ(verdict.safety, Safety::incomplete) << testing::PrintToString(verdict.awaited);
  EXPECT_THAT(verdict.losses, ElementsAre(HasSubstr("for good: expired")));
  EXPECT_EQ(finish({.accepts_losses = true}).safety, Safety::safe);
}

TEST_F(HeldShow, NoOutageMakesFinishForgetARecorderUntilItIsGivenUp) {
  start_recorder();
  start_cameras(1);
  world.run_for(5s);
  kill_recorder();
  for (const size_t node : {1, 2}) seats[node].computer->lose_power();
  world.run_for(10s);
  stop_cameras();
  world.run_for(11min);
  for (const size_t node : {1, 2, 0}) restart_node(node);
  wait_until_ready();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso went silent before the end")));
  EXPECT_EQ(finish({.without = {"iso"}}).safety, Safety::safe);
  EXPECT_EQ(finish().safety, Safety::safe);
  EXPECT_TRUE(standings().empty());
  start_recorder();
  world.run_for(3s);
  EXPECT_EQ(standings().size(), 1) << "its own word overrules the operator's";
}

TEST_F(HeldShow, FinishNamesADeadMachineAndIsSafeOnlyWithoutIt) {
  start_recorder();
  start_cameras(2);
  world.run_for(5s);
  machine_->computer.lose_power();
  world.run_for(10min);
  const std::string name = machine_->agent_name;
  EXPECT_THAT(finish().awaited, Contains(HasSubstr(name + " went silent")));
  const FinishVerdict verdict = finish({.without = {name}});
  EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
  EXPECT_EQ(finish().safety, Safety::safe);
}

TEST_F(HeldShow, ARunThatDiedBeforeARecordingBeganIsNoPartOfIt) {
  start_cameras(1);
  world.run_for(5s);
  machine_->kill_agent();
  world.run_for(20s);
  from_ = seats[0].node->report().now;
  start_recorder();
  world.run_for(20s);
  machine_->start_agent();
  machine_->start_encoder();
  world.run_for(10s);
  stop_cameras();
  const FinishVerdict verdict = finish({.without = {machine_->agent_name}});
  EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
  EXPECT_EQ(finish().safety, Safety::safe);
}

TEST_F(HeldShow, ARecordingThatNeverBeganIsKeptFromWhenItsGatewayAskedAndMayBeMendedByANewFolder) {
  let_rings_grow_to(uint64_t{1} << 40);
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.follow({recording("full disk")});
  start_cameras(8);
  world.run_for(2 * kDefaultHistory);
  stop_cameras();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("the show file expects iso;")));

  gateway.holds.follow({recording("other disk")});
  world.run_for(2s);
  const HoldId id = show::hold_id_of(recording("other disk"));
  HoldKeeper asker(desk_.start_process(), id, "iso");
  world.run_until([&] { return asker.maintain(gateway.follower.view()), asker.knows_earlier_word(); }, 3s);
  from_ = asker.earlier_word().value().from;
  start_recorder(id);
  EXPECT_EQ(finish({.recordings = {"iso"}}, 2min).safety, Safety::safe);
  EXPECT_EQ(saved_but_not_recorded(), 0);
  EXPECT_EQ(standings().size(), 1);
}

TEST_F(HeldShow, ACameraThatIsAddedWhileItsRecorderCannotRunIsHeldUntilThatHasIt) {
  start_cameras(1);
  Gateway gateway(desk_.start_process(), nodes());
  show::Task narrow = recording("disk");
  narrow.words.back() = "wide";
  gateway.holds.follow({narrow});
  recorder_.emplace(truck_.start_process(), nodes(), folder_, Term{"wide", from_}, show::hold_id_of(narrow));
  world.run_for(3s);
  kill_recorder();
  narrow.words.emplace_back("mistyped");
  gateway.holds.follow({narrow});
  world.run_for(4s);
  gateway.holds.follow({recording("disk")});
  world.run_for(6s);
  stop_cameras();
  EXPECT_THAT(standings(), Contains(testing::Field(&HoldStanding::state, HoldState::expected)));
  EXPECT_NE(finish().safety, Safety::safe);
  start_recorder(show::hold_id_of(narrow));
  EXPECT_EQ(finish().safety, Safety::safe);
  EXPECT_EQ(standings().size(), 1);
}

TEST_F(HeldShow, ARecordingThatMovesToAnotherMachineKeepsItsStart) {
  start_cameras(1);
  const show::Task before = recording("full disk");
  show::Task after = recording("disk");
  after.machine = "van";
  Gateway truck(desk_.start_process(), nodes());
  Gateway van(desk_.start_process(), nodes());
  truck.holds.follow({before});
  world.run_for(20s);
  truck.holds.follow_moves({before}, {after}, "truck");
  truck.holds.follow({});
  world.run_for(3s);
  van.holds.follow({after});
  world.run_for(3s);
  EXPECT_FALSE(van.holds.is_handing_over());
  ASSERT_THAT(standings(), ElementsAre(testing::Field(&HoldStanding::id, show::hold_id_of(after))));
  EXPECT_GT(standings()[0].lacked_for, 20s);
  van.holds.follow({recording("third disk")});
  EXPECT_TRUE(van.holds.is_handing_over());
}

TEST_F(HeldShow, ARunningOneIsHeldForItsNewMachineFromWhenTheOldOneHearsOfTheMove) {
  start_cameras(1);
  const show::Task before = recording("disk");
  show::Task after = before;
  after.machine = "van";
  Gateway truck(desk_.start_process(), nodes());
  truck.holds.follow({before});
  world.run_for(3s);
  start_recorder(show::hold_id_of(before));
  world.run_for(5s);
  const ClusterTime moved = seats[0].node->report().now;
  truck.holds.follow_moves({before}, {after}, "truck");
  truck.holds.follow({});
  world.run_for(12s);
  EXPECT_FALSE(truck.holds.is_handing_over());
  Gateway van(desk_.start_process(), nodes());
  van.holds.follow_moves({before}, {after}, "van");
  van.holds.follow({after});
  world.run_for(3s);
  HoldKeeper asker(desk_.start_process(), show::hold_id_of(after), "iso");
  world.run_until([&] { return asker.maintain(van.follower.view()), asker.knows_earlier_word(); }, 3s);
  EXPECT_LE(to_seconds(asker.earlier_word().value().from - moved), 0.1);
}

TEST_F(HeldShow, OnlyANewRecordingIsRewound) {
  start_cameras(1);
  world.run_for(40s);
  Gateway gateway(desk_.start_process(), nodes());
  show::Task task = recording("disk");
  task.words.insert(task.words.begin(), "--rewind-s=30");
  const auto seconds_rewound = [&] {
    const ClusterTime asked = seats[0].node->report().now;
    gateway.holds.follow({task});
    world.run_for(3s);
    HoldKeeper asker(desk_.start_process(), show::hold_id_of(task), task.name);
    world.run_until([&] { return asker.maintain(gateway.follower.view()), asker.knows_earlier_word(); }, 3s);
    return to_seconds(asked - asker.earlier_word().value().from);
  };
  EXPECT_NEAR(seconds_rewound(), 30, 0.1);
  start_recorder(show::hold_id_of(task));
  world.run_for(5s);
  task.name = "renamed";
  EXPECT_NEAR(seconds_rewound(), 0, 0.1);

  start_recorder(show::hold_id_of(task));
  world.run_for(5s);
  gateway.holds.follow({});
  recorder_->copier.end_at(seats[0].node->report().now);
  world.run_for(10500ms);
  ASSERT_TRUE(recorder_->copier.checkpoint(true));
  world.run_for(100ms);
  kill_recorder();
  EXPECT_NEAR(seconds_rewound(), 10.6, 0.1) << "one that is turned on again goes back only to its end";
}

TEST_F(HeldShow, ARecordingThatNeverBeganIsStillOwedItsShowOnceItIsTurnedOff) {
  start_cameras(1);
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.follow({recording("disk")});
  world.run_for(20s);
  gateway.holds.follow({});
  stop_cameras();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recorder iso has ended, and lacks")));
  gateway.holds.follow({recording("disk")});
  world.run_for(3s);
  ASSERT_EQ(standings().size(), 1);
  EXPECT_GT(std::max(standings(0)[0].lacked_entries, standings(1)[0].lacked_entries), 900);
}

TEST_F(HeldShow, SoItIsOwedTheRestOfAPatternOfWhichAnotherRecordingTakesOneCamera) {
  start_cameras(2);
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.follow({recording("disk")});
  world.run_for(20s);
  show::Task narrow = recording("other disk");
  narrow.name = "narrow";
  narrow.words.back() = "cam0";
  gateway.holds.follow({narrow});
  stop_cameras();
  EXPECT_THAT(finish().awaited, Contains(HasSubstr(" frames of cam1;")));
}

TEST_F(HeldShow, ButNotTheShowsCamerasThatNarrowerPatternsTakeOn) {
  start_cameras(2);
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.follow({recording("disk")});
  world.run_for(20s);
  show::Task narrow = recording("other disk");
  narrow.name = "narrow";
  narrow.words = {"--", "cam0*", "cam1*"};
  gateway.holds.follow_moves({recording("disk")}, {{.name = "cam0"}, {.name = "cam1"}, narrow}, "truck");
  gateway.holds.follow({narrow});
  stop_cameras();
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("the show file expects narrow;")));
}

TEST_F(HeldShow, RecordingsThatAreAskedForWhileAllNodesAreDownKeepTheirStart) {
  start_cameras(1);
  machine_->spool.size_limit = uint64_t{1} << 30;
  Gateway gateway(desk_.start_process(), nodes());
  world.run_for(5s);
  const ClusterTime asked = seats[0].node->report().now;
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (const char* folder : {"first", "second"}) {
    gateway.holds.follow({recording(folder)});
    world.run_for(10s);
  }
  for (size_t node = 0; node < seats.size(); ++node) restart_node(node);
  world.run_for(30s);
  ASSERT_EQ(standings().size(), 1);
  HoldKeeper asker(desk_.start_process(), standings()[0].id, "iso");
  world.run_until([&] { return asker.maintain(gateway.follower.view()), asker.knows_earlier_word(); }, 3s);
  EXPECT_NEAR(to_seconds(asker.earlier_word().value().from - asked), 0, 0.1);
}

TEST_F(HeldShow, ARecordingWhoseHoldIsOfAnEarlierReleaseIsStillOwedItsDowntime) {
  start_cameras(1);
  const HoldId id = show::hold_id_of(recording("monday"));
  start_recorder(id);
  world.run_for(20s);
  Hold old = recorder_->copier.hold();
  old.written_through = {};
  kill_recorder();
  Gateway gateway(desk_.start_process(), nodes());
  HoldKeeper author(desk_.start_process(), id, "iso");
  author.publish(old);
  ASSERT_TRUE(world.run_until([&] { return author.maintain(gateway.follower.view()), author.is_stored(); }, 3s));
  world.run_for(20s);

  gateway.holds.succeed({recording("monday")});
  gateway.holds.follow({recording("tuesday")});
  world.run_for(3s);
  EXPECT_EQ(gateway.holds.last_run_of(recording("monday"), true), show::LastRun::owes_more);
  HoldKeeper asker(desk_.start_process(), id, "iso");
  world.run_until([&] { return asker.maintain(gateway.follower.view()), asker.knows_earlier_word(); }, 3s);
  from_ = asker.lacks_from();
  const uint64_t next = folder_.files().at("cam0").back().handed.entry.header.index + 1;
  folder_ = {};
  start_recorder(id);
  world.run_for(5s);
  EXPECT_THAT(folder_.files().at("cam0").front().handed.entry.header.index,
              testing::AllOf(testing::Le(next), testing::Gt(next - 50)));
}

TEST_F(HeldShow, SoIsOneThatIsRenamedMeanwhile) {
  start_cameras(1);
  show::Task renamed = recording("disk");
  renamed.name = "main";
  from_ = seats[0].node->report().now;
  start_recorder(show::hold_id_of(recording("disk")));
  world.run_for(20s);
  Hold old = recorder_->copier.hold();
  old.written_through = {};
  kill_recorder();
  const ClusterTime stopped = seats[0].node->report().now;
  Gateway gateway(desk_.start_process(), nodes());
  HoldKeeper author(desk_.start_process(), show::hold_id_of(recording("disk")), "iso");
  author.publish(old);
  ASSERT_TRUE(world.run_until([&] { return author.maintain(gateway.follower.view()), author.is_stored(); }, 3s));
  world.run_for(20s);

  gateway.holds.succeed({recording("disk")});
  gateway.holds.follow({renamed});
  world.run_for(3s);
  HoldKeeper asker(desk_.start_process(), show::hold_id_of(renamed), "main");
  world.run_until([&] { return asker.maintain(gateway.follower.view()), asker.knows_earlier_word(); }, 3s);
  EXPECT_NEAR(to_seconds(stopped - asker.earlier_word().value().from), 2, 2);
}

TEST_F(HeldShow, ACameraThatNoHeirTakesIsOwedTheTimeSinceItsGatewayStopped) {
  start_cameras(2);
  start_recorder(show::hold_id_of(recording("monday")));
  world.run_for(5s);
  kill_recorder();
  world.run_for(10s);
  show::Task narrow = recording("tuesday");
  narrow.words.back() = "cam0";
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.succeed({recording("monday")});
  gateway.holds.follow({narrow});
  world.run_for(3s);
  EXPECT_EQ(gateway.holds.last_run_of(recording("monday"), false), show::LastRun::owes_more);
  EXPECT_EQ(gateway.holds.last_run_of(recording("monday"), true), show::LastRun::owes_more_if_there);
}

TEST_F(HeldShow, SoIsSoundThatItsHeirDoesNotRecord) {
  start_cameras(1);
  start_recorder(show::hold_id_of(recording("monday")));
  world.run_for(5s);
  kill_recorder();
  show::Task mute = recording("tuesday");
  mute.words.insert(mute.words.begin(), "--no-audio");
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.succeed({recording("monday")});
  gateway.holds.follow({mute});
  world.run_for(3s);
  EXPECT_EQ(gateway.holds.last_run_of(recording("monday"), true), show::LastRun::owes_more_if_there);
  EXPECT_EQ(gateway.holds.last_run_of(recording("monday"), false), show::LastRun::owes_more);
}

TEST_F(HeldShow, ASilentMachinesBacklogIsLeftToTheOldFolderSoThatTheNewOneRepeatsNothing) {
  start_cameras(1);
  const Machine& silent = on_air(add_machine("cam1"));
  start_recorder(show::hold_id_of(recording("monday")));
  world.run_for(5s);
  silent.computer.cut_off();
  world.run_for(60s);
  kill_recorder();
  const ClusterTime stopped = seats[0].node->report().now;
  world.run_for(10s);
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.succeed({recording("monday")});
  gateway.holds.follow({recording("tuesday")});
  world.run_for(3s);
  EXPECT_EQ(gateway.holds.last_run_of(recording("monday"), false), show::LastRun::owes_more);
  HoldKeeper asker(desk_.start_process(), show::hold_id_of(recording("tuesday")), "iso");
  world.run_until([&] { return asker.maintain(gateway.follower.view()), asker.knows_earlier_word(); }, 3s);
  EXPECT_NEAR(to_seconds(stopped - asker.earlier_word().value().from), 4, 4);
}

TEST_F(HeldShow, ButItGoesToTheNewOneIfTheOldHasGone) {
  start_cameras(1);
  const Machine& silent = on_air(add_machine("cam1"));
  start_recorder(show::hold_id_of(recording("gone")));
  world.run_for(5s);
  silent.computer.cut_off();
  world.run_for(30s);
  kill_recorder();
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.succeed({recording("gone")});
  gateway.holds.follow({recording("tuesday")});
  world.run_for(3s);
  EXPECT_EQ(gateway.holds.last_run_of(recording("gone"), false), show::LastRun::may_be_gone);
}

TEST_F(HeldShow, AGatewayThatStartsLeavesARecordersHoldAlone) {
  start_cameras(1);
  Gateway gateway(desk_.start_process(), nodes());
  gateway.holds.follow({recording("disk")});
  start_recorder(show::hold_id_of(recording("disk")));
  world.run_for(3s);
  kill_recorder();
  Gateway restarted(desk_.start_process(), nodes());
  restarted.holds.follow({recording("disk")});
  world.run_for(3s);
  for (size_t node = 0; node < seats.size(); ++node) EXPECT_EQ(standings(node).at(0).state, HoldState::recording);
}

TEST_F(HeldShow, ARecordingHasSpooledFramesThatAStepOfTheTimeOfDayDatesTooEarly) {
  machine_ = &add_machine("cam0");
  machine_->spool.size_limit = uint64_t{1} << 30;
  on_air(*machine_).computer.cut_off();
  machine_->kill_agent();
  machine_->start_agent();
  machine_->start_encoder();
  world.run_for(5s);
  const NodeReport node = seats[0].node->report();
  start_ = occasion_at(node.view, from_ = node.now);
  start_recorder();
  world.run_for(1s);
  const uint64_t first = machine_->frames_handed();
  world.run_for(10s);
  const uint64_t end = machine_->frames_handed();
  world.run_for(3s);
  machine_->kill_agent();
  machine_->computer.clock.step_wall(1min);
  machine_->computer.heal();
  machine_->start_agent();
  ASSERT_EQ(finish().safety, Safety::safe);
  std::set<uint64_t> recorded;
  for (const auto& [log, file] : folder_.files()) {
    for (const auto& frame : file) recorded.insert(frame.handed.entry.header.hash);
  }
  for (uint64_t frame = first; frame < end; ++frame) ASSERT_TRUE(recorded.contains(machine_->hash_of_frame(frame)));
}

TEST_F(HeldShow, AWipedNodeIsReadyOnlyOnceItHasTheHolds) {
  start_recorder();
  world.run_for(5s);
  kill_recorder();
  restart_node(1, true);
  ASSERT_TRUE(world.run_until([&] { return seats[1].node->report().ready; }, 1min));
  EXPECT_EQ(standings(1).size(), 1);
}

TEST_F(HeldShow, AnAgentCarriesOnlyTheOpenHoldsThroughTheLossOfEveryDisk) {
  start_cameras(1);
  stop_cameras();
  for (const HoldId id : {7, 9}) {
    start_recorder(id);
    world.run_for(5s);
    kill_recorder();
    world.run_for(30s);
    if (id == 7) finish({.without = {"iso"}});
  }
  for (size_t node = 0; node < seats.size(); ++node) restart_node(node, true);
  wait_until_ready();
  EXPECT_THAT(standings(), ElementsAre(testing::Field(&HoldStanding::id, 9)));
}

TEST_F(HeldShow, FullDisksThatRefuseLoseNothingWhileTheSpoolsHaveRoom) {
  fill_disks_that_refuse();
  stop_cameras();
  EXPECT_LT(machine_->saved.size(), machine_->taken.size() - 500);
  start_recorder();
  const FinishVerdict verdict = finish({}, 3min);
  EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
  EXPECT_EQ(world.count_of("ring_overwrote_lacked_frames"), 0);
  EXPECT_GE(folder_.files().at("cam0").size(), machine_->taken.size());
}

TEST_F(HeldShow, ARecordingThatFillsTheDisksCanBeGivenUpDuringTheShow) {
  fill_disks_that_refuse();
  EXPECT_EQ(finish({.without = {"iso"}}, 3s).safety, Safety::not_yet);
  world.run_for(20s);
  EXPECT_GT(machine_->saved.size(), machine_->taken.size() - 50);
}

TEST_F(HeldShow, AHoldOfTheMostCamerasReachesTheNodes) {
  wait_until_ready();
  Host& host = truck_.start_process();
  HoldKeeper keeper(host, 7, "iso");
  const Ticker upkeep(host, 50ms, [&] { keeper.maintain(seats[0].node->report().view); });
  Hold hold;
  for (size_t camera = 0; camera < kMaxCamerasPerOutput; ++camera)
    hold.cameras.push_back(fmt::format("{:0128}", camera));
  keeper.publish(hold);
  EXPECT_TRUE(world.run_until([&] { return keeper.is_stored(); }, 20s));
}

// The hold is one message, which takes longer to come than a link may be silent.
TEST_F(HeldShow, AWipedNodeOnAThinLinkGetsAHoldOfTenThousandCameras) {
  Hold hold;
  for (int camera = 10'000; camera < 20'000; ++camera) {
    const std::string& name = hold.cameras.emplace_back(fmt::format("north-stand-camera-{}", camera));
    hold.progress.push_back({name, {{1, 0, 100}}});
  }
  Host& host = truck_.start_process();
  HoldKeeper keeper(host, 7, "iso");
  wait_until_ready();
  const View view = seats[0].node->report().view;
  const Ticker upkeep(host, 50ms, [&] { keeper.maintain(view); });
  world.run_for(1s);
  keeper.publish(hold);
  world.run_for(3s);
  ASSERT_TRUE(keeper.is_stored());
  truck_.lose_power();

  seats[2].computer->set_link_mbps(2);
  restart_node(2, true);
  world.run_for(30s);
  EXPECT_EQ(standings(2).size(), 1U);
  EXPECT_TRUE(seats[2].node->report().ready);
}

TEST_F(HeldShow, FinishAwaitsAMachineThatOnlyTheRingsRemember) {
  on_air(add_machine("wide")).stop_encoder();
  world.run_for(5s);
  const auto old_catalog = seats[0].drive->contents().side_files[SideFile::catalog];
  start_cameras(1);
  world.run_for(5s);
  machine_->computer.lose_power();
  for (const Seat& seat : seats) {
    seat.computer->lose_power();
    seat.drive->contents().side_files[SideFile::catalog] = old_catalog;
  }
  for (size_t node = 0; node < seats.size(); ++node) restart_node(node);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("their note of cam0")));
  EXPECT_EQ(finish({.without = {"cam0"}}).safety, Safety::safe);
  EXPECT_EQ(finish().safety, Safety::safe);
}

// A known issue. It needs that time for the silent machine's backlog, and has only one for all cameras.
TEST_F(HeldShow, DISABLED_AnEmptiedFolderRepeatsNothingThoughAMachineIsSilent) {
  start_cameras(1);
  const Machine& silent = on_air(add_machine("cam1"));
  start_recorder();
  world.run_for(5s);
  silent.computer.cut_off();
  world.run_for(30s);
  from_ = debts_left_by(recorder_->copier.hold(), {"cam*"}).at(0).since;
  const uint64_t last = folder_.files().at("cam0").back().handed.entry.header.index;
  kill_recorder();
  folder_ = {};
  start_recorder();
  world.run_for(5s);
  EXPECT_GT(folder_.files().at("cam0").front().handed.entry.header.index + 300, last);
}

// Known issues: the nodes see the same if that machine stays off, or never was.
TEST_F(HeldShow, DISABLED_FinishAwaitsAShowsOnlyMachineThatBootsCutOffOnALaterDay) {
  start_cameras(1);
  machine_->spool.size_limit = uint64_t{1} << 30;
  stop_cameras();
  bool has_stopped = false;
  machine_->agent->finish([&] { has_stopped = true; });
  ASSERT_TRUE(world.run_until([&] { return has_stopped; }, 20s));
  machine_->kill_agent();
  const FinishTerms show{.machines = {machine_->agent_name}, .cameras = {"cam0"}};
  ASSERT_EQ(finish(show).safety, Safety::safe);
  world.run_for(10min);
  machine_->computer.cut_off();
  machine_->start_agent();
  machine_->start_encoder();
  world.run_for(10s);
  EXPECT_NE(finish(show).safety, Safety::safe);
}

class HeldOnUnequalRings : public HeldShow {
 protected:
  // Returns the seats in the camera's order.
  std::vector<size_t> begin_recording() {
    start_recorder();
    start_cameras(1);
    const View view = seats[0].node->report().view;
    std::vector<size_t> ranked;
    for (const Member* member : rank_members(view, "cam0")) {
      const auto is_it = [&](const Seat& seat) { return seat.computer->name() == member->name; };
      ranked.push_back(static_cast<size_t>(std::ranges::find_if(seats, is_it) - seats.begin()));
    }
    return ranked;
  }
  // Its first holder can grow, and the second has overwritten its copies.
  std::vector<size_t> outlast_the_second_copies() {
    std::vector<size_t> ranked = begin_recording();
    seats[ranked[0]].drive->size_limit = uint64_t{1} << 40;
    machine_->frame_bytes = 200'000;
    world.run_for(5s);
    kill_recorder();
    world.run_for(2min);
    stop_cameras();
    world.run_for(10s);
    return ranked;
  }
};

TEST_F(HeldOnUnequalRings, HeldFramesAreShortOfCopiesUntilSomePeerHasRoom) {
  const std::vector<size_t> ranked = outlast_the_second_copies();
  const Node& holder = *seats[ranked[0]].node;
  EXPECT_GT(holder.report().store.single_copy_frames, 1000);
  EXPECT_THAT(finish().awaited, Contains(HasSubstr("recording iso leaves no room for second copies")));
  seats[ranked[2]].drive->size_limit = uint64_t{1} << 40;
  world.run_for(1min);
  EXPECT_EQ(holder.report().store.single_copy_frames, 0);
  EXPECT_FALSE(standings(ranked[0]).at(0).lacks_room_for_copies);
}

TEST_F(HeldOnUnequalRings, AFixedRingThatHasTurnedGetsCopiesOfAShortTake) {
  const std::vector<size_t> ranked = begin_recording();
  for (const size_t holder : {ranked[0], ranked[1]}) seats[holder].drive->size_limit = uint64_t{1} << 40;
  world.run_for(5s);
  kill_recorder();
  world.run_for(5s);
  stop_cameras();
  Machine& others = on_air(add_machine("unrecorded"));
  for (int camera = 0; camera < 12; ++camera) others.add_camera(fmt::format("unrecorded{}", camera));
  world.run_for(2min);
  others.stop_encoder();
  seats[ranked[0]].computer->lose_power();
  world.run_for(1min);
  EXPECT_GT(standings(ranked[2]).at(0).lacked_entries, 200);
  EXPECT_EQ(standings(ranked[2]).at(0).lacked_entries, standings(ranked[1]).at(0).lacked_entries);
}

TEST_F(HeldOnUnequalRings, FinishAwaitsSecondCopiesForAnOutputThatWasStoppedOnPurposeUntilItIsGivenUp) {
  outlast_the_second_copies();
  Host& host = desk_.start_process();
  HoldKeeper keeper(host, 7, "iso");
  const Ticker upkeep(host, 50ms, [&] { keeper.maintain(seats[0].node->report().view); });
  keeper.publish({.cameras = {"cam0"}, .state = HoldState::put_down});
  world.run_for(30s);
  EXPECT_THAT(finish().awaited, ElementsAre(HasSubstr("recording iso leaves no room for second copies")));
  const FinishVerdict verdict = finish({.without = {"iso"}});
  EXPECT_EQ(verdict.safety, Safety::safe) << testing::PrintToString(verdict.awaited);
}

TEST_F(HeldOnUnequalRings, ANodeDoesNotLeaveWithTheirOnlyCopies) {
  const std::vector<size_t> ranked = outlast_the_second_copies();
  seats[ranked[0]].node->drain(Departure::for_good);
  world.run_for(1min);
  EXPECT_EQ(seats[ranked[1]].node->report().view.members.size(), 3);
  EXPECT_TRUE(standings(ranked[0]).at(0).lacks_room_for_copies);
  start_recorder();
  world.run_for(2min);
  EXPECT_EQ(saved_but_not_recorded(), 0);
  EXPECT_EQ(seats[ranked[1]].node->report().view.members.size(), 2);
}

TEST_F(HeldOnUnequalRings, AMarkThatNoOtherNodeHasRoomForHoldsUpNeitherFinishNorADrain) {
  start_cameras(1);
  const View view = seats[0].node->report().view;
  const std::string holder = rank_members(view, "cam0").front()->name;
  const Seat& grower = *std::ranges::find(seats, holder, [](const Seat& seat) { return seat.computer->name(); });
  grower.drive->size_limit = uint64_t{1} << 40;
  machine_->frame_bytes = 200'000;
  Host& host = truck_.start_process();
  MarkBook book(host, "desk");
  const Ticker upkeep(host, 100ms, [&] { book.maintain(view); });
  const ClusterTime in = grower.node->cluster_now().value().estimate;
  world.run_for(5s);
  book.put(7, Mark{"first half", "anna", {"cam0"}, {view.era, in}, {view.era, in + 2min}});
  world.run_for(3min);
  stop_cameras();
  world.run_for(10s);
  ASSERT_THAT(grower.node->report().holds, ElementsAre(testing::Field(&HoldStanding::state, HoldState::marked)));
  EXPECT_EQ(finish().safety, Safety::safe);
  grower.node->drain(Departure::for_good);
  world.run_for(2min);
  EXPECT_EQ(seats[&grower == seats.data() ? 1 : 0].node->report().view.members.size(), 2);
}

}  // namespace
}  // namespace framealign::rig
