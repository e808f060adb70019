#include <gmock/gmock.h>

#include "base/wire/session.h"
#include "io/harness.h"
#include "platform/access/revocations.h"

namespace framealign::testing {
namespace {

using ::testing::HasSubstr;

std::string last_words(const Peer& peer) {
  return (peer.received.empty() ? "" : peer.received.back().body) + peer.closed.value_or("");
}

// The parameter is whether media is encrypted.
class GateTest : public ::testing::TestWithParam<bool> {
 protected:
  RealHost& host_with(std::optional<Key> key, const std::filesystem::path& revoked_file = {}) {
    owned.push_back(
        must(RealHost::create({.key = std::move(key), .revoked_file = revoked_file, .encrypt = GetParam()})));
    return *hosts.emplace_back(owned.back().get());
  }
  Key key_for(Role role) const { return must(issuer.issue({std::string(name_of(role)), role})); }
  bool run(const std::function<bool()>& done) const { return run_until(hosts, done); }

  std::string refusal_of(std::optional<Key> key, const Address& at) {
    const Peer peer(host_with(std::move(key)), at);
    wire::send(*peer.link, Hello{.name = "client"});
    EXPECT_TRUE(run([&] { return peer.closed.has_value(); }));
    return last_words(peer);
  }

  void revoke(const Key& key) {
    const Peer admin(host_with(key_for(Role::admin)), server.address);
    wire::send(*admin.link, Revoke{{key.grant.id()}});
    ASSERT_TRUE(run([&] { return !admin.received.empty(); }));
    EXPECT_EQ(wire::decode<RevokeDone>(bytes_of(admin.received[0].body))->error, "");
  }

  // All that crosses the wire, both ways, as a client connects and sends this.
  std::string overhear(std::string_view payload) {
    const Address tap_address = free_address();
    const Descriptor tap = new_socket(SOCK_STREAM | SOCK_NONBLOCK);
    const sockaddr_in at = loopback_at(tap_address.port);
    EXPECT_EQ(bind(tap.get(), reinterpret_cast<const sockaddr*>(&at), sizeof at), 0);
    EXPECT_EQ(listen(tap.get(), 1), 0);
    const Peer peer(host_with(key_for(Role::agent)), tap_address);
    peer.link->send(1, {}, Bytes::copy_of(bytes_of(payload)));
    int accepted = -1;
    EXPECT_TRUE(run([&] { return accepted >= 0 || (accepted = accept(tap.get(), nullptr, nullptr)) >= 0; }));
    const Descriptor near(accepted);
    const Descriptor far = raw_connection(server.address);
    std::string seen;
    const auto pass = [&](const Descriptor& from, const Descriptor& to) {
      std::array<std::byte, 4096> buffer{};
      const ssize_t size = recv(from.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size <= 0) return;
      raw_send(to, ByteView(buffer).first(static_cast<size_t>(size)));
      seen += text_of(ByteView(buffer).first(static_cast<size_t>(size)));
    };
    EXPECT_TRUE(run([&] {
      pass(near, far);
      pass(far, near);
      return server.message_count() == 1;
    }));
    return seen;
  }

  TempFolder folder;
  Issuer issuer = Issuer::for_new_cluster();
  std::vector<std::unique_ptr<RealHost>> owned;
  std::vector<RealHost*> hosts;
  RealHost& node = host_with(key_for(Role::node), folder / "revoked");
  Server server{node};
};

TEST_P(GateTest, TheNodeLearnsWhatAKeyGrants) {
  const std::vector<std::string> cameras(60, std::string(120, 'c'));
  const Peer peer(host_with(must(issuer.issue({"red", Role::output, cameras}))), server.address);
  ASSERT_TRUE(run([&] { return !server.peers.empty(); }));
  const Identity& identity = server.peers.front().link->peer();
  EXPECT_EQ(identity.key_name, "red");
  EXPECT_EQ(identity.role, Role::output);
  EXPECT_EQ(identity.cameras, cameras);
}

TEST_P(GateTest, AMissingForeignOrWidenedKeyNeverGetsIn) {
  EXPECT_THAT(refusal_of({}, server.address), HasSubstr("needs a key"));
  EXPECT_THAT(refusal_of(must(Issuer::for_new_cluster().issue({"x", Role::node})), server.address),
              HasSubstr("the key was refused"));
  Key widened = must(issuer.issue({"red", Role::output, {"red-*"}}));
  widened.grant.identity.cameras = {"*"};
  EXPECT_THAT(refusal_of(widened, server.address), HasSubstr("the key was refused"));
  Key promoted = key_for(Role::output);
  promoted.grant.identity.role = Role::node;
  EXPECT_THAT(refusal_of(promoted, server.address), HasSubstr("the key was refused"));
  EXPECT_TRUE(server.peers.empty());
}

TEST_P(GateTest, AnOverheardCredentialOpensNothing) {
  Key thief = key_for(Role::node);
  const Key admin = key_for(Role::admin);
  std::tie(thief.grant, thief.voucher) = std::tie(admin.grant, admin.voucher);
  const Peer peer(host_with(thief), server.address);
  ASSERT_TRUE(run([&] { return peer.closed.has_value(); }));
  EXPECT_TRUE(server.peers.empty());

  Key impostor = key_for(Role::output);
  const Key overheard = key_for(Role::node);
  std::tie(impostor.grant, impostor.voucher) = std::tie(overheard.grant, overheard.voucher);
  const Server posing(host_with(impostor));
  EXPECT_THAT(refusal_of(key_for(Role::agent), posing.address), HasSubstr("the key was refused"));
  EXPECT_TRUE(posing.peers.empty());
}

TEST_P(GateTest, AClientSaysNothingToAnImpostor) {
  Server foreign(host_with(must(Issuer::for_new_cluster().issue({"x", Role::node}))));
  EXPECT_THAT(refusal_of(key_for(Role::agent), foreign.address), HasSubstr("another cluster"));
  EXPECT_EQ(foreign.message_count(), 0);
  EXPECT_THAT(host_with(key_for(Role::output)).listen(free_address(), {}).error(), HasSubstr("role \"node\""));
}

TEST_P(GateTest, MediaIsReadableOnTheWireOnlyIfTheNodeChoseSo) {
  EXPECT_EQ(overhear("the player's screen").find("the player's screen") == std::string::npos, GetParam());
}

TEST_P(GateTest, AClientOpensWithAQuickKeyExchangeWhateverItsSystemPrefers) {
  constexpr std::string_view kP256KeyShare("\x00\x17\x00\x41\x04", 5);
  EXPECT_NE(overhear("a frame").find(kP256KeyShare), std::string::npos);
}

TEST_P(GateTest, RevokingEndsAKeysLinksAtEveryNodeAndOnlyThatKeys) {
  RealHost& second_node = host_with(key_for(Role::node));
  Server second(second_node);
  const Peer between_nodes(second_node, server.address);
  const Key key = key_for(Role::output);
  const Peer here(host_with(key), server.address);
  const Peer there(host_with(key), second.address);
  const Peer innocent(host_with(key_for(Role::output)), server.address);
  ASSERT_TRUE(run([&] { return server.peers.size() == 3 && second.peers.size() == 1; }));

  revoke(key);
  ASSERT_TRUE(run([&] { return here.closed && there.closed; }));
  EXPECT_THAT(last_words(there), HasSubstr("is revoked"));
  EXPECT_TRUE(second.peers.front().closed);
  EXPECT_THAT(refusal_of(key, second.address), HasSubstr("is revoked"));
  EXPECT_FALSE(innocent.closed);
  EXPECT_TRUE(between_nodes.received.empty());
}

TEST_P(GateTest, ARevocationSurvivesARestartAndReachesANodeThatWasAway) {
  const Key key = key_for(Role::agent);
  revoke(key);
  RealHost& restarted = host_with(key_for(Role::node), folder / "revoked");
  const Server restarted_server(restarted);
  EXPECT_THAT(refusal_of(key, restarted_server.address), HasSubstr("is revoked"));

  RealHost& away = host_with(key_for(Role::node));
  const Peer between_nodes(away, restarted_server.address);
  EXPECT_TRUE(run([&] { return away.revoked_keys().contains(key.grant.id()); }));
}

TEST_P(GateTest, OnlyAdminsAndNodesCanRevoke) {
  const Key victim = key_for(Role::agent);
  for (const Role role : {Role::agent, Role::output, Role::viewer}) {
    const Peer peer(host_with(key_for(role)), server.address);
    wire::send(*peer.link, Revoke{{victim.grant.id()}});
    ASSERT_TRUE(run([&] { return peer.closed.has_value(); }));
    EXPECT_THAT(last_words(peer), HasSubstr("only an admin"));
  }
  EXPECT_FALSE(node.revoked_keys().contains(victim.grant.id()));
}

TEST_P(GateTest, OnlyValidKeysGetTheirDatagramsAnswered) {
  std::vector<std::string> heard;
  const auto port = must(node.open_datagrams({server.address}, [&](const Datagram& datagram) {
    heard.push_back(text_of(datagram.bytes));
    EXPECT_EQ(datagram.sender.role, Role::agent);
    datagram.reply(bytes_of("time"));
  }));
  const Key revoked = key_for(Role::agent);
  revoke(revoked);
  int answers = 0;
  std::vector<std::unique_ptr<DatagramSocket>> sockets;
  const auto probe = [&](std::optional<Key> key, std::string_view text) {
    sockets.push_back(must(host_with(std::move(key)).open_datagrams({}, [&](const Datagram& datagram) {
      EXPECT_EQ(datagram.sender.role, Role::node);
      ++answers;
    })));
    sockets.back()->send(server.address, bytes_of(text));
  };
  probe({}, std::string(100, 'm'));
  probe(must(Issuer::for_new_cluster().issue({"x", Role::agent})), "foreign");
  probe(revoked, "revoked");
  probe(key_for(Role::agent), "valid");
  ASSERT_TRUE(run([&] { return answers == 1 && node.counters().at("datagram_refused") == 3; }));
  EXPECT_THAT(heard, ::testing::ElementsAre("valid"));
}

TEST_P(GateTest, NoDatagramIsLostToANodeThatHasRestartedOrBeenReplaced) {
  std::vector<std::string> answers;
  const auto client = must(host_with(key_for(Role::agent)).open_datagrams({}, [&](const Datagram& datagram) {
    answers.push_back(text_of(datagram.bytes));
  }));
  const Address address = free_address();
  const Key first = key_for(Role::node);
  for (const Key& key : {first, first, key_for(Role::node)}) {
    const auto port = must(
        host_with(key).open_datagrams({address}, [](const Datagram& datagram) { datagram.reply(datagram.bytes); }));
    const size_t before = answers.size();
    client->send(address, bytes_of(std::to_string(before)));
    ASSERT_TRUE(run([&] { return answers.size() > before; }));
  }
  EXPECT_THAT(answers, ::testing::ElementsAre("0", "1", "2"));
}

TEST_P(GateTest, StrangersCannotLockOutARealClient) {
  std::vector<Descriptor> strangers;
  for (size_t count = 0; count < 3500; ++count) {
    strangers.push_back(raw_connection(server.address));
    if (count % 5 == 0) raw_send(strangers.back(), noise(200, count).view());
    if (count % 5 == 1) raw_send(strangers.back(), bytes_of("\x16\x03\x01\x20"));  // the start of a TLS record
    if (count % 16 == 0) node.run_until(node.now());
  }
  const Peer peer(host_with(key_for(Role::agent)), server.address);
  peer.link->send(1, {}, {});
  EXPECT_TRUE(run([&] { return server.message_count() == 1; }));
  EXPECT_EQ(server.peers.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Encrypted, GateTest, ::testing::Bool());

TEST(WithoutKeys, AHostListensOnLoopbackOnly) {
  const auto host = must(RealHost::create());
  const Address everywhere{"0.0.0.0", free_address().port};
  EXPECT_THAT(host->listen(everywhere, {}).error(), HasSubstr("framealign init"));
  EXPECT_THAT(host->open_datagrams({everywhere}, {}).error(), HasSubstr("framealign init"));
}

}  // namespace
}  // namespace framealign::testing
