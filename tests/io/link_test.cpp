#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <thread>

#include "base/core/limits.h"
#include "base/wire/session.h"
#include "io/harness.h"
#include "platform/io/envelope.h"

namespace framealign::testing {
namespace {

using ::testing::HasSubstr;

enum class Security : uint8_t { none, encrypted, authenticated };

class LinkTest : public ::testing::TestWithParam<Security> {
 protected:
  std::unique_ptr<RealHost> make_host(Role role, HostOptions options = {}) const {
    if (GetParam() != Security::none) options.key = must(issuer.issue({"key", role}));
    options.encrypt = GetParam() == Security::encrypted;
    return must(RealHost::create(options));
  }
  bool run(const std::function<bool()>& done) { return run_until({node.get(), client.get()}, done); }

  Issuer issuer = Issuer::for_new_cluster();
  std::unique_ptr<RealHost> node = make_host(Role::node, {.coalesce = 100us, .worker_threads = 3});
  std::unique_ptr<RealHost> client = make_host(Role::agent);
  Server server{*node};
};

TEST_P(LinkTest, CarriesEverySizeIntactAndInOrder) {
  const std::vector<size_t> sizes{0, 1, 7, 0, 0, 16384, 16700, 131072, 600'000, 3, kMaxFrameBytes, 0, 5'000'000, 9};
  Peer peer(*client, server.address);
  for (size_t index = 0; index < sizes.size(); ++index) {
    peer.link->send(static_cast<uint8_t>(index), noise(sizes[(index + 3) % sizes.size()] % 700'001, index).view(),
                    noise(sizes[index], index));
  }
  ASSERT_TRUE(run([&] { return server.message_count() == sizes.size(); }));
  for (size_t index = 0; index < sizes.size(); ++index) {
    const auto& [type, body, payload] = server.peers.front().received[index];
    EXPECT_EQ(type, index);
    EXPECT_TRUE(body == text_of(noise(sizes[(index + 3) % sizes.size()] % 700'001, index).view()));
    EXPECT_EQ(hash_of(payload.view()), hash_of(noise(sizes[index], index).view()));
  }
  EXPECT_EQ(peer.link->queued_bytes(), 0);
}

TEST_P(LinkTest, ABusyNodeEchoesOnManyLinksInOrderWhileItDropsOthers) {
  constexpr size_t kLinks = 40;
  constexpr size_t kMessages = 12;
  const auto payload = [](size_t index) { return noise(70'000 + index, index); };
  std::deque<Peer> peers;
  while (peers.size() < kLinks) {
    peers.emplace_back(*client, server.address);
    ASSERT_TRUE(run([&] { return server.peers.size() == peers.size(); }));
  }
  for (auto next = server.peers.begin(); next != server.peers.end(); std::advance(next, 2)) {
    next->after_message = [&echo = *next, &neighbour = *std::next(next)] {
      std::this_thread::sleep_for(500us);
      echo.link->send(1, {}, echo.received.back().payload);
      if (echo.received.size() == kMessages / 2) neighbour.link.reset();
    };
  }
  for (size_t index = 0; index < kMessages; ++index) {
    const Bytes sent = payload(index);
    for (Peer& peer : peers) peer.link->send(1, {}, sent);
    for (size_t link = 0; link < kLinks; link += 2) {
      ASSERT_TRUE(run([&] { return peers[link].received.size() > index; }));
      EXPECT_EQ(hash_of(peers[link].received[index].payload.view()), hash_of(sent.view()));
    }
  }
  for (size_t link = 1; link < kLinks; link += 2) EXPECT_TRUE(run([&] { return peers[link].closed.has_value(); }));
}

TEST_P(LinkTest, AnAnswerThatNoEnvelopeHoldsEndsOnlyItsLink) {
  Peer peer(*client, server.address);
  ASSERT_TRUE(run([&] { return server.peers.size() == 1; }));
  Peer& answerer = server.peers.front();
  answerer.link->send(1, std::vector<std::byte>(kMaxBodyBytes + 1), {});
  answerer.link->send(2, {}, {});
  EXPECT_FALSE(answerer.closed);
  ASSERT_TRUE(run([&] { return answerer.closed && peer.closed; }));
  EXPECT_THAT(*answerer.closed, HasSubstr("past the limit"));
  ASSERT_EQ(peer.received.size(), 1U);
  EXPECT_EQ(peer.received[0].type, static_cast<uint8_t>(Goodbye::kType));
}

TEST_P(LinkTest, WorkerThreadsKeepEachLinksOrder) {
  constexpr size_t kLinks = 12;
  constexpr size_t kMessages = 40;
  std::list<Peer> peers;
  for (size_t count = 0; count < kLinks; ++count) peers.emplace_back(*client, server.address);
  ASSERT_TRUE(run([&] { return server.peers.size() == kLinks; }));
  const Bytes payload = noise(100'000, 1);
  auto send_all = [&](std::list<Peer>& side) {
    for (Peer& peer : side) {
      for (size_t index = 0; index < kMessages; ++index) peer.link->send(1, bytes_of(std::to_string(index)), payload);
    }
  };
  send_all(peers);
  send_all(server.peers);
  peers.splice(peers.end(), server.peers);
  ASSERT_TRUE(run([&] { return std::ranges::all_of(peers, [](auto& p) { return p.received.size() == kMessages; }); }));
  for (const Peer& peer : peers) {
    for (size_t index = 0; index < kMessages; ++index) {
      ASSERT_EQ(peer.received[index].body, std::to_string(index));
      ASSERT_EQ(hash_of(peer.received[index].payload.view()), hash_of(payload.view()));
    }
  }
}

TEST_P(LinkTest, ALinkThatWorkersWriteIsReadMeanwhile) {
  constexpr size_t kLinks = 4;
  constexpr size_t kMessages = 100;
  const Bytes payload = noise(100'000, 1);
  std::atomic<size_t> intact = 0;
  const auto exchange = [&](RealHost& host, std::list<Peer>& side) {
    for (Peer& peer : side) {
      peer.after_message = [&] {
        intact += hash_of(peer.received.back().payload.view()) == hash_of(payload.view()) ? 1 : 0;
        peer.received.clear();
      };
      for (size_t index = 0; index < kMessages; ++index) peer.link->send(1, {}, payload);
    }
    run_until({&host}, [&] { return intact == 2 * kLinks * kMessages; });
  };
  std::list<Peer> peers;
  while (peers.size() < kLinks) peers.emplace_back(*client, server.address);
  ASSERT_TRUE(run([&] { return server.peers.size() == kLinks; }));
  std::thread other_side([&] { exchange(*client, peers); });
  exchange(*node, server.peers);
  other_side.join();
  EXPECT_EQ(intact, 2 * kLinks * kMessages);
}

TEST_P(LinkTest, DestroyingALinkSendsWhatWasQueued) {
  Peer peer(*client, server.address);
  peer.link->send(1, {}, noise(3'000'000, 1));
  peer.link.reset();
  ASSERT_TRUE(run([&] { return !server.peers.empty() && server.peers.front().closed; }));
  EXPECT_EQ(server.message_count(), 1);
  EXPECT_FALSE(peer.closed);
}

TEST_P(LinkTest, ALinkDestroyedInItsCallbackGetsNoMore) {
  Peer peer(*client, server.address);
  peer.after_message = [&] { peer.link.reset(); };
  ASSERT_TRUE(run([&] { return !server.peers.empty(); }));
  for (int count = 0; count < 3; ++count) server.peers.front().link->send(1, {}, {});
  ASSERT_TRUE(run([&] { return server.peers.front().closed.has_value(); }));
  EXPECT_EQ(peer.received.size(), 1);
}

TEST_P(LinkTest, AnOversizedMessageIsRefusedAfterThoseBeforeIt) {
  Peer peer(*client, server.address);
  peer.link->send(1, {}, {});
  peer.link->send(2, {}, noise(kMaxFrameBytes + 1, 1));
  ASSERT_TRUE(run([&] { return peer.closed.has_value(); }));
  EXPECT_EQ(server.message_count(), 1);
  EXPECT_THAT(*server.peers.front().closed, HasSubstr("over the limit"));
  ASSERT_EQ(peer.received.size(), 1);
  EXPECT_EQ(peer.received[0].type, static_cast<uint8_t>(Goodbye::kType));
  EXPECT_THAT(peer.received[0].body, HasSubstr("over the limit"));
}

TEST_P(LinkTest, APeerThatDoesNotReadShowsInQueuedBytes) {
  Peer peer(*client, server.address);
  ASSERT_TRUE(run([&] { return !server.peers.empty(); }));
  const Bytes payload = noise(1'000'000, 1);
  for (int count = 0; count < 100; ++count) peer.link->send(1, {}, payload);
  client->run_until(client->now() + 50ms);
  EXPECT_GT(peer.link->queued_bytes(), 40'000'000);
  EXPECT_TRUE(run([&] { return server.message_count() == 100; }));
}

TEST_P(LinkTest, ALinkThatIsReadByTheClockCarriesEverythingAndEnds) {
  const std::vector<size_t> sizes{100, 0, 16'000, 300'000, 300'000, 4'000'000, 1, 16'000};
  Peer peer(*client, server.address);
  ASSERT_TRUE(run([&] { return !server.peers.empty(); }));
  Peer& accepted = server.peers.front();
  accepted.link->read_every(5ms);
  for (size_t index = 0; index < sizes.size(); ++index) {
    peer.link->send(1, {}, noise(sizes[index], index));
    ASSERT_TRUE(run([&] { return server.message_count() > index; }));
  }
  accepted.link->send(1, {}, noise(20'000'000, 1));
  ASSERT_TRUE(run([&] { return !peer.received.empty(); }));
  peer.link.reset();
  EXPECT_TRUE(run([&] { return accepted.closed.has_value(); }));
  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(hash_of(accepted.received[index].payload.view()), hash_of(noise(sizes[index], index).view()));
  }
}

TEST_P(LinkTest, APeerThatDoesNotReadPinsNoSharedBuffer) {
  Peer peer(*client, server.address);
  ASSERT_TRUE(run([&] { return !server.peers.empty(); }));
  Link& link = *server.peers.front().link;
  link.read_every(5ms);
  for (size_t count = 1; count <= 2; ++count) {
    peer.link->send(1, {}, {});
    ASSERT_TRUE(run([&] { return server.message_count() == count; }));
  }
  const auto block = std::make_shared<std::string>("one frame of many");
  link.send(1, {}, noise(kMaxFrameBytes, 1));
  link.send(1, {}, Bytes(block, bytes_of(*block).first(9)));
  EXPECT_TRUE(run_until({node.get()}, [&] { return block.use_count() == 1; }));
  ASSERT_TRUE(run([&] { return peer.received.size() == 2; }));
  EXPECT_EQ(text_of(peer.received[1].payload.view()), "one frame");
}

TEST_P(LinkTest, FindsAHostByName) {
  Peer peer(*client, {"localhost", server.address.port});
  peer.link->send(1, {}, {});
  EXPECT_TRUE(run([&] { return server.message_count() == 1; }));
}

TEST_P(LinkTest, ReportsAFailedConnectionLater) {
  const Peer peer(*client, free_address());
  EXPECT_FALSE(peer.closed);
  ASSERT_TRUE(run([&] { return peer.closed.has_value(); }));
  EXPECT_THAT(*peer.closed, HasSubstr("refused"));
}

TEST_P(LinkTest, RefusesAPortInUse) { EXPECT_THAT(node->listen(server.address, {}).error(), HasSubstr("in use")); }

std::string name_case(const ::testing::TestParamInfo<Security>& info) {
  return std::array{"Plain", "Encrypted", "Authenticated"}[static_cast<size_t>(info.param)];
}
INSTANTIATE_TEST_SUITE_P(Each, LinkTest,
                         ::testing::Values(Security::none, Security::encrypted, Security::authenticated), name_case);

TEST(Flood, OneLinkGetsABoundedShareOfATurn) {
  const auto host = must(RealHost::create());
  Server server(*host);
  const Descriptor flood = raw_connection(server.address);
  const Descriptor modest = raw_connection(server.address);
  ASSERT_TRUE(run_until({host.get()}, [&] { return server.peers.size() == 2; }));
  const std::vector<io::Envelope> many(50'000, io::Envelope(1, 0, 0));
  raw_send(flood, std::as_bytes(std::span(many)));
  raw_send(modest, std::as_bytes(std::span(many).first(1)));
  ASSERT_TRUE(host->run_until([&] { return !server.peers.back().received.empty(); }, host->now() + kPatience));
  EXPECT_LT(server.peers.front().received.size(), many.size() / 2);
}

TEST(Gathering, HoldsInputBackUnlessALinkMustBeReadPromptly) {
  constexpr Duration kCoalesce = 2s;
  const auto host = must(RealHost::create({.coalesce = kCoalesce}));
  Server server(*host);
  const Descriptor client = raw_connection(server.address);
  const auto time_to_hear = [&] {
    const MachineTime start = host->now();
    const size_t before = server.message_count();
    const std::array envelope{io::Envelope(1, 0, 0)};
    raw_send(client, std::as_bytes(std::span(envelope)));
    host->run_until([&] { return server.message_count() > before; }, start + kPatience);
    return host->now() - start;
  };
  time_to_hear();
  EXPECT_GT(time_to_hear(), kCoalesce / 2);
  server.peers.front().link->read_promptly();
  EXPECT_LT(time_to_hear(), kCoalesce / 2);
}

TEST(Gathering, DoesNotHoldUpASenderInTheMiddleOfAMessage) {
  constexpr Duration kCoalesce = 1h;
  const auto host = must(RealHost::create({.coalesce = kCoalesce}));
  Server server(*host);
  const Descriptor client = raw_connection(server.address);
  const std::array envelope{io::Envelope(1, 0, 2)};
  raw_send(client, std::as_bytes(std::span(envelope)));
  host->run_until(host->now() + 20ms);
  raw_send(client, bytes_of("a"));
  std::jthread rest([&] {
    std::this_thread::sleep_for(20ms);
    raw_send(client, bytes_of("b"));
  });
  const MachineTime deadline = host->now() + kPatience;
  ASSERT_TRUE(host->run_until([&] { return server.message_count() == 1; }, deadline));
  EXPECT_LT(host->now(), deadline);
}

TEST(Punctual, ReadsEveryLinkBeforeATimerThatIsLongOverdue) {
  const auto host = must(RealHost::create({.punctual = true}));
  Server server(*host);
  const std::array clients{raw_connection(server.address), raw_connection(server.address)};
  ASSERT_TRUE(run_until({host.get()}, [&] { return server.peers.size() == clients.size(); }));
  host->run_until(host->now() + 10ms);
  std::optional<size_t> heard;
  const auto timer = host->make_timer([&] { heard = server.message_count(); });
  timer->set(host->now() - 1s);
  const std::array envelope{io::Envelope(1, 0, 0)};
  for (const Descriptor& client : clients) raw_send(client, std::as_bytes(std::span(envelope)));
  host->run_until([&] { return heard.has_value(); });
  EXPECT_EQ(heard, clients.size());
}

TEST(LocalSocket, IsPrivateAndReplacesOnlyAStaleFile) {
  const TempFolder folder;
  const auto host = must(RealHost::create());
  const Address address{folder / "live"};
  const Address stale{folder / "stale"};
  {
    const Server server(*host, address);
    EXPECT_EQ(std::filesystem::status(address.host).permissions(), std::filesystem::perms{0660});
    EXPECT_THAT(host->listen(address, {}).error(), HasSubstr("in use"));
    std::filesystem::create_hard_link(address.host, stale.host);
  }
  EXPECT_FALSE(std::filesystem::exists(address.host));
  Server server(*host, stale);
  Peer peer(*host, stale);
  peer.link->send(1, {}, {});
  EXPECT_TRUE(run_until({host.get()}, [&] { return server.message_count() == 1; }));
}

TEST(LocalSocket, NeverReplacesAnOrdinaryFile) {
  const TempFolder folder;
  const auto host = must(RealHost::create());
  must(write_private_file(folder / "notes", "keep", IfExists::fail));
  EXPECT_FALSE(host->listen({folder / "notes"}, {}));
  EXPECT_EQ(must(read_private_file(folder / "notes")), "keep");
  EXPECT_THAT(host->listen({std::string(200, 'x')}, {}).error(), HasSubstr("107 bytes"));
}

}  // namespace
}  // namespace framealign::testing
