#include "cluster/links/paired_link.h"

#include <gtest/gtest.h>

#include "cluster/links/sessions.h"
#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

struct Numbered {
  static constexpr auto kType = MessageType::put;
  uint64_t number = 0;
  int64_t sent_ns = 0;
  FRAMEALIGN_FIELDS(number, sent_ns)
};

// One end of a link, which numbers what it sends and checks what it gets.
struct End {
  void send(Link& link, size_t bytes) {
    wire::send(link, Numbered{sent++, to_ns(world.now())}, Bytes::stand_in({}, bytes));
  }
  void take(const Message& message) {
    if (message.type != static_cast<uint8_t>(Numbered::kType)) return;
    const auto body = wire::decode<Numbered>(message.body).value_or(Numbered{UINT64_MAX});
    EXPECT_EQ(body.number, received++);
    held_up += Duration(to_ns(world.now()) - body.sent_ns) > 60ms ? 1 : 0;
  }

  World& world;
  uint64_t sent = 0;
  uint64_t received = 0;
  uint64_t held_up = 0;
  std::optional<std::string> closed;
};

struct Served : Session {
  explicit Served(End& end) : end(end) {}
  Result<> on_message(Message& message) override {
    end.take(message);
    return {};
  }
  void on_closed(const std::string& reason) override { end.closed = reason; }
  End& end;
};

// Keeps what a node says on a bare connection.
struct Listener : Link::Handler {
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(Spare::kType)) spare = wire::decode<Spare>(message.body);
    if (message.type == static_cast<uint8_t>(Goodbye::kType)) goodbye = wire::decode<Goodbye>(message.body);
  }
  void on_closed(const std::string& /*reason*/) override { closed = true; }
  std::optional<Spare> spare;
  std::optional<Goodbye> goodbye;
  bool closed = false;
};

struct PairedLinks : testing::Test, Link::Handler {
  PairedLinks() { a.up.delay = a.down.delay = 500us; }

  void on_message(Message& message) override { client.take(message); }
  void on_closed(const std::string& reason) override { client.closed = reason; }

  void connect(bool with_spare, bool resumable = true) {
    link = std::make_unique<PairedLink>(dialer, *this);
    link->connect(b.address());
    wire::send(*link, Hello{.name = "client", .resumable = resumable});
    world.run_for(1s);
    keeps_a_spare = with_spare;
    if (with_spare) link->ask_for_spare();
    world.run_for(1s);
  }
  // Small bursts each way, whose last packets are the ones that leave TCP stuck.
  void exchange(Duration span) {
    for (const TrueTime end = world.now() + span; world.now() < end; world.run_for(5ms)) {
      if (keeps_a_spare) link->ask_for_spare();
      client.send(*link, 6000);
      server.send(*accepted, 6000);
    }
    world.run_for(3s);
  }
  std::unique_ptr<Link> dial_bare(Process& from, Listener& listener, const Hello& hello) {
    std::unique_ptr<Link> bare = from.connect(b.address(), listener);
    Hello resumable = hello;
    resumable.resumable = true;
    wire::send(*bare, resumable);
    world.run_for(100ms);
    return bare;
  }

  World world;
  Computer& a = world.add_computer("a");
  Computer& b = world.add_computer("b");
  Process& dialer = a.start_process("dialer", {.key_name = "ours", .role = Role::agent});
  Process& node = b.start_process();
  End client{world};
  End server{world};
  bool keeps_a_spare = false;
  Link* accepted = nullptr;
  Sessions sessions{node, [this](Link& opened, const Hello& /*hello*/) -> Result<std::unique_ptr<Session>> {
                      accepted = &opened;
                      wire::send(opened, Welcome{"node"});
                      return std::make_unique<Served>(server);
                    }};
  std::unique_ptr<framealign::Listener> listening = *sessions.listen(b.address());
  std::unique_ptr<PairedLink> link;
};

// Now and then both connections are stuck at once.
TEST_F(PairedLinks, ASpareCarriesOnWhileTheOtherWaitsForItsTimer) {
  const auto held_up = [&](bool with_spare) {
    a.up.congestion.loss = a.down.congestion.loss = 0;
    connect(with_spare, with_spare);
    a.up.congestion.loss = a.down.congestion.loss = 0.02;
    exchange(120s);
    return std::exchange(client.held_up, 0) + std::exchange(server.held_up, 0);
  };
  const uint64_t alone = held_up(false);
  EXPECT_GT(alone, 300);
  EXPECT_LT(held_up(true), alone / 5);
}

TEST_F(PairedLinks, EachMessageComesOnceAndInOrderThroughHeavyLossAndOutages) {
  connect(true);
  a.up.congestion = a.down.congestion = {.queue = 10ms, .loss = 0.1, .burst_loss = 0.05, .burst = 300ms};
  exchange(60s);
  a.up.congestion = a.down.congestion = {};
  world.run_for(120s);
  EXPECT_GT(world.count_of("link_moved_to_spare"), 20);
  EXPECT_EQ(client.received, server.sent);
  EXPECT_EQ(server.received, client.sent);
  EXPECT_FALSE(client.closed || server.closed);
}

// TCP's own timer would next try 100 ms after each of them.
TEST_F(PairedLinks, BothWaysGoOnAsSoonAsAnOutageEnds) {
  connect(false);
  for (int outage = 0; outage < 20; ++outage) {
    a.up.congestion.loss = a.down.congestion.loss = 1;
    for (int burst = 0; burst < 10; ++burst, world.run_for(50ms)) {
      client.send(*link, 6000);
      server.send(*accepted, 6000);
    }
    a.up.congestion.loss = a.down.congestion.loss = 0;
    world.run_for(60ms);
    EXPECT_EQ(client.received, server.sent);
    EXPECT_EQ(server.received, client.sent);
    world.run_for(1s);
  }
  EXPECT_FALSE(client.closed || server.closed);
}

// Nothing is acknowledged for a while, just as in an outage.
TEST_F(PairedLinks, ALinkThatWaitsBehindAnothersBurstStaysWhereItIs) {
  a.up.mbps = 5;
  a.up.queue_limit = 1s;
  connect(false);
  for (int burst = 0; burst < 5; ++burst, world.run_for(2s)) {
    for (int message = 0; message < 50; ++message, world.run_for(10ms)) client.send(*link, 500);
    a.up.pass(world.now(), 90'000);
    for (int message = 0; message < 50; ++message, world.run_for(10ms)) client.send(*link, 500);
  }
  EXPECT_EQ(server.received, client.sent);
  EXPECT_EQ(world.count_of("link_paired"), 0);
}

// The step first looks like a cut, and the spare that is dialed for that is turned down.
TEST_F(PairedLinks, APathThatGrowsInOneStepIsRenewedAtOnce) {
  connect(false);
  a.up.congestion.floor = a.down.congestion.floor = 75ms;
  for (int message = 0; message < 60; ++message, world.run_for(10ms)) client.send(*link, 500);
  ASSERT_EQ(world.count_of("link_paired"), 0);
  EXPECT_TRUE(link->renew_if_path_has_grown());
  EXPECT_FALSE(link->renew_if_path_has_grown());
  world.run_for(500ms);
  EXPECT_EQ(world.count_of("link_paired"), 2);
}

TEST_F(PairedLinks, ClosingSendsWhatWasQueued) {
  connect(true);
  client.send(*link, 500000);
  link.reset();
  world.run_for(1s);
  EXPECT_EQ(server.received, 1);
  EXPECT_TRUE(server.closed);
}

TEST_F(PairedLinks, ASpareNeedsTheTokenAndTheSameKey) {
  Listener first;
  const auto bare = dial_bare(dialer, first, {.name = "client"});
  const uint64_t token = first.spare.value_or(Spare{}).token;
  const auto is_taken = [&](Process& from, uint64_t offered) {
    Listener second;
    const auto spare = dial_bare(from, second, {.purpose = Purpose::spare, .name = "spare", .instance = offered});
    EXPECT_EQ(second.closed, second.goodbye.has_value());
    return !second.closed;
  };
  EXPECT_FALSE(is_taken(dialer, 0));
  EXPECT_FALSE(is_taken(dialer, token));
  EXPECT_FALSE(is_taken(dialer, token + (1 << 20) + 1));
  EXPECT_FALSE(is_taken(a.start_process("other", {.key_name = "theirs", .role = Role::agent}), token + 1));
  EXPECT_FALSE(first.closed);
  EXPECT_TRUE(is_taken(dialer, token + 1));
}

TEST_F(PairedLinks, MessagesThatNeverComeInTurnEndTheLink) {
  Listener first;
  const auto bare = dial_bare(dialer, first, {.name = "client"});
  Listener second;
  const auto spare =
      dial_bare(dialer, second,
                {.purpose = Purpose::spare, .name = "spare", .instance = first.spare.value_or(Spare{}).token + 1});
  wire::send(*spare, Resume{1000});
  for (int count = 0; count < 8; ++count) client.send(*spare, size_t{10} << 20);
  world.run_for(5s);
  EXPECT_EQ(server.received, 0);
  EXPECT_TRUE(first.closed);
}

}  // namespace
}  // namespace framealign::sim
