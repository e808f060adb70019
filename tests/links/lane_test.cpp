#include <gtest/gtest.h>

#include "cluster/lane/lane_link.h"
#include "cluster/lane/parity.h"
#include "cluster/links/sessions.h"
#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

struct Numbered {
  static constexpr auto kType = MessageType::put;
  uint64_t number = 0;
  int64_t sent_ns = 0;
  uint64_t hash = 0;
  FRAMEALIGN_FIELDS(number, sent_ns, hash)
};

Bytes noise(uint64_t seed, size_t size) {
  static const auto all = [] {
    auto bytes = std::make_shared<std::vector<std::byte>>(size_t{1} << 20);
    Random random(1, "noise");
    for (std::byte& byte : *bytes) byte = static_cast<std::byte>(random.next());
    return bytes;
  }();
  return {all, ByteView(*all).subspan(seed % 9973, size)};
}

// One end of a link, which numbers what it sends and checks what it gets.
struct End {
  void send(Link& link, size_t bytes) {
    const Bytes payload = noise(sent, bytes);
    wire::send(link, Numbered{sent++, to_ns(world.now()), hash_of(payload.view())}, payload);
    sent_bytes += static_cast<double>(bytes);
  }
  void take(const Message& message) {
    if (message.type != static_cast<uint8_t>(Numbered::kType)) return;
    const auto body = wire::decode<Numbered>(message.body).value_or(Numbered{UINT64_MAX});
    EXPECT_EQ(body.number, received++);
    EXPECT_EQ(body.hash, hash_of(message.payload.view()));
    worst = std::max(worst, Duration(to_ns(world.now()) - body.sent_ns));
  }

  World& world;
  uint64_t sent = 0;
  double sent_bytes = 0;
  uint64_t received = 0;
  Duration worst{};
  std::optional<std::string> closed;
  Duration answer_interval{};
};

struct Served : Session {
  explicit Served(End& end) : end(end) {}
  Result<> on_message(Message& message) override {
    end.take(message);
    return {};
  }
  void on_closed(const std::string& reason) override { end.closed = reason; }
  Duration answer_interval() const override { return end.answer_interval; }
  End& end;
};

struct Lanes : testing::TestWithParam<uint64_t>, Link::Handler {
  Lanes() { set_path(1ms, 1000, 30ms); }

  void on_message(Message& message) override { client.take(message); }
  void on_closed(const std::string& reason) override { client.closed = reason; }

  void set_path(Duration round_trip, double mbps, Duration buffer, double loss = 0) {
    for (LinkDirection* way : {&a.up, &a.down}) {
      way->delay = round_trip / 2;
      way->mbps = mbps;
      way->queue_limit = buffer;
      way->congestion.loss = loss;
    }
  }
  void connect() {
    link = std::make_unique<LaneLink>(dialer, *this);
    link->connect(b.address());
    wire::send(*link, Hello{.name = "client", .wants_lane = true});
    world.run_for(4s);
    ASSERT_NE(accepted, nullptr);
  }
  void expect_all_arrived() const {
    EXPECT_EQ(client.received, server.sent);
    EXPECT_EQ(server.received, client.sent);
    EXPECT_FALSE(client.closed || server.closed);
  }
  void exchange(Duration span) {
    for (const TrueTime end = world.now() + span; world.now() < end; world.run_for(5ms)) {
      client.send(*link, 6000);
      server.send(*accepted, 6000);
    }
  }
  // Four cameras of 8 Mbps, each with a keyframe a second. Gives the worst frame's delay.
  double play(Duration span, Duration time_to_spare = 1s) {
    server.worst = {};
    for (int frame = 0; frame < span * 240 / 1s; ++frame, world.run_for(Duration(1s) / 240)) {
      link->set_urgency({{dialer.now(), dialer.now() + time_to_spare}});
      client.send(*link, frame % 60 == 0 ? 119'000 : 15'000);
    }
    world.run_for(1s);
    expect_all_arrived();
    return to_ms(server.worst);
  }
  double overhead() const { return static_cast<double>(a.sent.bytes) / client.sent_bytes - 1; }

  World world{GetParam()};
  Computer& a = world.add_computer("a");
  Computer& b = world.add_computer("b");
  Process& dialer = a.start_process("dialer", {.key_name = "ours", .role = Role::agent});
  Process& node = b.start_process();
  End client{world};
  End server{world};
  Link* accepted = nullptr;
  Sessions sessions{node, [this](Link& opened, const Hello& /*hello*/) -> Result<std::unique_ptr<Session>> {
                      accepted = &opened;
                      wire::send(opened, Welcome{"node"});
                      return std::make_unique<Served>(server);
                    }};
  std::unique_ptr<Listener> listening = *sessions.listen(b.address());
  std::unique_ptr<LaneLink> link;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Lanes, testing::Range<uint64_t>(1, 6));

TEST_P(Lanes, EachMessageComesOnceAndInOrderThroughHeavyLossAndOutages) {
  connect();
  a.up.congestion = {.queue = 10ms, .loss = 0.1, .burst_loss = 0.05, .burst = 300ms, .reordered = 0.05};
  a.down.congestion = a.up.congestion;
  exchange(60s);
  world.run_for(3s);
  expect_all_arrived();
}

TEST_P(Lanes, ALossyLanCostsUnderTenMilliseconds) {
  set_path(1ms, 1000, 30ms, 0.05);
  connect();
  EXPECT_LT(play(20s, 10ms), 10);
}

TEST_P(Lanes, OneRepairIsEnoughWhereThereIsTimeForNoMore) {
  set_path(60ms, 1000, 30ms, 0.01);
  connect();
  play(2s, 100ms);
  EXPECT_LT(play(20s, 100ms), 96);
  EXPECT_LT(overhead(), 0.1);
}

TEST_P(Lanes, ParityGoesWithTheFrameWhereThereIsTimeForNoRepair) {
  set_path(60ms, 1000, 30ms, 0.01);
  connect();
  play(2s, 40ms);
  EXPECT_LT(play(20s, 40ms), 36);
}

TEST_P(Lanes, WithTimeToSpareOnlyWhatIsLostIsSentAgain) {
  set_path(60ms, 1000, 30ms, 0.01);
  a.up.congestion.reordered = 0.05;
  connect();
  EXPECT_LT(play(20s), 300);
  EXPECT_LT(overhead(), 0.035);
}

TEST_P(Lanes, ItPacesItselfForAMillisecondOfBuffer) {
  set_path(2ms, 48, 1ms);
  connect();
  EXPECT_LT(play(20s), 60);
  EXPECT_LT(overhead(), 0.12);
}

TEST_P(Lanes, ItKeepsItsPaceWhenALanTurnsFarAndLossy) {
  connect();
  play(3s);
  set_path(100ms, 48, 30ms, 0.05);
  EXPECT_LT(play(10s), 800);
}

TEST_P(Lanes, BothWaysGoOnAsSoonAsAnOutageEnds) {
  connect();
  for (int outage = 0; outage < 20; ++outage, world.run_for(1s)) {
    a.up.congestion.loss = a.down.congestion.loss = 1;
    exchange(500ms);
    a.up.congestion.loss = a.down.congestion.loss = 0;
    world.run_for(60ms);
    expect_all_arrived();
  }
  EXPECT_EQ(world.count_of("lane_blocked"), 0);
}

TEST_P(Lanes, WaitingBehindAnothersBurstSendsNothingTwice) {
  set_path(1ms, 5, 1s);
  connect();
  for (int burst = 0; burst < 5; ++burst, world.run_for(2s)) {
    a.up.pass(world.now(), 90'000);
    for (int message = 0; message < 50; ++message, world.run_for(10ms)) client.send(*link, 500);
  }
  expect_all_arrived();
  EXPECT_EQ(link->facts().packets_resent + world.count_of("lane_blocked"), 0);
}

TEST_P(Lanes, ReportsWaitForTheNextAnswerUnlessFramesAreUrgent) {
  connect();
  const auto bytes_back_for_each_answer = [&](Duration time_to_spare) {
    const uint64_t before = b.sent.bytes;
    for (int step = 0; step < 500; ++step, world.run_for(4ms)) {
      link->set_urgency({{dialer.now(), dialer.now() + time_to_spare}});
      client.send(*link, 500);
      if (step % 5 == 0) server.send(*accepted, 0);
    }
    return (b.sent.bytes - before) / 100;
  };
  const uint64_t at_leisure = bytes_back_for_each_answer(1s);
  EXPECT_LT(2 * at_leisure, bytes_back_for_each_answer(50ms));
  world.run_for(1s);
  expect_all_arrived();
}

TEST_P(Lanes, ReportsWaitForRareAnswersTooAndThatIsNoSilence) {
  connect();
  server.answer_interval = 40ms;
  sessions.check();
  Duration longest_silence{};
  const auto bytes_back_in = [&](int steps, Duration step, int steps_to_an_answer) {
    const uint64_t before = b.sent.bytes;
    for (int each = 0; each < steps; ++each, world.run_for(step)) {
      link->set_urgency({{dialer.now(), dialer.now() + 200ms}});
      client.send(*link, 500);
      if (each % steps_to_an_answer == 0) server.send(*accepted, 0);
      longest_silence = std::max(longest_silence, link->facts().kernel_silence);
    }
    return b.sent.bytes - before;
  };
  bytes_back_in(100, 4ms, 10);
  longest_silence = server.worst = 0ns;
  const uint64_t with_rare_answers = bytes_back_in(1000, 4ms, 10);
  EXPECT_LT(with_rare_answers, bytes_back_in(500, 4ms, 5) * 11 / 10) << "as many answers, twice as often";
  EXPECT_LT(longest_silence, 25ms);
  EXPECT_LT(server.worst, 2ms) << "no frame waited for a report";
  world.run_for(1s);
  expect_all_arrived();
}

TEST_P(Lanes, FromFarAwayACrowdedNodeSendsOnlyItsAnswersButReportsALossAtOnce) {
  set_path(70ms, 1000, 30ms);
  connect();
  server.answer_interval = 40ms;
  sessions.check();
  const auto send_frames = [&](int count) {
    for (int frame = 0; frame < count; ++frame, world.run_for(20ms)) {
      link->set_urgency({{dialer.now(), dialer.now() + 200ms}});
      client.send(*link, 500);
      if (frame % 2 == 0) server.send(*accepted, 0);
    }
  };
  send_frames(50);
  const uint64_t before = b.sent.bytes;
  send_frames(100);
  EXPECT_LT((b.sent.bytes - before) / 50, 270) << "an answer and one report";
  link->set_urgency({{dialer.now(), dialer.now() + 200ms}});
  a.up.congestion.loss = 1;
  client.send(*link, 500);
  world.run_for(1ms);
  a.up.congestion.loss = 0;
  world.run_for(400ms);
  expect_all_arrived();
  EXPECT_NEAR(to_ms(server.worst), 110, 3) << "a probe's delay, a round trip, and the way there";
}

TEST_P(Lanes, TcpCarriesAllWherePacketsAreBlocked) {
  a.up.largest_packet = a.down.largest_packet = 0;
  connect();
  EXPECT_LT(play(3s), 20);
  EXPECT_EQ(link->facts().carrier, LinkFacts::Carrier::tcp_since_udp_is_blocked);
}

TEST_P(Lanes, ItGoesOverToTcpAndBackAsEitherWayIsBlocked) {
  connect();
  for (LinkDirection* way : {&a.up, &a.down, &a.up}) {
    way->largest_packet = 0;
    exchange(1s);
    EXPECT_EQ(accepted->facts().carrier, LinkFacts::Carrier::tcp_since_udp_is_blocked);
    way->largest_packet = SIZE_MAX;
    exchange(1500ms);
    EXPECT_EQ(accepted->facts().carrier, LinkFacts::Carrier::lane);
    EXPECT_EQ(link->facts().carrier, LinkFacts::Carrier::lane);
  }
  expect_all_arrived();
  EXPECT_LT(std::max(client.worst, server.worst), 200ms);
}

TEST_P(Lanes, TcpCarriesAllWhereOnlyUdpIsLimited) {
  set_path(20ms, 1000, 30ms);
  a.up.largest_packet = 1500;
  connect();
  play(1s);
  a.up.udp_mbps = 4.0 * static_cast<double>(GetParam());
  EXPECT_LT(play(4s), 1300);
  EXPECT_LT(play(10s), 300);
  EXPECT_EQ(link->facts().carrier, LinkFacts::Carrier::tcp_since_udp_is_blocked);
  EXPECT_EQ(world.count_of("lane_blocked"), 1);
}

TEST_P(Lanes, ASmallLinkIsNotTakenForALimitOnUdp) {
  set_path(20ms, 20, 1ms);
  connect();
  for (int frame = 0; frame < 2400; ++frame, world.run_for(4ms)) client.send(*link, 15'000);
  EXPECT_GT(link->facts().packets_resent, 1000);
  EXPECT_EQ(world.count_of("lane_blocked"), 0);
}

TEST_P(Lanes, TcpCarriesAllForAsLongAsOnlySmallPacketsPass) {
  connect();
  for (const size_t largest : {60, 400, 1100}) {
    const uint64_t returns = world.count_of("lane_returned");
    a.up.largest_packet = a.down.largest_packet = largest;
    exchange(5s);
    EXPECT_EQ(link->facts().carrier, LinkFacts::Carrier::tcp_since_udp_is_blocked);
    EXPECT_EQ(world.count_of("lane_returned"), returns);
    expect_all_arrived();
    a.up.largest_packet = a.down.largest_packet = SIZE_MAX;
    exchange(2s);
    EXPECT_EQ(link->facts().carrier, LinkFacts::Carrier::lane);
  }
  EXPECT_LT(std::max(client.worst, server.worst), 500ms);
}

TEST_P(Lanes, ItFindsOutThatAPathHasBegunToDropLargePackets) {
  connect();
  play(1s);
  a.up.largest_packet = 1300;
  EXPECT_LT(play(5s), 200);
  EXPECT_EQ(link->facts().carrier, LinkFacts::Carrier::lane);
}

TEST_P(Lanes, ABacklogOfADozenWaitsInTheNodeWhereTheWideOneGetsItsShare) {
  struct Reader : Link::Handler {
    explicit Reader(World& world) : end{world}, feed{world} {}
    void on_message(Message& message) override { end.take(message); }
    void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }
    End end;
    End feed;
    std::unique_ptr<LaneLink> link;
    Link* served = nullptr;
  };
  b.up.mbps = 200;
  std::deque<Reader> readers;
  while (readers.size() < 12) {
    Reader& reader = readers.emplace_back(world);
    reader.link = std::make_unique<LaneLink>(dialer, reader);
    reader.link->connect(b.address());
    wire::send(*reader.link, Hello{.name = "reader", .wants_lane = true});
    world.run_for(100ms);
    reader.served = accepted;
  }
  // They fill 96% of the wire, and then 100 ms of frames come at once.
  for (int step = 0; step < 700; ++step, world.run_for(10ms)) {
    for (Reader& reader : readers) {
      reader.served->set_urgency({{node.now(), node.now() + 1s}});
      for (int frame = 0; frame < (step == 200 ? 11 : 1); ++frame)
        reader.feed.send(*reader.served, &reader == &readers.front() ? 75'000 : 15'000);
    }
    if (step != 240) continue;
    EXPECT_LT(b.up.pass(world.now(), 0) - world.now(), 50ms);
    const auto behind = [](const Reader& reader) {
      return static_cast<double>(reader.feed.sent - reader.end.received);
    };
    EXPECT_NEAR(behind(readers.front()), behind(readers.back()), 3);
  }
  world.run_for(20ms);
  for (const Reader& reader : readers) EXPECT_EQ(reader.end.received, reader.feed.sent);
}

TEST_P(Lanes, ClosingSendsWhatWasQueued) {
  connect();
  client.send(*link, 500000);
  link.reset();
  world.run_for(1s);
  EXPECT_EQ(server.received, 1);
  EXPECT_TRUE(server.closed);
}

TEST_P(Lanes, APeerThatSkipsMessagesLosesItsLink) {
  const auto bare = dialer.connect(b.address(), *this);
  wire::send(*bare, Hello{.name = "client", .wants_lane = true});
  wire::send(*bare, Resume{1000});
  client.send(*bare, 100);
  world.run_for(1s);
  EXPECT_EQ(server.received, 0);
  EXPECT_TRUE(client.closed);
}

TEST(Parity, AnyShardsThatAreEnoughGiveTheBlock) {
  constexpr size_t kSize = 333;
  Random random(1, "shards");
  for (const size_t needed : {1, 2, 13, 96}) {
    const Bytes data = noise(needed, needed * kSize);
    std::vector<std::byte> block(data.view().begin(), data.view().end());
    lane::append_parity(block, needed, 20);
    std::map<uint8_t, std::vector<std::byte>> shards;
    while (shards.size() < needed) {
      const size_t row = random.next() % (needed + 20);
      const ByteView shard = ByteView(block).subspan(row * kSize, kSize);
      shards.try_emplace(static_cast<uint8_t>(row), shard.begin(), shard.end());
    }
    EXPECT_TRUE(std::ranges::equal(lane::rebuild(shards), data.view()));
  }
}

}  // namespace
}  // namespace framealign::sim
