#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/wire/ledger_messages.h"
#include "cluster/links/placement.h"
#include "ledger/reading.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Reader : public testing::Test {
 protected:
  explicit Reader(uint64_t ring_bytes = uint64_t{2} << 30) : rig(ring_bytes) {}

  // The seats of the camera's two holders, and then the third.
  std::vector<size_t> ranking() const {
    const View view = rig.seats[0].node->report().view;
    std::vector<size_t> seats;
    for (const Member* member : rank_members(view, "camera")) seats.push_back(member->name[0] - 'a');
    return seats;
  }
  sim::Computer& holder(size_t rank) { return *rig.seats[ranking()[rank]].computer; }
  RunId run() const { return machine.saved.back().run; }
  const ListedRun& listed() const { return reading.listing().runs.at({"camera", run()}); }

  void expect_exact(const std::vector<Entry>& entries, Range range) {
    ASSERT_EQ(entries.size(), range.size());
    for (uint64_t index = range.first; const Entry& entry : entries) {
      EXPECT_EQ(entry.header.index, index);
      EXPECT_EQ(hash_of(entry.payload.view()), machine.taken.at({range.run, index++}));
    }
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  Reading reading{rig, "reader"};
};

TEST_F(Reader, ListsAndFetchesEverySavedFrameFromDiskAndMemory) {
  rig.world.run_for(10s);
  const Position last = machine.saved.back();
  reading.list({{"camera"}});
  const Stretch held = listed().stretches.front();
  EXPECT_EQ(held.standing, Standing::held);
  EXPECT_EQ(held.first, 0);
  EXPECT_GT(held.end, last.index);
  EXPECT_THAT(reading.listing().silent_members, IsEmpty());
  expect_exact(reading.fetch("camera", {run(), 0, held.end}), {run(), 0, held.end});
}

TEST_F(Reader, TimePicksTheKeyframeBeforeTheStartAndTheEnd) {
  rig.world.run_for(10s);
  const ClusterTime from = reading.now() - 6100ms;
  const ClusterTime to = from + 2s;
  reading.list({{"camera"}, from, to});
  ASSERT_EQ(listed().stretches.size(), 1);
  const Stretch stretch = listed().stretches.front();
  const std::vector<Entry> entries = reading.fetch("camera", {run(), stretch.first, stretch.end + 1});
  EXPECT_TRUE(entries.front().header.key);
  EXPECT_LT(entries.front().header.instant, from);
  EXPECT_GE(entries.front().header.instant, from - 500ms);
  EXPECT_LT(entries[entries.size() - 2].header.instant, to);
  EXPECT_GE(entries.back().header.instant, to);

  reading.list({.cameras = {"camera"}, .from = from, .from_keyframe = false});
  const uint64_t first = listed().first();
  const std::vector<Entry> around = reading.fetch("camera", {run(), first, first + 2});
  EXPECT_LT(around[0].header.instant, from);
  EXPECT_GE(around[1].header.instant, from);
}

TEST_F(Reader, APlaceOverrulesTheTime) {
  rig.world.run_for(5s);
  reading.list({.cameras = {"camera"}, .from = reading.now(), .places = {{{"camera", run()}, 7}}});
  EXPECT_EQ(listed().first(), 7);
}

TEST_F(Reader, APatternFindsANewCameraAndLeavesOutAnOldTake) {
  Encoder old_take(machine, "player-1");
  old_take.begin_take();
  rig.world.run_for(4s);
  old_take.end_take();
  rig.world.run_for(4s);
  reading.list({{"player-*"}, reading.now()});
  EXPECT_THAT(reading.listing().runs, IsEmpty());
  EXPECT_THAT(reading.listing().known_cameras, ElementsAre("camera", "player-1"));

  Encoder newcomer(machine, "player-2");
  newcomer.begin_take();
  rig.world.run_for(4s);
  EXPECT_EQ(reading.standing_of("player-2", newcomer.taken.front()), Standing::held);
  for (const auto& [key, each] : reading.listing().runs) EXPECT_EQ(key.camera, "player-2");
}

TEST_F(Reader, EitherHolderMayBeCutOffWithoutStallingAFetch) {
  rig.world.run_for(10s);
  reading.list({{"camera"}});
  for (const size_t rank : {0, 1}) {
    holder(rank).cut_off();
    const auto began = rig.world.now();
    std::map<uint64_t, std::vector<Entry>> got;
    for (uint64_t first = 0; first < 400; first += 100)
      reading.reader->fetch("camera", {run(), first, first + 100}, [&, first](const auto& part) { got[first] = part; });
    ASSERT_TRUE(rig.world.run_until([&] { return got.size() == 4; }, 10s));
    EXPECT_LT(rig.world.now() - began, 600ms);
    for (const auto& [first, entries] : got) expect_exact(entries, {run(), first, first + 100});
    holder(rank).heal();
    rig.world.run_for(15s);
  }
}

TEST_F(Reader, AFetchLeavesAHolderThatHasMissedOnePoll) {
  rig.world.run_for(5s);
  reading.list({{"camera"}});
  for (const size_t rank : {0, 1}) {
    holder(rank).cut_off();
    const auto began = rig.world.now();
    size_t got = 0;
    for (const uint64_t first : {0, 10})
      reading.reader->fetch("camera", {run(), first, first + 10}, [&](const auto& part) { got += part.size(); });
    ASSERT_TRUE(rig.world.run_until([&] { return got == 20; }, 10s));
    EXPECT_LT(rig.world.now() - began, 220ms);
    holder(rank).heal();
    rig.world.run_for(15s);
  }
}

TEST_F(Reader, AnUrgentQueryGoesOnWithoutOneMemberAndRulesNothingOut) {
  rig.world.run_for(5s);
  holder(0).cut_off_from(reading.computer);
  const auto began = rig.world.now();
  EXPECT_TRUE(reading.list({.cameras = {"camera"}, .is_urgent = true}).is_provisional);
  EXPECT_LT(rig.world.now() - began, 50ms);
  expect_exact(reading.fetch("camera", {run(), 0, 100}), {run(), 0, 100});
  rig.world.run_for(600ms);
  EXPECT_FALSE(reading.listing().is_provisional);
  EXPECT_THAT(reading.ever_said, ElementsAre(Standing::held, Standing::pending));
}

TEST_F(Reader, AnUrgentQueryWaitsForTwoMembersThatMayHideASource) {
  for (const size_t rank : {0, 1}) holder(rank).cut_off_from(reading.computer);
  const auto began = rig.world.now();
  EXPECT_FALSE(reading.list({.cameras = {"camera"}, .is_urgent = true}).is_provisional);
  EXPECT_GE(rig.world.now() - began, 500ms);
}

TEST_F(Reader, FramesOfAbsentHoldersAreUnavailableAndNeverLost) {
  rig.world.run_for(5s);
  reading.list({{"camera"}});
  const Range range{run(), 0, 100};
  const std::vector<size_t> seats = ranking();
  for (const size_t rank : {0, 1}) rig.seats[seats[rank]].computer->lose_power();
  EXPECT_THAT(reading.fetch("camera", range), IsEmpty());
  EXPECT_NE(reading.standing_of("camera", range.start()), Standing::held);
  rig.world.run_for(10min);
  EXPECT_EQ(reading.standing_of("camera", range.start()), Standing::unavailable);
  EXPECT_EQ(reading.listing().silent_members.size(), 2);
  EXPECT_EQ(reading.listing().through, ClusterTime{});

  for (const size_t rank : {0, 1}) rig.start_node(seats[rank]);
  rig.world.run_for(10s);
  EXPECT_FALSE(reading.ever_said.contains(Standing::lost));
  EXPECT_EQ(reading.standing_of("camera", range.start()), Standing::held);
  expect_exact(reading.fetch("camera", range), range);
}

TEST_F(Reader, AHungDiskDoesNotStallWhatTheOtherHolderHas) {
  rig.world.run_for(10s);
  reading.list({{"camera"}});
  rig.seats[ranking()[0]].drive->read_latency = 1h;
  const auto began = rig.world.now();
  size_t got = 0;
  for (uint64_t first = 0; first < 400; first += 100)
    reading.reader->fetch("camera", {run(), first, first + 100}, [&](const auto& part) { got += part.size(); });
  ASSERT_TRUE(rig.world.run_until([&] { return got == 400; }, 10s));
  EXPECT_LT(rig.world.now() - began, 600ms);
}

TEST_F(Reader, ASoundThatNeverExistedMakesNoSilentMachineMatter) {
  rig.on_air(rig.add_machine("unrelated")).computer.lose_power();
  reading.list({.cameras = {"camera"}, .companions = {"camera.audio"}});
  rig.world.run_for(20s);
  EXPECT_GT(reading.listing().through, reading.now() - 5s);
  EXPECT_EQ(reading.listing().runs.size(), 1);
}

TEST_F(Reader, AFetchLeavesADeadHolderForOneThatWasSlowAMomentAgo) {
  reading.list({{"camera"}});
  const Range range{run(), 0, 10};
  for (const size_t slow : {0, 1}) {
    sim::Computer& first = holder(slow);
    sim::Computer& second = holder(1 - slow);
    first.cut_off_from(reading.computer);
    expect_exact(reading.fetch("camera", range), range);
    first.heal();
    second.cut_off_from(reading.computer);
    const ClusterTime asked_at = reading.now();
    expect_exact(reading.fetch("camera", range), range);
    EXPECT_LT(reading.now() - asked_at, 1s);
    second.heal();
    rig.world.run_for(10s);
  }
}

TEST_F(Reader, BothHoldersOfALongQueueAreKeptAtWorkOnASlowPath) {
  constexpr uint64_t kFetches = 50;
  constexpr uint64_t kEntries = 20;
  rig.world.run_for(25s);
  machine.stop_encoder();
  reading.list({{"camera"}});
  reading.computer.up.delay = reading.computer.down.delay = 120ms;
  holder(0).up.mbps = holder(1).up.mbps = 10;
  const Duration from_one_holder =
      from_seconds(8.0 * kFetches * kEntries * static_cast<double>(machine.frame_bytes) / 10e6);
  reading.fetch("camera", {run(), 0, 1});  // even that takes so long that it moves
  uint64_t fetched = 0;
  for (uint64_t first = 0; first < kFetches * kEntries; first += kEntries) {
    reading.reader->fetch("camera", {run(), first, first + kEntries},
                          [&](const std::vector<Entry>& entries) { fetched += entries.size(); });
  }
  const TrueTime began = rig.world.now();
  ASSERT_TRUE(rig.world.run_until([&] { return fetched == kFetches * kEntries; }, 2min));
  EXPECT_LT(to_seconds(rig.world.now() - began), to_seconds(from_one_holder));
}

TEST_F(Reader, AHolderThatReturnsIsGivenHalfOfALongQueue) {
  constexpr uint64_t kFetches = 100;
  constexpr uint64_t kEntries = 10;
  rig.world.run_for(25s);
  machine.stop_encoder();
  reading.list({{"camera"}});
  holder(0).up.mbps = holder(1).up.mbps = 2;
  holder(1).cut_off_from(reading.computer);
  rig.world.run_for(5s);
  for (uint64_t first = 0; first < kFetches * kEntries; first += kEntries)
    reading.reader->fetch("camera", {run(), first, first + kEntries}, [](const std::vector<Entry>&) {});
  rig.world.run_for(1s);
  const auto moved = [&, before = rig.world.count_of("ledger_fetch_moved")] {
    return rig.world.count_of("ledger_fetch_moved") - before;
  };
  holder(1).heal();
  ASSERT_TRUE(rig.world.run_until([&] { return moved() > 1; }, 10s));
  EXPECT_NEAR(static_cast<double>(moved()), kFetches / 2.0, kFetches / 12.0);
}

TEST_F(Reader, ACutOffSourceIsPendingForAsLongAsItIsAway) {
  reading.list({{"camera"}});
  machine.computer.cut_off();
  const ClusterTime cut_at = reading.now();
  rig.world.run_for(50s);
  const Position in_the_cut = std::prev(machine.taken.end(), 100)->first;
  EXPECT_EQ(reading.standing_of("camera", in_the_cut), Standing::pending);
  EXPECT_LT(reading.listing().through, cut_at);
  EXPECT_GT(reading.listing().heard_through, cut_at + 40s);
  EXPECT_FALSE(reading.listing().sources.at(listed().source).heard);

  machine.computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return machine.saved.size() + 50 > machine.taken.size(); }, 1min));
  rig.world.run_for(2s);
  EXPECT_EQ(reading.standing_of("camera", in_the_cut), Standing::held);
  EXPECT_GT(reading.listing().through, reading.now() - 5s);
  EXPECT_THAT(reading.ever_said, ElementsAre(Standing::held, Standing::pending));
}

TEST_F(Reader, FramesAreLostOnlyOnceEveryMemberHasSaidThatItLacksThem) {
  rig.add_node("d");
  rig.add_node("e");
  rig.world.run_for(20s);
  reading.list({{"camera"}});
  const Position frame = machine.saved[machine.saved.size() - 150];
  const std::vector<size_t> seats = ranking();
  for (const size_t rank : {0, 1}) rig.seats[seats[rank]].computer->lose_power();
  for (const size_t rank : {0, 1}) rig.seats[seats[rank]].drive->contents() = {};
  rig.start_node(seats[0]);
  rig.world.run_for(30s);
  EXPECT_EQ(reading.standing_of("camera", frame), Standing::unavailable);
  EXPECT_FALSE(reading.ever_said.contains(Standing::lost));
  rig.start_node(seats[1]);
  rig.world.run_for(30s);
  EXPECT_EQ(reading.standing_of("camera", frame), Standing::lost);
}

TEST_F(Reader, AKeyListsAndFetchesOnlyItsOwnCameras) {
  machine.add_camera("secret");
  rig.world.run_for(5s);
  const RunId secret_run = reading.list({{"secret"}}).runs.begin()->first.run;
  Reading guest(rig, "guest", {"guest", Role::output, {"camera"}});
  guest.list({{"*", "secret"}});
  EXPECT_THAT(guest.listing().forbidden, ElementsAre("secret"));
  EXPECT_THAT(guest.listing().known_cameras, ElementsAre("camera"));
  ASSERT_FALSE(guest.listing().runs.empty());
  for (const auto& [key, each] : guest.listing().runs) EXPECT_EQ(key.camera, "camera");

  Caller caller(guest.computer.start_process("forger", {"guest", Role::output, {"camera"}}),
                rig.seats[0].computer->address(), {.purpose = Purpose::ledger, .name = "forger"});
  wire::send(*caller.link, FetchEntries{1, "secret", {secret_run, 0, 10}});
  rig.world.run_for(1s);
  EXPECT_EQ(caller.goodbye, "this key may not watch that camera");
}

class ReaderOfSmallRings : public Reader {
 protected:
  ReaderOfSmallRings() : Reader(kMinRingBytes) {}
};

TEST_F(ReaderOfSmallRings, OverwrittenFramesAreExpired) {
  machine.frame_bytes = 200'000;
  rig.world.run_for(1min);
  reading.list({{"camera"}});
  rig.world.run_for(1500ms);
  EXPECT_EQ(reading.standing_of("camera", {run(), 0}), Standing::expired);
  EXPECT_EQ(reading.standing_of("camera", machine.saved[machine.saved.size() - 50]), Standing::held);
  EXPECT_FALSE(reading.ever_said.contains(Standing::lost));
  EXPECT_GT(reading.listing().horizon, ClusterTime{});
}

}  // namespace
}  // namespace framealign::rig
