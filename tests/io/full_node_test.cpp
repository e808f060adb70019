#include <gmock/gmock.h>
#include <sys/resource.h>

#include "base/core/limits.h"
#include "io/harness.h"

namespace framealign::testing {
namespace {

TEST(AFullNode, StillTakesAnAdmin) {
  const Issuer issuer = Issuer::for_new_cluster();
  const auto host_with = [&](const std::string& name, Role role) {
    return must(RealHost::create({.key = must(issuer.issue({name, role}))}));
  };
  const auto node = host_with("node", Role::node);
  Server server(*node);
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) != 0 || files.rlim_cur < 2 * kMaxConnectionsPerNode + 100)
    GTEST_SKIP() << "it needs a descriptor for both ends of each link";
  const std::array leakers{host_with("one", Role::viewer), host_with("other", Role::viewer)};
  std::list<Peer> leaked;
  while (leaked.size() < kMaxConnectionsPerNode) {
    for (size_t count = 0; count < 256; ++count) leaked.emplace_back(*leakers[count % 2], server.address);
    ASSERT_TRUE(run_until({node.get(), leakers[0].get(), leakers[1].get()},
                          [&] { return server.peers.size() == leaked.size(); }));
  }

  const auto admin = host_with("admin", Role::admin);
  const Peer revoker(*admin, server.address);
  ASSERT_TRUE(
      run_until({node.get(), admin.get()}, [&] { return revoker.closed || server.peers.size() > leaked.size(); }));
  EXPECT_FALSE(revoker.closed);
}

TEST(AGateway, IsNotFilledByTheLinksThatItDials) {
  const auto gateway = must(RealHost::create());
  const std::array nodes{must(RealHost::create()), must(RealHost::create())};
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) != 0 || files.rlim_cur < 2 * kMaxConnectionsPerNode + 100)
    GTEST_SKIP() << "it needs a descriptor for both ends of each link";
  Server first(*nodes[0]);
  Server second(*nodes[1]);
  std::list<Peer> dialed;
  while (dialed.size() < kMaxConnectionsPerNode) {
    for (size_t count = 0; count < 256; ++count)
      dialed.emplace_back(*gateway, (count % 2 == 0 ? first : second).address);
    ASSERT_TRUE(run_until({gateway.get(), nodes[0].get(), nodes[1].get()},
                          [&] { return first.peers.size() + second.peers.size() == dialed.size(); }));
  }

  Server clients(*gateway);
  const Peer client(*nodes[0], clients.address);
  ASSERT_TRUE(run_until({gateway.get(), nodes[0].get()}, [&] { return client.closed || !clients.peers.empty(); }));
  EXPECT_FALSE(client.closed);
}

}  // namespace
}  // namespace framealign::testing
