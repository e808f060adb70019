#include <gtest/gtest.h>

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

constexpr size_t kMegabyte = 1'000'000;

struct Peer : Link::Handler {
  explicit Peer(World& in) : world(in) {}
  void on_message(Message& message) override {
    types.push_back(message.type);
    bodies.emplace_back(reinterpret_cast<const char*>(message.body.data()), message.body.size());
    times.push_back(world.now());
  }
  void on_closed(const std::string& reason) override { closed = reason; }
  void send(uint8_t type, size_t size = 0) const { link->send(type, bytes_of("body"), Bytes::stand_in({}, size)); }

  World& world;
  std::unique_ptr<Link> link;
  std::vector<uint8_t> types;
  std::vector<std::string> bodies;
  std::vector<TrueTime> times;
  std::string closed;
};

struct Network : testing::Test {
  void SetUp() override {
    listener = *serving.listen(b.address(), [this](std::unique_ptr<Link> link) {
      server.link = std::move(link);
      return &server;
    });
    client.link = calling.connect(b.address(), client);
    echo = *serving.open_datagrams({.bind = b.address()}, [this](const Datagram& datagram) {
      stamps.push_back(datagram.received);
      datagram.reply(datagram.bytes);
    });
    prober = *calling.open_datagrams({}, [this](const Datagram&) { answers.push_back(world.now()); });
    world.run_for(1s);
  }
  void probe() const { prober->send(b.address(), bytes_of("probe")); }

  World world;
  Computer& a = world.add_computer("a");
  Computer& b = world.add_computer("b", {.drift_ppm = 100});
  Process& calling = a.start_process("caller", {.key_name = "studio", .role = Role::agent});
  Process& serving = b.start_process();
  Peer client{world};
  Peer server{world};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<DatagramSocket> echo;
  std::unique_ptr<DatagramSocket> prober;
  std::vector<MachineTime> stamps;
  std::vector<TrueTime> answers;
  const TrueTime start{1s};
};

TEST_F(Network, DeliversInOrderAfterTheDelayAndNamesThePeer) {
  a.up.delay = 3ms;
  client.send(1);
  client.send(2);
  world.run_for(1s);
  EXPECT_EQ(server.types, (std::vector<uint8_t>{1, 2}));
  EXPECT_EQ(server.bodies[1], "body");
  EXPECT_EQ(server.times[0], start + 3050us);
  EXPECT_EQ(server.link->peer().key_name, "studio");
}

struct LaneEnd : PacketPort::Handler {
  explicit LaneEnd(Peer& peer) : port(peer.link->open_lane(1, *this)) {}
  void on_packet(ByteView bytes, size_t /*size*/, MachineTime arrived) override {
    numbers.push_back(static_cast<uint8_t>(bytes[0]));
    stamps.push_back(arrived);
  }
  void on_packets_read() override {}
  void send(uint8_t count) const {
    for (uint8_t number = 0; number < count; ++number) port->send({{std::as_bytes(std::span(&number, 1))}}, 1242);
    port->flush();
  }

  std::unique_ptr<PacketPort> port;
  std::vector<uint8_t> numbers;
  std::vector<MachineTime> stamps;
};

TEST_F(Network, ALaneSpreadsOutAtACapAndOverflowsItsQueue) {
  const LaneEnd dialer(client);
  LaneEnd acceptor(server);
  b.set_link_mbps(10);  // a packet each millisecond
  b.down.queue_limit = 4500us;
  dialer.send(20);
  world.run_for(1s);
  ASSERT_EQ(acceptor.numbers, (std::vector<uint8_t>{0, 1, 2, 3, 4}));
  EXPECT_NEAR(to_ms(acceptor.stamps.back() - acceptor.stamps.front()), 4, 0.01);
}

TEST_F(Network, ALaneAnswersOnlyOnceItHasHeardAndCanBeBlockedOrReordered) {
  LaneEnd dialer(client);
  LaneEnd acceptor(server);
  a.up.largest_packet = 1000;
  dialer.send(1);
  world.run_for(1s);
  acceptor.send(1);
  world.run_for(1s);
  EXPECT_TRUE(dialer.numbers.empty() && acceptor.numbers.empty());
  a.up.largest_packet = SIZE_MAX;
  a.down.congestion.reordered = 0.2;
  dialer.send(1);
  world.run_for(1s);
  acceptor.send(100);
  world.run_for(1s);
  EXPECT_EQ(dialer.numbers.size(), 100U);
  EXPECT_FALSE(std::ranges::is_sorted(dialer.numbers));
}

TEST_F(Network, KeepsOrderThroughJitterAndLoss) {
  a.up.congestion = {.floor = 1ms, .queue = 20ms, .loss = 0.2};
  for (uint8_t i = 0; i < 200; ++i) {
    client.send(i, 5000);
    world.run_for(1ms);
  }
  world.run_for(60s);
  EXPECT_EQ(server.types.size(), 200U);
  EXPECT_TRUE(std::ranges::is_sorted(server.types));
  EXPECT_GT(server.times.back(), start + 221ms);
}

TEST_F(Network, ACapAtEitherEndSetsTheRateAndProbesQueueBehindIt) {
  world.tcp.bbr = false;  // which would leave the link idle now and then
  for (LinkDirection* lane : {&a.up, &b.down}) {
    lane->mbps = 8;
    const TrueTime sent = world.now();
    client.send(1, kMegabyte);
    world.run_for(501ms);
    const double queued_ms = static_cast<double>(kMegabyte - client.link->facts().unsent_bytes) / 1000 - 501;
    probe();
    world.run_for(1s);
    EXPECT_GT(queued_ms, 1);
    EXPECT_NEAR(to_ms(server.times.back() - sent), 1000, 2);
    EXPECT_NEAR(to_ms(answers.back() - sent), 501 + queued_ms, 2);
    lane->mbps = 0;
  }
}

TEST_F(Network, WhatIsQueuedAtACapLeavesAtItsNewRate) {
  for (Computer* capped : {&a, &b}) {
    capped->set_link_mbps(0.01);
    client.send(1, 5000);
    world.run_for(100ms);
    const TrueTime lifted = world.now();
    const size_t before = server.times.size();
    capped->set_link_mbps(100);
    world.run_for(100ms);
    ASSERT_EQ(server.times.size(), before + 1);
    EXPECT_LT(server.times.back() - lifted, 50ms);
  }
}

TEST_F(Network, APartitionIsSilentAndTheLinkRecovers) {
  b.cut_off();
  client.send(1);
  probe();
  world.run_for(10s);
  EXPECT_TRUE(server.types.empty());
  b.heal();
  world.run_for(1s);
  EXPECT_EQ(server.types.size(), 1U);
  EXPECT_TRUE(stamps.empty());
  EXPECT_EQ(client.closed, "");
}

TEST_F(Network, AOneWayPartitionHearsUntilAcknowledgementsAreMissed) {
  b.cut_off_from(a, true);
  client.send(1);
  client.send(2, kMegabyte);
  server.send(3);
  probe();
  world.run_for(5s);
  EXPECT_EQ(server.types.size(), 1U);
  EXPECT_EQ(stamps.size(), 1U);
  EXPECT_TRUE(client.types.empty() && answers.empty());
  b.heal();
  world.run_for(1s);
  EXPECT_EQ(server.types.size(), 2U);
  EXPECT_EQ(client.types.size(), 1U);
}

TEST_F(Network, AKillClosesLinksAndRefusesNewOnes) {
  serving.kill();
  server.send(1);
  world.run_for(1ms);
  EXPECT_NE(client.closed, "");
  EXPECT_TRUE(client.types.empty());
  client.link = calling.connect(b.address(), client);
  world.run_for(1ms);
  EXPECT_EQ(client.closed, "connection refused");
}

TEST_F(Network, PowerLossIsSilentUntilTheComputerIsBack) {
  b.lose_power();
  server.link.reset();
  client.send(1);
  world.run_for(10s);
  EXPECT_EQ(client.closed, "");
  b.restore_power();
  world.run_for(1s);
  EXPECT_NE(client.closed, "");
  EXPECT_TRUE(server.types.empty());
}

TEST_F(Network, APausedPeerPushesBackAndKeepsItsReceiveStamps) {
  serving.pause();
  for (int i = 0; i < 10; ++i) client.send(1, kMegabyte);
  probe();
  world.run_for(1s);
  EXPECT_TRUE(server.types.empty());
  EXPECT_GT(client.link->queued_bytes(), 5 * kMegabyte);
  serving.resume();
  world.run_for(10ms);
  EXPECT_EQ(server.types.size(), 10U);
  EXPECT_EQ(client.link->queued_bytes(), 0U);
  EXPECT_EQ(stamps, std::vector{b.clock.at(start + 100us)});
}

TEST_F(Network, SurvivesAWindowThatShrinksWhileItIsFull) {
  world.tcp.bbr = false;
  a.up.delay = 50ms;
  serving.pause();
  client.send(1, 30 * kMegabyte);
  world.run_for(5s);  // slow start takes its time to fill it
  ASSERT_GT(client.link->facts().delivered_bytes, 16 * kMegabyte);
  a.up.mbps = 100;
  client.send(2);
  serving.resume();
  world.run_for(3s);
  EXPECT_EQ(server.types, (std::vector<uint8_t>{1, 2}));
}

TEST_F(Network, ClosingSendsWhatWasQueuedEvenBeforeTheHandshake) {
  client.link = calling.connect(b.address(), client);
  world.run_for(1s);
  server.closed.clear();
  Peer brief(world);
  brief.link = calling.connect(b.address(), brief);
  brief.send(7);
  brief.link.reset();
  world.run_for(1s);
  EXPECT_EQ(server.types, std::vector<uint8_t>{7});
  EXPECT_NE(server.closed, "");
}

TEST_F(Network, TimersFollowTheDriftingClockAndWaitOutAPause) {
  std::vector<TrueTime> fired;
  const auto timer = serving.make_timer([&] { fired.push_back(world.now()); });
  timer->set(serving.now() + 10s);
  world.run_for(11s);
  ASSERT_EQ(fired.size(), 1U);
  EXPECT_NEAR(to_ms(fired[0] - start), 9999, 0.001);
  timer->set(serving.now() + 1s);
  serving.pause();
  world.run_for(5s);
  EXPECT_EQ(fired.size(), 1U);
  serving.resume();
  world.run_for(1ms);
  EXPECT_EQ(fired.size(), 2U);
}

}  // namespace
}  // namespace framealign::sim
