// What the side that dials, or that asks the time, demands of a node.
#include <gmock/gmock.h>

#include "io/harness.h"
#include "platform/access/crypto.h"

namespace framealign::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class TrustingNodes : public ::testing::Test {
 protected:
  struct Node {
    Node(RealHost& on, const std::string& name)
        : host(on), server(on), port(must(on.open_datagrams({server.address}, [this, name](const Datagram& datagram) {
            heard.push_back(text_of(datagram.bytes));
            datagram.reply(bytes_of(name));
          }))) {}

    RealHost& host;
    Server server;
    std::vector<std::string> heard;
    std::unique_ptr<DatagramSocket> port;
  };

  Key key_for(Role role) const { return must(issuer.issue({std::string(name_of(role)), role})); }
  RealHost& start(HostOptions options) {
    return *hosts.emplace_back(owned.emplace_back(must(RealHost::create(std::move(options)))).get());
  }
  bool run(const std::function<bool()>& done) const { return run_until(hosts, done); }

  // Only the honest node hears of it, as when the other has been stolen.
  void revoke(const RevokedKeys& keys) {
    const Peer admin(start({.key = key_for(Role::admin)}), honest.server.address);
    wire::send(*admin.link, Revoke{{keys.begin(), keys.end()}});
    ASSERT_TRUE(run([&] { return !admin.received.empty(); }));
  }

  // Who is heard to answer, when the nodes are asked in turn.
  std::vector<std::string> answers(RealHost& asker, const std::vector<const Node*>& nodes) {
    std::vector<std::string> heard;
    const auto socket =
        must(asker.open_datagrams({}, [&](const Datagram& reply) { heard.push_back(text_of(reply.bytes)); }));
    const auto outcomes = [&] {
      size_t count = heard.size();
      for (const RealHost* host : hosts) {
        if (host->counters().contains("datagram_refused")) count += host->counters().at("datagram_refused");
      }
      return count;
    };
    for (const Node* node : nodes) {
      const size_t before = outcomes();
      socket->send(node->server.address, bytes_of("time?"));
      EXPECT_TRUE(run([&] { return outcomes() > before; }));
    }
    return heard;
  }

  std::string refusal(RealHost& client, const Node& node) {
    const Peer peer(client, node.server.address);
    peer.link->send(1, {}, Bytes::copy_of(bytes_of("a frame")));
    EXPECT_TRUE(run([&] { return peer.closed || node.server.message_count() > 0; }));
    return peer.closed.value_or("it was sent");
  }

  TempFolder folder;
  Issuer issuer = Issuer::for_new_cluster();
  std::vector<std::unique_ptr<RealHost>> owned;
  std::vector<RealHost*> hosts;
  Key stolen_key = key_for(Role::node);
  Node honest{start({.key = key_for(Role::node)}), "honest"};
  Node stolen{start({.key = stolen_key}), "stolen"};
};

TEST_F(TrustingNodes, AClientHangsUpOnARevokedNodeAndSendsItNothingMoreAfterARestart) {
  const std::filesystem::path key_file = folder / "agent.key";
  must(key_for(Role::agent).save(key_file));
  RealHost& agent = start({.key_file = key_file});
  const Peer to_honest(agent, honest.server.address);
  const Peer to_stolen(agent, stolen.server.address);
  ASSERT_TRUE(run([&] { return !honest.server.peers.empty() && !stolen.server.peers.empty(); }));

  revoke({stolen_key.grant.id()});
  ASSERT_TRUE(run([&] { return to_stolen.closed.has_value(); }));
  EXPECT_THAT(*to_stolen.closed, HasSubstr("revoked"));
  EXPECT_THAT(refusal(agent, stolen), HasSubstr("revoked"));
  EXPECT_FALSE(to_honest.closed);
  EXPECT_TRUE(to_honest.received.empty());

  ASSERT_TRUE(run([&] { return std::filesystem::exists(folder / kRevokedFolder / to_hex(stolen_key.grant.id())); }));
  EXPECT_THAT(refusal(start({.key_file = key_file}), stolen), HasSubstr("revoked"));
}

TEST_F(TrustingNodes, ARevokedNodeCannotRevokeOthersThroughANodeThatDialsIt) {
  revoke({stolen_key.grant.id()});
  const KeyId victim = key_for(Role::agent).grant.id();
  must(RevocationStore{folder / "list"}.add({victim}));
  const Node thief(start({.key = stolen_key, .revoked_file = folder / "list"}), "thief");
  EXPECT_THAT(refusal(honest.host, thief), HasSubstr("revoked"));
  EXPECT_FALSE(honest.host.revoked_keys().contains(victim));
}

TEST_F(TrustingNodes, OneAnswerFromAnHonestNodeEndsTheRevokedOnesVotesAndClockReplies) {
  revoke({stolen_key.grant.id()});
  for (const Role role : {Role::agent, Role::node}) {
    EXPECT_THAT(answers(start({.key = key_for(role)}), {&stolen, &honest, &stolen}), ElementsAre("stolen", "honest"));
  }
  EXPECT_THAT(answers(honest.host, {&stolen}), ElementsAre());
  EXPECT_THAT(answers(stolen.host, {&honest}), ElementsAre());
}

TEST_F(TrustingNodes, RepliesNameMoreRevokedNodesThanOneCanHold) {
  RevokedKeys many;
  while (many.size() < 20) many.insert(key_for(Role::node).grant.id());
  revoke(many);
  RealHost& empty = start({.key = key_for(Role::node)});
  answers(empty, {&honest, &honest, &honest});
  EXPECT_EQ(empty.revoked_keys(), many);
}

TEST_F(TrustingNodes, ANodeHasEveryRevocationBeforeAnothersFirstMessage) {
  const KeyId guest = key_for(Role::output).grant.id();
  revoke({guest});
  RealHost& empty = start({.key = key_for(Role::node)});
  std::unique_ptr<Link> accepted;
  Peer at_honest;
  const Address address = free_address();
  const auto listener = must(honest.host.listen(address, [&](std::unique_ptr<Link> link) {
    accepted = std::move(link);
    accepted->send(1, bytes_of("a view"), {});
    return &at_honest;
  }));
  Peer follower(empty, address);
  follower.after_message = [&] { EXPECT_TRUE(empty.revoked_keys().contains(guest)); };
  EXPECT_TRUE(run([&] { return !follower.received.empty(); }));
}

TEST_F(TrustingNodes, ByDefaultANodeWithoutEncryptionGetsNoFramesAndNoVotes) {
  const Node plain(start({.key = key_for(Role::node), .encrypt = false}), "plain");
  EXPECT_THAT(refusal(start({.key = key_for(Role::agent)}), plain), HasSubstr("offers no encryption"));
  EXPECT_THAT(refusal(honest.host, plain), HasSubstr("offers no encryption"));
  EXPECT_THAT(answers(honest.host, {&plain}), ElementsAre());
  EXPECT_THAT(answers(plain.host, {&honest}), ElementsAre());
  EXPECT_EQ(refusal(start({.key = key_for(Role::agent), .encrypt = false}), plain), "it was sent");
}

TEST_F(TrustingNodes, AListFromAnEarlierVersionIsCopiedBesideTheKey) {
  const KeyId guest = key_for(Role::output).grant.id();
  must(write_private_file(folder / "revoked", to_hex(guest) + "\n", IfExists::fail));
  must(key_for(Role::node).save(folder / "node.key"));
  const HostOptions options{.key_file = folder / "node.key", .revoked_file = folder / "revoked"};
  start(options);
  std::filesystem::remove(folder / "revoked");
  EXPECT_THAT(start(options).revoked_keys(), ElementsAre(guest));
  EXPECT_THAT(must(load_revoked_keys(folder / "revoked")), ElementsAre(guest));
}

}  // namespace
}  // namespace framealign::testing
