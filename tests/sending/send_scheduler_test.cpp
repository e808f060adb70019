#include "node/sending/send_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/core/forwarding_host.h"
#include "testbed/world/world.h"

namespace framealign {
namespace {

constexpr double kWire = 100e6;  // bytes a second
constexpr double kAllItCan = 10 * kWire;
constexpr size_t kFrameBytes = 16'000;
constexpr Duration kStep = 1ms;

// A sender whose frames come at a steady rate, and its link.
struct Sender {
  Sender(Host& host, SendScheduler& scheduler, Precedence precedence, double rate)
      : host(host),
        precedence(precedence),
        rate(rate),
        flow(scheduler, [this] { return facts(); }, [this] { send(); }) {}

  LinkFacts facts() const {
    if (switch_queue != nullptr) return {.in_flight_bytes = unsent};
    if (train_rate == 0) return {.unsent_bytes = unsent};
    const bool has_trains = flow.meter().delivered() > 2 * kFrameBytes;
    return {.unsent_bytes = unsent, .carrier = LinkFacts::Carrier::lane, .train_rate = has_trains ? train_rate : 0};
  }

  void send() {
    for (; owed >= kFrameBytes && flow.may_send(precedence, host.now()); owed -= kFrameBytes) {
      flow.note_sent(kFrameBytes, host.now());
      unsent += kFrameBytes;
      if (switch_queue != nullptr) switch_queue->push_back(this);
    }
  }

  Host& host;
  Precedence precedence;
  double rate;
  double link_rate = kAllItCan;
  double train_rate = 0;                        // if it is a lane
  std::deque<Sender*>* switch_queue = nullptr;  // if its frames wait for the wire after they have left the socket
  double owed = 0;
  size_t unsent = 0;
  double delivered = 0;  // in the last run, as a share of the wire
  SendScheduler::Flow flow;
};

// A simulated one sends for nothing.
class CostlyHost final : public ForwardingHost {
 public:
  using ForwardingHost::ForwardingHost;
  Strain strain() const override { return {.seconds_per_byte = 1e-9 / cores}; }

  int cores = 1;
};

class SendSchedulerTest : public testing::Test {
 protected:
  Sender& add(Precedence precedence, double rate) { return senders_.emplace_back(host_, scheduler_, precedence, rate); }

  // The wire gives its links equal turns, as TCP does.
  void carry(Duration span) {
    constexpr size_t kPacket = 1000;
    auto room = static_cast<int64_t>(wire_ * to_seconds(kStep));
    bool moved = true;
    for (size_t round = 1; room > 0 && std::exchange(moved, false); ++round) {
      for (Sender& sender : senders_) {
        if (sender.unsent == 0 || static_cast<double>(round * kPacket) > sender.link_rate * to_seconds(kStep)) continue;
        sender.unsent -= kPacket;
        sender.delivered += kPacket / to_seconds(span) / kWire;
        room -= kPacket;
        moved = true;
      }
    }
  }

  void carry_in_order(Duration span) {
    for (switch_room_ += wire_ * to_seconds(kStep); switch_room_ >= kFrameBytes && !switch_queue_.empty();
         switch_room_ -= kFrameBytes) {
      switch_queue_.front()->unsent -= kFrameBytes;
      switch_queue_.front()->delivered += kFrameBytes / to_seconds(span) / kWire;
      switch_queue_.pop_front();
    }
    switch_room_ = std::min<double>(switch_room_, kFrameBytes);
  }

  void run_for(Duration span) {
    for (Sender& sender : senders_) sender.delivered = 0;
    for (Duration done{}; done < span; done += kStep) {
      for (Sender& sender : senders_) {
        sender.owed += sender.rate * to_seconds(kStep);
        sender.send();
      }
      switch_queue_.empty() ? carry(span) : carry_in_order(span);
      if (switch_queue_.empty()) last_lull_ = host_.now();
      longest_without_lull_ = std::max(longest_without_lull_, host_.now() - last_lull_);
      world_.run_for(kStep);
    }
  }

  void settle_and_run() {
    run_for(2s);
    run_for(4s);
  }

  sim::World world_;
  CostlyHost host_{world_.add_computer("node").start_process()};
  SendScheduler scheduler_{host_};
  std::deque<Sender> senders_;
  double wire_ = kWire;
  std::deque<Sender*> switch_queue_;
  double switch_room_ = 0;
  MachineTime last_lull_ = host_.now();
  Duration longest_without_lull_{};
};

TEST_F(SendSchedulerTest, AReaderInHasteGetsABurstOfKeyframesInOneTurn) {
  Sender& live = add(precedence_of_live(0), kWire);
  live.flow.note_haste(true, host_.now());
  live.owed = 200 * kFrameBytes;
  live.send();
  EXPECT_EQ(live.unsent, 200 * kFrameBytes);
}

TEST_F(SendSchedulerTest, AHeavyRecorderKeepsUpBesideAReaderInHaste) {
  wire_ = kAllItCan;
  Sender& live = add(precedence_of_live(0), kWire / 10);
  const Sender& recorder = add(Precedence::recorder, 4 * kWire);
  for (int second = 0; second < 8; ++second) {
    live.flow.note_haste(true, host_.now());
    run_for(1s);
  }
  EXPECT_LT(recorder.owed, recorder.rate / 10);
}

TEST_F(SendSchedulerTest, RecordersCatchUpGentlyOnlyWhileAReaderIsInHaste) {
  wire_ = kAllItCan;
  Sender& live = add(precedence_of_live(0), kWire / 10);
  const Sender& one = add(Precedence::recorder, kAllItCan);
  const Sender& other = add(Precedence::recorder, kAllItCan);
  live.flow.note_haste(true, host_.now());
  run_for(1s);
  EXPECT_NEAR(one.delivered + other.delivered, 3.15, 0.2);
  EXPECT_GT(std::min(one.delivered, other.delivered), 1);
  run_for(1s);
  run_for(1s);
  EXPECT_GT(one.delivered + other.delivered, 6);
}

TEST_F(SendSchedulerTest, BesideAReaderInHasteRecordersGetMoreOfANodeWithMoreCores) {
  wire_ = kAllItCan;
  host_.cores = 2;
  Sender& live = add(precedence_of_live(0), kWire / 10);
  const Sender& one = add(Precedence::recorder, kAllItCan);
  const Sender& other = add(Precedence::recorder, kAllItCan);
  live.flow.note_haste(true, host_.now());
  run_for(1s);
  EXPECT_NEAR(one.delivered + other.delivered, 6.3, 0.4);
}

TEST_F(SendSchedulerTest, OneLiveLinkGetsAllThatItNeedsBesideManyReplays) {
  const Sender& live = add(precedence_of_live(0), 0.6 * kWire);
  for (int replay = 0; replay < 10; ++replay) add(Precedence::replay, kAllItCan);
  settle_and_run();
  EXPECT_LT(live.owed, live.rate * 0.1);
  for (const Sender& replay : senders_) EXPECT_GT(replay.delivered, 0.03);
}

TEST_F(SendSchedulerTest, EachPrecedenceGetsOnlyWhatTheHigherOnesLeave) {
  const Sender& repair = add(Precedence::repair, kAllItCan);
  const Sender& replay = add(Precedence::replay, kAllItCan);
  const Sender& recorder = add(Precedence::recorder, 0.2 * kWire);
  const Sender& live = add(precedence_of_live(0), 0.5 * kWire);
  settle_and_run();
  EXPECT_NEAR(live.delivered, 0.5, 0.01);
  EXPECT_NEAR(recorder.delivered, 0.2, 0.01);
  EXPECT_GT(replay.delivered, 0.2);
  EXPECT_LT(repair.delivered, 0.03);
}

TEST_F(SendSchedulerTest, AQueueBehindASwitchMakesRecordersGiveWayAndLeaveLulls) {
  for (int output = 0; output < 6; ++output) add(precedence_of_live(0), 0.1 * kWire).switch_queue = &switch_queue_;
  Sender& recorder = add(Precedence::recorder, kAllItCan);
  recorder.switch_queue = &switch_queue_;
  run_for(5s);
  longest_without_lull_ = 0s;
  run_for(10s);
  EXPECT_NEAR(senders_.front().delivered, 0.1, 0.002);
  EXPECT_GT(recorder.delivered, 0.3);
  EXPECT_LT(longest_without_lull_, 2s);
}

TEST_F(SendSchedulerTest, ARecorderStillMovesWhileLiveFramesFillTheWire) {
  add(precedence_of_live(0), 1.2 * kWire);
  const Sender& recorder = add(Precedence::recorder, kAllItCan);
  const Sender& repair = add(Precedence::repair, kAllItCan);
  settle_and_run();
  EXPECT_GT(recorder.delivered, 0.01);
  EXPECT_LT(recorder.delivered + repair.delivered, 0.05);
}

TEST_F(SendSchedulerTest, AReaderThatIsAboutToLoseItsHistoryGoesBeforeRecorders) {
  add(Precedence::recorder, kAllItCan);
  const Sender& expiring = add(Precedence::expiring, 0.8 * kWire);
  settle_and_run();
  EXPECT_GT(expiring.delivered, 0.79);
}

TEST_F(SendSchedulerTest, APreviewGivesWayToTheSwitcher) {
  const Sender& preview = add(precedence_of_live(-1), 0.7 * kWire);
  const Sender& switcher = add(precedence_of_live(1), 0.7 * kWire);
  settle_and_run();
  EXPECT_LT(switcher.owed, switcher.rate * 0.1);
  EXPECT_GT(preview.delivered, 0.2);
  EXPECT_TRUE(preview.flow.contested(host_.now()));
  EXPECT_FALSE(switcher.flow.contested(host_.now()));
}

TEST_F(SendSchedulerTest, ANarrowLinkHoldsLittleAndCostsARecorderNothing) {
  Sender& narrow = add(precedence_of_live(0), 0.2 * kWire);
  narrow.link_rate = 0.1 * kWire;
  const Sender& recorder = add(Precedence::recorder, 0.5 * kWire);
  run_for(6s);
  EXPECT_NEAR(narrow.delivered, 0.1, 0.005);
  EXPECT_LT(narrow.flow.meter().queue_time(), 100ms);
  EXPECT_LT(recorder.owed, recorder.rate * 0.2);
}

TEST_F(SendSchedulerTest, ANarrowLinkPassesForTheWireOnlyUntilAnotherLaneShowsRoom) {
  Sender& narrow = add(precedence_of_live(1), 0.2 * kWire);
  narrow.train_rate = narrow.link_rate = 0.1 * kWire;
  run_for(2s);
  ASSERT_LT(scheduler_.allowance(), narrow.link_rate);
  Sender& lesser = add(precedence_of_live(0), 0.3 * kWire);
  lesser.train_rate = kWire;
  run_for(500ms);
  EXPECT_LT(lesser.owed, lesser.rate * 0.1);
  EXPECT_FALSE(scheduler_.wire_is_full(host_.now()));
}

TEST_F(SendSchedulerTest, AFullWireStaysFullThoughTheLaneThatGivesWayHasNoQueue) {
  Sender& preview = add(precedence_of_live(-1), 0.7 * kWire);
  Sender& switcher = add(precedence_of_live(1), 0.7 * kWire);
  preview.train_rate = kWire;
  switcher.train_rate = kWire / 2;
  settle_and_run();
  EXPECT_LT(switcher.owed, switcher.rate * 0.1);
  EXPECT_TRUE(preview.flow.contested(host_.now()));
}

TEST_F(SendSchedulerTest, PaddingLeavesLittleAheadOfAnUrgentFrame) {
  Sender& padding = add(precedence_of_padding(0), kAllItCan);
  padding.link_rate = 0.1 * kWire;
  settle_and_run();
  EXPECT_GT(padding.delivered, 0.085);
  EXPECT_LT(padding.flow.meter().queue_time(), 30ms);
}

TEST_F(SendSchedulerTest, ANewLinkThatIsWideSoonRunsAtItsRate) {
  wire_ = kAllItCan;
  const Sender& live = add(precedence_of_live(0), kAllItCan);
  run_for(50ms);
  EXPECT_GT(live.delivered, 7);
}

TEST_F(SendSchedulerTest, AFlowThatEndsWhileItWaitsIsForgotten) {
  const Sender& recorder = add(Precedence::recorder, 0.5 * kWire);
  add(precedence_of_live(0), kAllItCan);
  run_for(1s);
  senders_.pop_back();
  settle_and_run();
  EXPECT_LT(recorder.owed, 2 * kFrameBytes);
  EXPECT_FALSE(scheduler_.wire_is_full(host_.now()));
}

}  // namespace
}  // namespace framealign
