#include "verdicts/held_show.h"

#include "cluster/links/mark_book.h"
#include "cluster/links/placement.h"

namespace framealign::rig {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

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

TEST_F(HeldShow, DISABLED_OldDisksDoNotReopenARecordingThatWasEndedByHand) {
  start_recorder();
  start_cameras(1);
  world.run_for(5s);
  const std::array old_disks{seats[0].drive->contents(), seats[1].drive->contents(), seats[2].drive->contents()};
  stop_cameras();
  world.run_for(10s);
  Hold last_word = recorder_->copier.hold();
  last_word.to = seats[0].node->report().now;
  last_word.state = HoldState::complete;
  recorder_->keeper.publish(last_word);
  ASSERT_TRUE(world.run_until([&] { return recorder_->keeper.is_stored(); }, 3s));
  kill_recorder();
  ASSERT_EQ(saved_but_not_recorded(), 0U);
  ASSERT_EQ(finish().safety, Safety::safe);
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (size_t node = 0; node < seats.size(); ++node) {
    seats[node].drive->contents() = old_disks.at(node);
    restart_node(node);
  }
  EXPECT_THAT(finish().awaited, testing::IsEmpty());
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
