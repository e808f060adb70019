#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "io/harness.h"

namespace framealign::testing {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe)
struct ChoosingSrt {
  ChoosingSrt() { setenv("FRAMEALIGN_TRANSPORT", "srt", 1); }
  ChoosingSrt(const ChoosingSrt&) = delete;
  ChoosingSrt& operator=(const ChoosingSrt&) = delete;
  ~ChoosingSrt() { unsetenv("FRAMEALIGN_TRANSPORT"); }
};
// NOLINTEND(concurrency-mt-unsafe)

TEST(Srt, ALinkNamesItsPeerCarriesEveryByteAndThenCloses) {
  constexpr size_t kPayloadBytes = 300'000;
  constexpr uint64_t kMessages = 20;
  const ChoosingSrt chosen;
  const Issuer issuer = Issuer::for_new_cluster();
  const auto node = must(RealHost::create({.key = must(issuer.issue({"node", Role::node}))}));
  const auto agent = must(RealHost::create({.key = must(issuer.issue({"agent", Role::agent}))}));
  Server server(*node);
  Peer client(*agent, server.address);
  for (uint64_t seed = 0; seed < kMessages; ++seed) client.link->send(100, {}, noise(kPayloadBytes, seed));
  const auto delivered = [&] { return client.link->facts().delivered_bytes > kMessages * kPayloadBytes; };
  ASSERT_TRUE(run_until({node.get(), agent.get()}, [&] { return server.message_count() == kMessages && delivered(); }));

  const Peer& accepted = server.peers.front();
  EXPECT_EQ(accepted.link->peer().key_name, "agent");
  for (uint64_t seed = 0; seed < kMessages; ++seed) {
    EXPECT_TRUE(std::ranges::equal(accepted.received[seed].payload.view(), noise(kPayloadBytes, seed).view()));
  }
  // TCP's segments on loopback are far larger.
  EXPECT_GT(client.link->facts().packets_sent, kMessages * kPayloadBytes / 1500);
  client.link.reset();
  EXPECT_TRUE(run_until({node.get(), agent.get()}, [&] { return accepted.closed.has_value(); }));
}

}  // namespace
}  // namespace framealign::testing
