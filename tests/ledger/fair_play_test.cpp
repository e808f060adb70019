#include "base/wire/fair_play.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/wire/ledger_messages.h"
#include "ledger/reading.h"
#include "playout/complete/start_output.h"
#include "time/clock/surely_rewound.h"

namespace framealign::rig {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kSteady = 5ms;

Identity key_with(Duration delay) { return {.key_name = "guest", .role = Role::output, .least_delay = delay}; }

// Notes how old each frame was when it came.
class Spectator {
 public:
  Spectator(Rig& rig, const std::string& name, OutputOptions options, Identity key = {}) {
    options.nodes = {rig.seats[0].computer->address()};
    if (options.cameras.empty()) options.cameras = {"camera"};
    output = start_output(rig.world.add_computer(name).start_process(name, std::move(key)), options, [this] {
               while (const Group* group = output->next()) {
                 groups.push_back(*group);
                 if (!group->frames.empty())
                   ages.insert(output->now().value_or(ClockReading{}).estimate - group->instant);
               }
             }).value();
  }

  void expect_steady_at(Duration delay) const {
    ASSERT_FALSE(ages.empty());
    EXPECT_GE(to_ms(*ages.begin()), to_ms(delay));
    EXPECT_LT(to_ms(*ages.rbegin()), to_ms(delay + kSteady));
  }

  std::unique_ptr<Output> output;
  std::vector<Group> groups;
  std::set<Duration> ages;
};

// Asks a node for a whole run, without a listing.
class Grabber : private Link::Handler {
 public:
  Grabber(Host& host, const Address& node, RunId run) : link_(host.connect(node, *this)) {
    wire::send(*link_, Hello{.purpose = Purpose::ledger, .name = "grabber"});
    wire::send(*link_, FetchEntries{1, "camera", {run, 0, UINT64_MAX}});
  }

  ClusterTime newest{};

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(FetchedEntry::kType))
      newest = std::max(newest, wire::decode<FetchedEntry>(message.body).value_or(FetchedEntry{}).header.capture);
  }
  void on_closed(const std::string& /*reason*/) override {}

  std::unique_ptr<Link> link_;
};

class FairPlay : public testing::Test {
 protected:
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(FairPlay, ThreeMinutesBehindAPowerLossWithholdsNothing) {
  for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = 8 * kMinRingBytes;  // the rings must grow
  Encoder game(machine, "game", {.b_frames = 2, .frame_bytes = 100'000});
  Spectator feed(rig, "feed", {.cameras = {"game"}, .mode = OutputMode::complete, .behind = 180s});
  Spectator guest(rig, "guest", {.cameras = {"game"}, .mode = OutputMode::complete, .behind = 180s}, key_with(180s));
  rig.world.run_for(1s);
  game.begin_take();
  rig.world.run_for(190s);
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    rig.seats[seat].computer->lose_power();
    rig.world.run_for(10s);
    rig.start_node(seat);
    rig.world.run_for(20s);
  }
  game.end_take();
  rig.world.run_for(190s);
  EXPECT_EQ(Fates(feed.groups, game.taken).released, game.taken.size());
  EXPECT_EQ(Fates(guest.groups, game.taken).released, game.taken.size());
  feed.expect_steady_at(180s);
  guest.expect_steady_at(180s + kFairPlayLead);
}

TEST_F(FairPlay, OnlyACutThatOutlastsTheDelayCostsFramesAndItHoldsUpNobody) {
  Machine& other = rig.on_air(rig.add_machine("other"));
  Encoder cut(other, "cut");
  Encoder steady(machine, "steady");
  Spectator feed(rig, "feed", {.cameras = {"cut", "steady"}, .mode = OutputMode::complete, .behind = 20s});
  rig.world.run_for(1s);
  for (Encoder* encoder : {&cut, &steady}) encoder->begin_take();
  for (const Duration length : {12s, 30s}) {
    rig.world.run_for(25s);
    other.computer.cut_off();
    rig.world.run_for(length);
    other.computer.heal();
  }
  rig.world.run_for(10s);
  for (Encoder* encoder : {&cut, &steady}) encoder->end_take();
  rig.world.run_for(25s);
  EXPECT_EQ(Fates(feed.groups, steady.taken).released, steady.taken.size());
  const Fates fates(feed.groups, cut.taken);
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  const auto withheld = [&](int from_s, int to_s) {
    const auto at = [&](int second) { return cut.taken.begin() + second * Encoder::kFramesPerSecond; };
    return Fates(feed.groups, {at(from_s), at(to_s)}).only_named;
  };
  EXPECT_EQ(withheld(0, 61), 0);
  EXPECT_EQ(withheld(85, 101), 0);  // its backlog comes oldest first, and has overtaken the feed by then
  EXPECT_THAT(fates.reasons, testing::Contains(GapReason::late));
  feed.expect_steady_at(20s);
}

TEST_F(FairPlay, AJumpThatEveryNodeHasForgottenShortensNoDelay) {
  Spectator feed(rig, "feed", {.mode = OutputMode::complete, .behind = 40s});
  const ClusterTime began = rig.seats[0].node->cluster_now().value().estimate;
  rig.world.run_for(45s);
  for (const bool is_wiped : {false, true}) {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
    rig.world.run_for(4s);
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      if (is_wiped) rig.seats[seat].drive->contents() = {};
      rig.start_node(seat);
    }
    rig.world.run_for(8s);
  }
  const View& view = feed.output->view();
  const ClusterTime now = feed.output->now().value().estimate;
  ASSERT_FALSE(feed.groups.empty());
  EXPECT_LE(surely_rewound(view, now, 40s), began + (69s - 40s));
  EXPECT_LE(feed.groups.back().instant, began + (69s - 40s));
}

TEST(SurelyRewound, DoubtAboutLaterJumpsDoesNotLandItInsideAnEarlierOne) {
  const ClusterTime zero(1000h);
  const View view{.skips = {{zero + 44s, 10s, 1016, true},
                            {zero + 63s, 10s, 1032, false, 10'100ms},
                            {zero + 77s, 10s, 1048, false, 10'100ms}}};
  for (Duration now = 78s; now < 80s; now += 10ms)
    EXPECT_LE(to_ms(surely_rewound(view, zero + now, 15s) - zero), to_ms(now - 30s - 15s));
}

// By true time, since the cluster's own jumps.
TEST_F(FairPlay, NoFrameComesEarlyAfterEveryNodeIsWiped) {
  Encoder game(machine, "game");
  const TrueTime began = rig.world.now();
  game.begin_take();
  rig.world.run_for(18s);
  Spectator guest(rig, "guest", {.cameras = {"game"}, .mode = OutputMode::complete, .rewind = 16s}, key_with(15s));
  for (int wipe = 0; wipe < 2; ++wipe) {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      rig.seats[seat].drive->contents() = {};
      rig.start_node(seat);
    }
    Duration youngest = Duration::max();
    for (const TrueTime end = rig.world.now() + 30s; rig.world.now() < end; rig.world.run_for(10ms)) {
      for (const Group& group : std::exchange(guest.groups, {})) {
        for (const Frame& frame : group.frames)
          youngest = std::min(youngest, rig.world.now() - began - Encoder::place_in_take(frame));
      }
    }
    EXPECT_GE(to_ms(youngest), 15'000) << wipe;
    EXPECT_LT(to_ms(youngest), 16'000) << wipe;
  }
}

// An encoder whose clock is 10 s slow sends just what this one does, though each picture is new when it leaves.
TEST_F(FairPlay, AnotherClocksWordShortensNoDelay) {
  constexpr Duration kSlowBy = 10s;
  Encoder game(machine, "game", {.buffering = kSlowBy, .basis = Basis::declared});
  rig.world.run_for(1s);
  const OutputOptions options{.cameras = {"game"}, .mode = OutputMode::complete};
  OutputOptions behind = options;
  behind.behind = 20s + kSlowBy + kFairPlayLead;
  Spectator recorder(rig, "recorder", options, key_with(20s));
  Spectator feed(rig, "feed", behind, key_with(20s));
  Reading reading(rig, "reader", key_with(20s));
  rig.world.run_for(1s);
  game.begin_take();
  rig.world.run_for(25s);
  reading.list({{"game"}});
  EXPECT_THAT(reading.fetch("game", Range::of(game.taken.front())), IsEmpty());
  rig.world.run_for(100ms);
  EXPECT_EQ(reading.standing_of("game", game.taken.front()), Standing::pending);
  game.end_take();
  rig.world.run_for(40s);
  for (const Spectator* guest : {&recorder, &feed}) {
    EXPECT_EQ(Fates(guest->groups, game.taken).released, game.taken.size());
    EXPECT_THAT(guest->ages, testing::Each(testing::Ge(20s + kSlowBy)));
  }
  feed.expect_steady_at(behind.behind);
}

TEST_F(FairPlay, AKeyWithADelayGetsNoYoungerFrameByAnyPath) {
  rig.world.run_for(40s);
  Spectator live(rig, "live", {}, key_with(30s));
  Spectator replay(rig, "replay", {.mode = OutputMode::complete, .rewind = 10s, .patience = 5s}, key_with(30s));
  Reading reading(rig, "reader", key_with(30s));
  const Position young = machine.saved.back();
  reading.list({{"camera"}});
  EXPECT_EQ(reading.standing_of("camera", young), Standing::pending);
  EXPECT_THAT(reading.fetch("camera", Range::of(young)), IsEmpty());
  bool has_looked_it_up = false;
  replay.output->fetch("camera", young.run, young.index,
                       [&](const Result<Frame>& frame) { has_looked_it_up = !!frame; });

  Host& host = reading.computer.start_process("grabber", key_with(30s));
  ClusterTime newest{};
  for (const Rig::Seat& seat : rig.seats) {
    Grabber grabber(host, seat.computer->address(), young.run);
    rig.world.run_for(200ms);
    newest = std::max(newest, grabber.newest);
    EXPECT_LE(newest, reading.now() - 30s);
  }
  EXPECT_GT(newest, reading.now() - 31s);

  rig.world.run_for(40s);
  EXPECT_FALSE(has_looked_it_up);
  EXPECT_THAT(live.ages, IsEmpty());
  EXPECT_THAT(live.output->problem(), HasSubstr("only 30 s behind"));
  EXPECT_EQ(Fates(replay.groups, {young}).released, 1);
  EXPECT_THAT(replay.ages, testing::Each(testing::Ge(30s)));
  EXPECT_THAT(reading.ever_said, testing::ElementsAre(Standing::held, Standing::pending));
}

}  // namespace
}  // namespace framealign::rig
