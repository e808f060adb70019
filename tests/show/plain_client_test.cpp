#include <gmock/gmock.h>

#include <algorithm>

#include "base/wire/group_messages.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

constexpr Duration kOneFrame = 16700us;

class PlainClientTest : public testing::Test {
 protected:
  // Runs the world, and widens the range of how late each viewer's frames were handed over.
  void watch_for(Duration time) {
    for (Duration passed{}; passed < time; passed += 1ms) {
      rig_.world.run_for(1ms);
      const auto now = rig_.seats[witness_].node->cluster_now();
      ASSERT_TRUE(now.has_value());
      for (; seen_ < viewer_->groups.size(); ++seen_) {
        const Duration late = now.value_or(ClockReading{}).estimate - viewer_->groups[seen_].due;
        earliest_ = std::min(earliest_, late);
        latest_ = std::max(latest_, late);
      }
    }
  }

  // Each node in turn is cut off, so the viewer's own is among them.
  void cut_each_node(const std::function<void(sim::Computer& node)>& cut) {
    watch_for(2s);
    for (size_t node = 0; node < rig_.seats.size(); ++node) {
      witness_ = (node + 1) % rig_.seats.size();
      cut(*rig_.seats[node].computer);
      watch_for(2s);
      rig_.seats[node].computer->heal();
      viewer_->computer.heal();
      watch_for(5s);
    }
    EXPECT_GT(viewer_->frames(), 22 * 50 - 25);
    EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
    EXPECT_GT(earliest_, -1ms);
  }

  // A queue builds up, too slowly to pass for silence, stands, and drains. Returns how late groups were once it had
  // stood.
  Duration queue_up(sim::LinkDirection& lane, Duration most) {
    for (lane.delay = 0ms; lane.delay < most; lane.delay += 1ms) watch_for(5ms);
    watch_for(500ms);
    latest_ = Duration::min();
    watch_for(500ms);
    const Duration late = latest_;
    for (; lane.delay > 0ms; lane.delay -= 1ms) watch_for(5ms);
    watch_for(5s);
    return late;
  }

  void expect_it_to_leave_each_late_node() {
    watch_for(2s);
    for (size_t node = 0; node < rig_.seats.size(); ++node) {
      witness_ = (node + 1) % rig_.seats.size();
      EXPECT_LT(queue_up(rig_.seats[node].computer->up, 52ms), kOneFrame);  // any more, and the node would be blind
    }
    EXPECT_GT(viewer_->frames(), 21 * 50 - 25);
    EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
  }

  Rig rig_;
  Machine& machine_ = rig_.on_air(rig_.add_machine());
  Viewer* viewer_ = nullptr;
  size_t witness_ = 0;
  size_t seen_ = 0;
  Duration earliest_ = Duration::max();
  Duration latest_ = Duration::min();
};

TEST_F(PlainClientTest, ALeadAndAStandbyHideASilentNode) {
  viewer_ = &rig_.add_viewer({.through_node = true});
  cut_each_node([](sim::Computer& node) { node.cut_off(); });
  EXPECT_LT(latest_, kOneFrame / 4);
}

TEST_F(PlainClientTest, OneLinkWithNoLeadSkipsNothing) {
  viewer_ = &rig_.add_viewer({.through_node = true, .standby = false, .lead = 0ms});
  cut_each_node([](sim::Computer& node) { node.cut_off(); });
  EXPECT_GT(latest_, kOneFrame);
  EXPECT_LT(latest_, 3 * kOneFrame);
}

// This is also what our client meets at a node that does not know of them.
TEST_F(PlainClientTest, SkipsNothingWithoutEarlyFrames) {
  viewer_ = &rig_.add_viewer({.through_node = true, .standby = false, .lead = 0ms, .early_frames = false});
  cut_each_node([](sim::Computer& node) { node.cut_off(); });
  EXPECT_LT(latest_, 3 * kOneFrame);
}

TEST_F(PlainClientTest, AStandbyTakesOverFromANodeWhoseGroupsKeepComingLate) {
  viewer_ = &rig_.add_viewer({.through_node = true, .lead = 0ms});
  viewer_->computer.up.delay = 25ms;  // so a Watch takes longer than the wait for the next group
  expect_it_to_leave_each_late_node();
}

TEST_F(PlainClientTest, OneLinkLeavesANodeWhoseGroupsKeepComingLate) {
  viewer_ = &rig_.add_viewer({.through_node = true, .standby = false, .lead = 0ms});
  expect_it_to_leave_each_late_node();
}

TEST_F(PlainClientTest, OneLinkIsKeptWhileTheQueueIsItsOwn) {
  viewer_ = &rig_.add_viewer({.through_node = true, .standby = false, .lead = 0ms});
  watch_for(2s);
  const uint64_t moves = rig_.world.count_of("plain_client_moved");
  queue_up(viewer_->computer.down, 70ms);
  EXPECT_EQ(rig_.world.count_of("plain_client_moved"), moves);
  EXPECT_GT(viewer_->frames(), 8 * 50);
  EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
}

TEST_F(PlainClientTest, OneLinkDoesNotWaitOnANodeThatDiedAMomentAgo) {
  viewer_ = &rig_.add_viewer({.through_node = true, .standby = false, .lead = 0ms});
  for (size_t turn = 0; turn < 12; ++turn) {
    sim::Computer& dead = *rig_.seats[turn % 3].computer;
    rig_.world.run_for(3s);
    viewer_->computer.cut_off_from(dead);
    rig_.world.run_for(300ms);
    viewer_->computer.cut_off_from(*rig_.seats[(turn + 1 + turn / 6) % 3].computer);
    rig_.world.run_for(500ms);
    viewer_->computer.heal();
  }
  EXPECT_GT(viewer_->frames(), 45 * 50);
  EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
}

TEST_F(PlainClientTest, LeavesANodeThatCannotHearIt) {
  viewer_ = &rig_.add_viewer({.through_node = true});
  cut_each_node([this](sim::Computer& node) { viewer_->computer.cut_off_from(node, true); });
  EXPECT_LT(latest_, kOneFrame);
}

TEST_F(PlainClientTest, ALoneNodeTakesOverFromACursorWithNoLoss) {
  rig_.seats[0].computer->lose_power();
  rig_.seats[1].computer->lose_power();
  const Viewer& first = rig_.add_viewer({});
  rig_.world.run_for(5s);
  const Viewer& heir = rig_.add_viewer(
      {.nodes = {rig_.seats[2].computer->address()}, .through_node = true, .cursor = first.output->cursor()});
  rig_.world.run_for(2s);
  EXPECT_GE(heir.frames(), 99);
}

TEST_F(PlainClientTest, ItsProblemFollowsTheCause) {
  for (Rig::Seat& seat : rig_.seats) seat.node.reset();
  for (const bool standby : {true, false}) {
    Viewer& viewer = rig_.add_viewer({.through_node = true, .standby = standby});
    rig_.world.run_for(5s);
    EXPECT_THAT(viewer.output->problem(), testing::HasSubstr("refused"));
    viewer.computer.cut_off();
    rig_.world.run_for(10s);
    EXPECT_THAT(viewer.output->problem(), testing::HasSubstr("does not answer"));
  }
}

// Simulated links share a cable evenly. On a real one, groups wait behind all that repair has sent.
TEST_F(PlainClientTest, RepairKeepsLittleOnTheWay) {
  constexpr double kMbps = 200;
  rig_.world.run_for(100s);
  for (const Rig::Seat& seat : rig_.seats) seat.computer->up.mbps = kMbps;
  const auto on_the_way = [this] {
    uint64_t all = machine_.computer.sent.messages - machine_.computer.received.messages;
    for (const Rig::Seat& seat : rig_.seats) all += seat.computer->sent.messages - seat.computer->received.messages;
    return static_cast<double>(all);
  };
  double most = 0;
  for (size_t node = 0; node < 2; ++node) {
    rig_.seats[node].computer->lose_power();
    rig_.seats[node].drive->contents() = {};
    rig_.start_node(node);
    rig_.world.run_for(500ms);
    const double lost = on_the_way();
    for (Duration passed{}; passed < 15s; passed += 1ms) {
      rig_.world.run_for(1ms);
      most = std::max(most, on_the_way() - lost);
    }
  }
  const double queue_ms = most * 20'000 * 8 / kMbps / 1000;  // most are frames
  EXPECT_GT(queue_ms, 5);
  EXPECT_LT(queue_ms, 40);
}

TEST_F(PlainClientTest, ANodePullsACameraOnceForAllItsClients) {
  const auto received_by_nodes = [this] {
    uint64_t bytes = 0;
    for (const Rig::Seat& seat : rig_.seats) bytes += seat.computer->received.bytes;
    return bytes;
  };
  for (int viewer = 0; viewer < 24; ++viewer) viewer_ = &rig_.add_viewer({.through_node = true});
  rig_.world.run_for(2s);
  const uint64_t before = received_by_nodes();
  rig_.world.run_for(10s);
  // The camera makes 10 MB. Its two holders get that from the agent, and the third node from one of them.
  EXPECT_NEAR(static_cast<double>(received_by_nodes() - before), 32e6, 3e6);
  EXPECT_GT(viewer_->frames(), 550);
}

TEST_F(PlainClientTest, AWatchMayEndBeforeItsLeadButNotAskForTooMuch) {
  constexpr size_t kBytesAfterLead = 12;
  const auto goodbye_to = [this](Duration lead, size_t bytes_left_off) {
    Caller& caller = rig_.call_node({.purpose = Purpose::watch, .name = "caller"});
    const auto body = wire::encode(
        Watch{.cameras = {"camera"}, .delay = kDefaultDelay, .lead_ns = {static_cast<uint64_t>(lead.count())}});
    caller.link->send(static_cast<uint8_t>(Watch::kType), ByteView(body).first(body.size() - bytes_left_off), {});
    rig_.world.run_for(1s);
    return caller.goodbye;
  };
  EXPECT_EQ(goodbye_to(kMaxGroupLead, 0), "");
  EXPECT_EQ(goodbye_to(kMaxGroupLead, kBytesAfterLead), "");
  EXPECT_EQ(goodbye_to(1h, sizeof(Duration) + kBytesAfterLead), "");
  EXPECT_EQ(goodbye_to(kMaxGroupLead + 1ns, 0), "the lead must be from 0 to 50 ms");
  EXPECT_EQ(goodbye_to(-1ns, 0), "the lead must be from 0 to 50 ms");
}

}  // namespace
}  // namespace framealign::rig
