#include <gmock/gmock.h>

#include <set>

#include "base/core/limits.h"
#include "base/wire/group_messages.h"
#include "base/wire/store_messages.h"
#include "base/wire/time_messages.h"
#include "io/harness.h"
#include "node/server/node.h"
#include "platform/access/revocations.h"
#include "playout/output/cursor.h"

// A real node, and each kind of key trying each thing that a peer can ask of it.
namespace framealign::testing {
namespace {

using Deeds = std::set<std::string>;

template <class T>
std::optional<T> find(const Peer& peer) {
  for (const auto& message : peer.received) {
    if (message.type == static_cast<uint8_t>(T::kType)) return wire::decode<T>(bytes_of(message.body));
  }
  return std::nullopt;
}

class RolesTest : public ::testing::TestWithParam<Role> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_until({node_host.get()}, [&] { return !node->report().store.recovering; }));
  }

  Key key_for(Role role, std::vector<std::string> cameras = {"*"}) const {
    return must(issuer.issue({std::string(name_of(role)), role, std::move(cameras)}));
  }

  template <class Answer, class... Requests>
  std::optional<Answer> ask(RealHost& client, Purpose purpose, const Requests&... requests) {
    const Peer peer(client, address);
    wire::send(*peer.link, Hello{.purpose = purpose, .name = "client", .instance = client.random()});
    (wire::send(*peer.link, requests), ...);
    EXPECT_TRUE(run_until({node_host.get(), &client}, [&] { return peer.closed || find<Answer>(peer); }));
    return find<Answer>(peer);
  }

  bool revokes(RealHost& client, const Key& victim) {
    const Peer peer(client, address);
    wire::send(*peer.link, Hello{.name = "client"});
    wire::send(*peer.link, Revoke{{victim.grant.id()}});
    const auto revoked = [&] { return node_host->revoked_keys().contains(victim.grant.id()); };
    EXPECT_TRUE(run_until({node_host.get(), &client}, [&] { return peer.closed || revoked(); }));
    return revoked();
  }

  bool gets_the_time(RealHost& client) {
    bool answered = false;
    const auto socket = must(client.open_datagrams({}, [&](const Datagram& /*reply*/) { answered = true; }));
    std::vector<std::byte> probe = wire::encode(TimeProbe{});
    probe.resize(wire::encoded_size(TimeReply{}));
    const uint64_t before = refused_datagrams();
    socket->send(address, probe);
    EXPECT_TRUE(run_until({node_host.get(), &client}, [&] { return answered || refused_datagrams() > before; }));
    return answered;
  }

  uint64_t refused_datagrams() const {
    const auto found = node_host->counters().find("datagram_refused");
    return found == node_host->counters().end() ? 0 : found->second;
  }

  Deeds allowed_to(std::optional<Key> key, const std::string& camera = "red-1") {
    const auto host = must(RealHost::create({.key = std::move(key)}));
    RealHost& client = *host;
    const auto claimed = ask<ClaimAnswer>(client, Purpose::publish, Claim{.camera = camera});
    const auto presence = ask<Presence>(client, Purpose::read, Subscribe{.camera = camera});
    constexpr auto kHarmlessCommand = CommandKind{200};
    const std::map<std::string, bool> outcomes{
        {"time", gets_the_time(client)},
        {"publish", claimed && claimed->verdict != ClaimVerdict::forbidden},
        {"report as an agent", ask<Heartbeat>(client, Purpose::control, AgentReport{.name = "a"}).has_value()},
        {"watch", presence && presence->agent != AgentState::forbidden},
        {"look up", ask<Found>(client, Purpose::read, Lookup{.camera = camera}).has_value()},
        {"report as an output", ask<Heartbeat>(client, Purpose::control, OutputReport{.name = "o"}).has_value()},
        {"run cameras", ask<Heartbeat>(client, Purpose::control, ShowReport{.runner = Runner::agent}).has_value()},
        {"run outputs", ask<Heartbeat>(client, Purpose::control, ShowReport{.runner = Runner::gateway}).has_value()},
        {"list cameras", ask<CameraList>(client, Purpose::control, ListCameras{}).has_value()},
        {"repair", ask<Holdings>(client, Purpose::repair, Survey{{camera}}).has_value()},
        {"conduct", ask<View>(client, Purpose::conduct, Heartbeat{}).has_value()},
        {"status", ask<NodeReport>(client, Purpose::control, StatusRequest{}).has_value()},
        {"command", ask<CommandDone>(client, Purpose::control, Command{kHarmlessCommand}).has_value()},
        {"revoke", revokes(client, key_for(Role::viewer))},
    };
    Deeds allowed;
    for (const auto& [deed, done] : outcomes) {
      if (done) allowed.insert(deed);
    }
    return allowed;
  }

  TempFolder folder;
  Address address = free_address();
  Issuer issuer = Issuer::for_new_cluster();
  std::unique_ptr<RealHost> node_host = must(RealHost::create({.key = key_for(Role::node)}));
  std::unique_ptr<Disk> disk = must(node_host->open_disk(folder / "ring", {kMinRingBytes}));
  std::unique_ptr<Node> node =
      must(Node::start(*node_host, *disk, {"node1", address, address, {{"node1", address}}}, {}));
};

TEST_P(RolesTest, AValidKeyDoesWhatItsRoleAllowsAndNoMore) {
  const std::map<Role, Deeds> expected{
      {Role::node,
       {"time", "watch", "look up", "report as an output", "run outputs", "list cameras", "repair", "conduct", "status",
        "revoke"}},
      {Role::agent, {"time", "publish", "report as an agent", "run cameras"}},
      {Role::output, {"time", "watch", "look up", "report as an output", "run outputs", "list cameras"}},
      {Role::viewer, {"time", "status"}},
      {Role::admin, {"time", "status", "command", "revoke"}},
  };
  EXPECT_EQ(allowed_to(key_for(GetParam())), expected.at(GetParam()));
}

TEST_P(RolesTest, AnotherClustersKeyDoesNothing) {
  EXPECT_EQ(allowed_to(must(Issuer::for_new_cluster().issue({"stranger", GetParam()}))), Deeds());
}

TEST_P(RolesTest, ARevokedKeyDoesNothing) {
  const Key key = key_for(GetParam());
  const auto admin = must(RealHost::create({.key = key_for(Role::admin)}));
  ASSERT_TRUE(revokes(*admin, key));
  EXPECT_EQ(allowed_to(key), Deeds());
}

INSTANTIATE_TEST_SUITE_P(Each, RolesTest,
                         ::testing::Values(Role::node, Role::agent, Role::output, Role::viewer, Role::admin),
                         [](const auto& info) { return std::string(name_of(info.param)); });

TEST_F(RolesTest, NoKeyDoesNothing) { EXPECT_EQ(allowed_to(std::nullopt), Deeds()); }

TEST_F(RolesTest, AKeyReachesOnlyTheCamerasThatItsPatternsCover) {
  const Key agent = key_for(Role::agent, {"stage", "red-*"});
  EXPECT_TRUE(allowed_to(agent, "red-1").contains("publish"));
  EXPECT_EQ(allowed_to(agent, "blue-1"), (Deeds{"time", "report as an agent", "run cameras"}));
  const Key output = key_for(Role::output, {"red-?"});
  EXPECT_THAT(allowed_to(output, "red-1"), ::testing::IsSupersetOf({"watch", "look up"}));
  EXPECT_EQ(allowed_to(output, "red-10"), (Deeds{"time", "report as an output", "run outputs", "list cameras"}));
}

}  // namespace
}  // namespace framealign::testing
