#include <gmock/gmock.h>

#include "base/wire/group_messages.h"
#include "gateway/gateway.h"
#include "io/harness.h"
#include "node/server/node.h"
#include "platform/io/revoker.h"
#include "playout/output/cursor.h"

namespace framealign::testing {
namespace {

// The gateway reads for its clients with its own key, which covers every camera.
class GatewayKeys : public ::testing::Test {
 protected:
  Key key_for(Role role, std::vector<std::string> cameras = {"*"}) const {
    return must(issuer.issue({std::string(name_of(role)), role, std::move(cameras)}));
  }

  static bool got(const Peer& peer, MessageType type) {
    return std::ranges::any_of(peer.received,
                               [&](const auto& each) { return each.type == static_cast<uint8_t>(type); });
  }

  // Whether the link outlasts the requests, and goes on to a group.
  template <class... Requests>
  bool serves(RealHost& client, const Peer& peer, const Requests&... requests) {
    wire::send(*peer.link, Hello{.purpose = Purpose::watch, .name = "client", .instance = client.random()});
    (wire::send(*peer.link, requests), ...);
    wire::send(*peer.link, Ready{});
    EXPECT_TRUE(run_until({node_host.get(), gateway_host.get(), &client},
                          [&] { return peer.closed || got(peer, MessageType::group_seal); }));
    return !peer.closed;
  }

  template <class... Requests>
  bool allowed(const std::optional<Key>& key, const Requests&... requests) {
    const auto client = must(RealHost::create({.key = key}));
    return serves(*client, Peer(*client, address), requests...);
  }

  TempFolder folder;
  Issuer issuer = Issuer::for_new_cluster();
  Address node_address = free_address();
  std::unique_ptr<RealHost> node_host = must(RealHost::create({.key = key_for(Role::node)}));
  std::unique_ptr<Disk> disk = must(node_host->open_disk(folder / "ring", {kMinRingBytes}));
  std::unique_ptr<Node> node =
      must(Node::start(*node_host, *disk, {"node1", node_address, node_address, {{"node1", node_address}}}, {}));
  Address address = free_address();
  std::unique_ptr<RealHost> gateway_host = must(RealHost::create({.key = key_for(Role::node)}));
  std::unique_ptr<Gateway> gateway = must(Gateway::start(*gateway_host, {address, {node_address}}));
  Watch own{.cameras = {"red-2"}, .delay = kDefaultDelay, .patience = 10s};
};

TEST_F(GatewayKeys, AClientReachesOnlyItsKeysCamerasWhicheverWayItNamesThem) {
  const Key key = key_for(Role::output, {"red-*"});
  for (const std::string camera : {"red-1", "blue-1"}) {
    Watch named = own;
    named.cameras.push_back(camera);
    Watch resumed = own;
    resumed.cursor = text_of(encode_cursor({.delay = kDefaultDelay, .tracks = {{.camera = camera, .windows = {{}}}}}));
    EXPECT_EQ(allowed(key, named), camera == "red-1");
    EXPECT_EQ(allowed(key, resumed), camera == "red-1");
    EXPECT_EQ(allowed(key, own, ChangeCameras{.add = {camera}}), camera == "red-1");
    EXPECT_EQ(allowed(key, own, Lookup{.camera = camera}), camera == "red-1");
  }
  EXPECT_FALSE(allowed(key_for(Role::agent), own));
  EXPECT_FALSE(allowed(std::nullopt, own));
  EXPECT_FALSE(allowed(must(Issuer::for_new_cluster().issue({"stranger", Role::output})), own));
}

TEST_F(GatewayKeys, ARevocationAtANodeEndsAClientsLinkAndHoldsAtAGatewayThatStartsLater) {
  const Key key = key_for(Role::output);
  const auto client = must(RealHost::create({.key = key}));
  const Peer peer(*client, address);
  ASSERT_TRUE(serves(*client, peer, own));

  const auto admin = must(RealHost::create({.key = key_for(Role::admin)}));
  const Peer order(*admin, node_address);
  wire::send(*order.link, Hello{.purpose = Purpose::control, .name = "admin"});
  wire::send(*order.link, Revoke{{key.grant.id()}});
  EXPECT_TRUE(run_until({node_host.get(), gateway_host.get(), client.get(), admin.get()},
                        [&] { return static_cast<bool>(peer.closed); }));

  gateway.reset();
  gateway_host = must(RealHost::create({.key = key_for(Role::node)}));
  gateway = must(Gateway::start(*gateway_host, {address, {node_address}}));
  EXPECT_FALSE(allowed(key, own));
  EXPECT_TRUE(allowed(key_for(Role::output), own));
}

TEST_F(GatewayKeys, AGatewayWithNoClientHearsOfARevocation) {
  const Key key = key_for(Role::output);
  const auto admin = must(RealHost::create({.key = key_for(Role::admin)}));
  const Peer order(*admin, node_address);
  wire::send(*order.link, Hello{.purpose = Purpose::control, .name = "admin"});
  wire::send(*order.link, Revoke{{key.grant.id()}});
  ASSERT_TRUE(run_until({node_host.get(), gateway_host.get(), admin.get()},
                        [&] { return gateway_host->is_revoked(key.grant.id()); }));
  EXPECT_FALSE(allowed(key, own));
}

}  // namespace
}  // namespace framealign::testing
