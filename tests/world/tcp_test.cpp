#include <gtest/gtest.h>

#include <cmath>

#include "testbed/world/byte_ranges.h"
#include "testbed/world/world.h"

// The expected figures are TCP's own: its first window, its timers, and the law that ties CUBIC's rate to loss.
namespace framealign::sim {
namespace {

constexpr size_t kPacket = 1448;

struct Tcp : testing::Test, Link::Handler {
  void connect(Duration round_trip) {
    a.up.delay = a.down.delay = round_trip / 2;
    b.up.delay = b.down.delay = 0ns;
    listener = *b.start_process().listen(b.address(), [this](std::unique_ptr<Link> link) {
      accepted = std::move(link);
      return this;
    });
    link = sender.connect(b.address(), *this);
    world.run_for(1s);
  }
  void on_message(Message& message) override {
    received += message.payload.size() + kEnvelopeBytes;
    if (!first_arrival) first_arrival = world.now();
  }
  void on_closed(const std::string& /*reason*/) override { closed = true; }

  void send_packets(size_t count) const {
    for (; count > 0; --count) link->send(1, {}, Bytes::stand_in({}, kPacket - kEnvelopeBytes));
  }
  // Offers a steady rate, in a message every 10 ms, and gives the rate that arrived.
  double carried_mbps(double offered_mbps, Duration span) {
    const size_t before = received;
    for (const TrueTime end = world.now() + span; world.now() < end; world.run_for(10ms)) {
      link->send(1, {}, Bytes::stand_in({}, static_cast<size_t>(offered_mbps * 1250)));
    }
    return static_cast<double>(received - before) * 8e-6 / to_seconds(span);
  }

  World world;
  Computer& a = world.add_computer("a");
  Computer& b = world.add_computer("b");
  Process& sender = a.start_process();
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Link> accepted;
  std::unique_ptr<Link> link;
  size_t received = 0;
  std::optional<TrueTime> first_arrival;
  bool closed = false;
};

TEST_F(Tcp, SlowStartDoublesFromTenPackets) {
  world.tcp.bbr = false;
  connect(100ms);
  send_packets(1000);
  for (const size_t packets : {10U, 30U, 70U, 150U}) {
    world.run_for(100ms);
    EXPECT_EQ(received, packets * kPacket);
  }
}

TEST_F(Tcp, CubicTakesLossForCongestion) {
  world.tcp.bbr = false;
  connect(20ms);
  a.up.congestion.loss = 0.01;
  const double law_mbps = kPacket * 8e-6 / 0.02 * std::sqrt(1.5 / 0.01);
  EXPECT_NEAR(carried_mbps(50, 60s), law_mbps, law_mbps / 4);
}

TEST_F(Tcp, BbrDoesNotAndTheFactsShowTheLoss) {
  connect(20ms);
  a.up.congestion.loss = 0.01;
  EXPECT_GT(carried_mbps(50, 20s), 49);
  const LinkFacts facts = link->facts();
  EXPECT_NEAR(static_cast<double>(facts.packets_resent) / static_cast<double>(facts.packets_sent), 0.01, 0.002);
  EXPECT_EQ(facts.least_round_trip, 20ms);
  EXPECT_GT(facts.in_flight_bytes, 0U);
  EXPECT_EQ(facts.unsent_bytes + facts.in_flight_bytes + facts.delivered_bytes, 2000 * (62'500 + kEnvelopeBytes));
}

TEST_F(Tcp, ALonePacketIsAcknowledgedLateUnlessAnAnswerCarriesThat) {
  connect(20ms);
  send_packets(1);
  world.run_for(59ms);
  EXPECT_EQ(link->facts().delivered_bytes, 0U);
  world.run_for(2ms);
  EXPECT_EQ(link->facts().delivered_bytes, kPacket);
  send_packets(1);
  world.run_for(11ms);
  accepted->send(2, {}, {});
  world.run_for(11ms);
  EXPECT_EQ(link->facts().delivered_bytes, 2 * kPacket);
  EXPECT_EQ(link->facts().silence, 1ms);
}

TEST_F(Tcp, AnOutageCostsAProbeAndThenTimeoutsThatDouble) {
  world.longest_retransmit_wait = 120s;
  connect(10ms);
  const TrueTime sent = world.now();
  a.cut_off();
  send_packets(8);
  world.run_for(1s);
  a.heal();
  world.run_for(2s);
  EXPECT_EQ(received, 8 * kPacket);
  EXPECT_NEAR(to_ms(first_arrival.value() - sent), 22 + 210 + 420 + 840 + 5, 3);
}

TEST_F(Tcp, AFiniteQueueDropsAndBoundsTheWait) {
  world.tcp.bbr = false;
  connect(10ms);
  b.down.mbps = 20;
  b.down.queue_limit = 10ms;
  EXPECT_NEAR(carried_mbps(40, 20s), 19.5, 0.6);
  EXPECT_GT(link->facts().packets_resent, 10U);
  EXPECT_LT(link->facts().round_trip, 30ms);
}

TEST_F(Tcp, EveryByteAndTheCloseArriveThroughHeavyLossBothWays) {
  connect(30ms);
  a.up.congestion = a.down.congestion = {.queue = 5ms, .loss = 0.2, .burst_loss = 0.1, .burst = 20ms};
  send_packets(2000);
  link.reset();
  EXPECT_TRUE(world.run_until([&] { return closed; }, 10min));
  EXPECT_EQ(received, 2000 * kPacket);
}

TEST(LossBursts, TakeTheirShareOfTimeInWholeBursts) {
  int lost_ms = 0;
  for (Duration now{}; now < 1000s; now += 1ms) {
    const bool lost = in_loss_burst(7, now, 20ms, 0.05);
    ASSERT_EQ(lost, in_loss_burst(7, now - now % 20ms, 20ms, 0.05));
    lost_ms += lost ? 1 : 0;
  }
  EXPECT_NEAR(lost_ms, 50'000, 3000);
}

TEST(ByteRanges, JoinWhereTheyTouchAndCountEachByteOnce) {
  ByteRanges ranges;
  for (const ByteRange range : {ByteRange{10, 20}, {40, 50}, {15, 30}, {30, 35}}) ranges.add(range);
  EXPECT_EQ(ranges.bytes(), 35U);
  ranges.drop_before(12);
  EXPECT_EQ(ranges.front().begin, 12U);
  EXPECT_EQ(ranges.front().end, 35U);
  EXPECT_EQ(ranges.bytes(), 33U);
}

}  // namespace
}  // namespace framealign::sim
