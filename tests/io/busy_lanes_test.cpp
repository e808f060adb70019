#include <list>
#include <thread>

#include "cluster/lane/lane_link.h"
#include "io/harness.h"
#include "platform/io/gathering.h"
#include "platform/io/worker_pool.h"

namespace framealign::testing {
namespace {

constexpr auto kFrame = static_cast<uint8_t>(MessageType::put);

Bytes frame(size_t number) {
  static const auto all = std::make_shared<Bytes>(noise(100'000, 1));
  return {all, all->view().subspan(number, number * 7919 % 40'000)};
}

// Checks that frames come whole and in order. A node's end sends each back.
struct End final : Link::Handler {
  End(Host& host, bool echoes) : link(host, *this), echoes(echoes) {}

  void on_message(Message& message) override {
    if (message.type != kFrame) return link.offer_lane();
    EXPECT_EQ(text_of(message.body), std::to_string(received));
    EXPECT_TRUE(std::ranges::equal(message.payload.view(), frame(received++).view()));
    if (message.payload_hash) {
      EXPECT_EQ(*message.payload_hash, hash_of(message.payload.view()));
      ++hashed;
    }
    if (echoes) link.send(kFrame, message.body, message.payload);
  }
  void on_closed(const std::string& /*reason*/) override {}
  void send_next() {
    link.send(kFrame, bytes_of(std::to_string(sent)), frame(sent));
    ++sent;
  }

  LaneLink link;
  bool echoes;
  size_t sent = 0;
  size_t received = 0;
  size_t hashed = 0;  // by the driver, which a lane does only for batches that it has lent
};

TEST(BusyLanes, OtherThreadsReadAndSendThemWhileSomeClose) {
  if (io::WorkerPool(1).size() == 0) GTEST_SKIP() << "it needs two cores";
  constexpr size_t kLanes = 60;
  constexpr size_t kRounds = 30;
  const auto node = must(RealHost::create({.worker_threads = 3, .lanes_within_machine = true}));
  const auto client = must(RealHost::create({.lanes_within_machine = true}));
  const Address address = free_address();
  std::list<End> served;
  std::list<End> dialed;
  const auto listener = must(node->listen(address, [&](std::unique_ptr<Link> link) {
    return &served.emplace_back(*node, true).link.accept(std::move(link));
  }));
  const auto probes = must(node->open_datagrams({address}, [](const Datagram& /*probe*/) {}));
  const auto run = [&](const std::function<bool()>& done) { return run_until({node.get(), client.get()}, done); };
  while (dialed.size() < kLanes) {
    LaneLink& link = dialed.emplace_back(*client, false).link;
    link.connect(address);
    link.send(static_cast<uint8_t>(MessageType::hello), {}, {});
    ASSERT_TRUE(run([&] { return served.size() == dialed.size() && served.back().link.facts().round_trip > 0ns; }));
  }

  for (size_t round = 0; round < kRounds; ++round) {
    if (round == kRounds / 3) std::ranges::for_each(served, [](End& end) { end.hashed = 0; });  // TCP's
    std::ranges::for_each(dialed, &End::send_next);
    client->run_until(client->now() + 1ms);
    std::this_thread::sleep_for(10ms);  // so the node's loop seems overworked
    node->run_until(node->now());
    served.pop_back();
    dialed.pop_back();
    ASSERT_TRUE(
        run([&] { return std::ranges::all_of(dialed, [](const End& end) { return end.received == end.sent; }); }));
  }
  EXPECT_TRUE(std::ranges::any_of(
      served, [](const End& end) { return end.hashed > 0 && end.link.facts().carrier == LinkFacts::Carrier::lane; }));
}

TEST(Gathering, IsPatientOnlyWhileEveryFrameHasPlentyToSpare) {
  io::Gathering gathering(10ms, 20ms);
  MachineTime now(1h);
  const auto send_for = [&](Duration span, Duration to_spare) {
    for (const MachineTime end = now + span; now < end; now += 10ms) gathering.note_deadline(now + to_spare, now);
    return gathering.period(now);
  };
  EXPECT_EQ(gathering.period(now), 10ms);
  EXPECT_EQ(send_for(1s, 1s), 20ms);
  EXPECT_EQ(send_for(10ms, 200ms), 10ms);
  EXPECT_EQ(send_for(1s, 1s), 10ms);
  EXPECT_EQ(send_for(2s, 1s), 20ms);
}

}  // namespace
}  // namespace framealign::testing
