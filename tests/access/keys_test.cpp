#include <gmock/gmock.h>

#include <fstream>

#include "io/harness.h"
#include "platform/access/crypto.h"
#include "platform/access/datagram_seal.h"
#include "platform/access/founding_permit.h"
#include "platform/access/key_folder.h"

namespace framealign::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;

TEST(KeyFile, IsPrivateAndReadsBackTheSameKey) {
  const TempFolder folder;
  const Key key = must(Issuer::for_new_cluster().issue({"red team ", Role::output, {"red/* ", "stage-?"}}));
  must(key.save(folder / "key"));
  EXPECT_EQ(fs::status(folder / "key").permissions(), fs::perms{0600});
  const Key loaded = must(Key::load(folder / "key"));
  EXPECT_EQ(loaded.grant.id(), key.grant.id());
  EXPECT_EQ(loaded.secret, key.secret);
  EXPECT_THAT(key.save(folder / "key").error(), HasSubstr("exists"));

  fs::permissions(folder / "key", fs::perms{0640});
  EXPECT_THAT(Key::load(folder / "key").error(), HasSubstr("chmod 600"));
}

TEST(KeyFile, ADamagedOneIsRefusedWithoutQuotingIt) {
  const TempFolder folder;
  const Key key = must(Issuer::for_new_cluster().issue({"n", Role::node}));
  must(key.save(folder / "key"));
  const std::string text = must(read_private_file(folder / "key"));
  must(write_private_file(folder / "key", text.substr(0, text.size() - 5), IfExists::replace));
  EXPECT_THAT(Key::load(folder / "key").error(),
              AllOf(HasSubstr("not a key file"), Not(HasSubstr(to_hex(key.secret)))));
  EXPECT_FALSE(Key::load(folder / "missing"));
  EXPECT_FALSE(Key::load(folder / ""));
}

TEST(Issuer, RefusesGrantsThatMakeNoSense) {
  const Issuer issuer = Issuer::for_new_cluster();
  EXPECT_FALSE(issuer.issue({"key", Role::anyone}));
  EXPECT_FALSE(issuer.issue({"", Role::agent}));
  EXPECT_FALSE(issuer.issue({"key", Role::agent, {"a\nrole node"}}));
  EXPECT_FALSE(issuer.issue({"key", Role::node, {"some"}}));
  EXPECT_FALSE(issuer.issue({"key", Role::agent, std::vector(100, std::string(100, 'x'))}));
}

TEST(KeyFolder, KeepsOneValidKeyForEachNameAndNeverReplacesACluster) {
  const TempFolder temp;
  must(KeyFolder::create(temp / "keys"));
  EXPECT_THAT(KeyFolder::create(temp / "keys").error(), HasSubstr("already"));
  const KeyFolder keys = must(KeyFolder::open(temp / "keys"));
  const Key first = must(Key::load(must(keys.issue({"red", Role::agent}))));
  EXPECT_THAT(keys.issue({"red", Role::output}).error(), HasSubstr("already"));
  EXPECT_FALSE(keys.issue({"../escape", Role::output}));

  must(keys.mark_revoked(first.grant.id()));
  const Key second = must(Key::load(must(keys.issue({"red", Role::agent}))));
  EXPECT_NE(second.grant.id(), first.grant.id());
  const auto records = must(keys.list());
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].grant.id(), second.grant.id());
  EXPECT_FALSE(records[0].revoked);
  EXPECT_TRUE(records[1].revoked);
}

TEST(KeyFolder, ANodesKeyIsOfANewClusterOnlyForADayAfterInitWheneverItIsIssuedOrCopied) {
  const TempFolder temp;
  const auto now = std::chrono::system_clock::now();
  const KeyFolder keys = must(KeyFolder::create(temp / "keys"));
  const fs::path first = must(keys.issue({"first", Role::node}, temp / "first.key"));
  EXPECT_TRUE(has_founding_permit(first, now + 23h));
  EXPECT_FALSE(has_founding_permit(first, now + 25h));
  EXPECT_FALSE(has_founding_permit(first, now - 25h));

  must(grant_founding_permit(keys.path(), now - (7 * 24h)));
  EXPECT_FALSE(has_founding_permit(must(keys.issue({"replacement", Role::node})), now));
}

TEST(KeyFolder, AnEarlierReleasesKeyIsDatedOnlyBesideItsSecret) {
  const TempFolder temp;
  const auto now = std::chrono::system_clock::now();
  const KeyFolder keys = must(KeyFolder::create(temp / "keys"));
  fs::remove(temp / "keys/records/cluster.made");
  const fs::path beside = must(keys.issue({"beside", Role::node}));
  EXPECT_TRUE(has_founding_permit(beside, now));
  EXPECT_FALSE(has_founding_permit(beside, now + 25h));
  EXPECT_FALSE(has_founding_permit(must(keys.issue({"elsewhere", Role::node}, temp / "elsewhere.key")), now));
  must(withdraw_founding_permit(beside));
  EXPECT_FALSE(has_founding_permit(beside, now));
}

TEST(KeyFolder, NoKeyThatIsCopiedOrIssuedOnceItsClusterHasBegunMayFoundAnother) {
  const TempFolder temp;
  const auto now = std::chrono::system_clock::now();
  const KeyFolder keys = must(KeyFolder::create(temp / "keys"));
  const fs::path master = must(keys.issue({"node", Role::node}));
  const fs::path strangers =
      must(must(KeyFolder::create(temp / "other")).issue({"x", Role::node}, temp / "keys/x.key"));
  must(withdraw_founding_permit(must(keys.issue({"viewer", Role::viewer}))));
  fs::copy_file(master, temp / "copy.key");
  fs::copy_file(strangers, temp / "strangers.key");
  EXPECT_TRUE(Key::load(temp / "copy.key"));
  EXPECT_FALSE(has_founding_permit(temp / "copy.key", now));
  EXPECT_FALSE(has_founding_permit(must(keys.issue({"later", Role::node}, temp / "later.key")), now));
  EXPECT_TRUE(has_founding_permit(temp / "strangers.key", now));
}

TEST(KeyFolder, NodesKeyFilesCarryTheRevocationsThoughAnAppendWasTorn) {
  const TempFolder temp;
  const KeyFolder keys = must(KeyFolder::create(temp / "keys"));
  const fs::path node = must(keys.issue({"node-a", Role::node}));
  const fs::path agent = must(keys.issue({"stage", Role::agent}));
  const Key before = must(Key::load(node));
  const KeyId guest = must(Key::load(must(keys.issue({"guest", Role::viewer})))).grant.id();
  std::ofstream(node, std::ios::app) << "revoked 04";
  must(keys.mark_revoked(guest));
  must(keys.tell_node_keys({guest}));
  const uintmax_t size = fs::file_size(node);
  must(keys.tell_node_keys({guest}));

  EXPECT_EQ(fs::file_size(node), size);
  EXPECT_EQ(must(Key::load(node)).revoked, RevokedKeys{guest});
  EXPECT_EQ(must(Key::load(node)).grant.id(), before.grant.id());
  EXPECT_EQ(must(Key::load(must(keys.issue({"node-b", Role::node})))).revoked, RevokedKeys{guest});
  EXPECT_TRUE(must(Key::load(agent)).revoked.empty());
}

TEST(KeyFile, PaddedLinesAreTrimmedAndANamesOwnSpaceIsNot) {
  const Issuer issuer = Issuer::for_new_cluster();
  const Key key = must(issuer.issue({"red coach", Role::output, {"red-*"}}));
  std::string padded;
  for (const char letter : key.text()) padded += letter == '\n' ? " \t\r\n" : std::string(1, letter);
  EXPECT_EQ(Key::parse(padded).value().text(), key.text());
  const Key spaced = must(issuer.issue({"red ", Role::output, {"red "}}));
  EXPECT_EQ(Key::parse(spaced.text()).value().text(), spaced.text());
}

TEST(KeyFile, CannotBeGivenAHigherPriority) {
  Key key = must(Issuer::for_new_cluster().issue({"guest", Role::output, {"*"}, 2}));
  EXPECT_EQ(Key::parse(key.text()).value().grant.identity.highest_priority, 2);
  key.voucher.highest_priority = 3;
  EXPECT_FALSE(Key::parse(key.text()));
}

TEST(KeyFile, CannotBeGivenAShorterDelay) {
  const Identity partner{.key_name = "partner", .role = Role::output, .least_delay = 180s};
  const std::string text = must(Issuer::for_new_cluster().issue(partner)).text();
  EXPECT_EQ(Key::parse(text).value().grant.identity.least_delay, 180s);
  const std::string_view line = "least_delay_s 180";
  for (const char* other : {"", "least_delay_s 18", "least_delay_s -180", "least_delay_s 4294967295"})
    EXPECT_FALSE(Key::parse(text.substr(0, text.find(line)) + other + text.substr(text.find(line) + line.size())));
}

TEST(KeyFile, OfANodeHoldsNothingThatMakesKeys) {
  const Issuer issuer = Issuer::for_new_cluster();
  const Key node = must(issuer.issue({"node", Role::node}));
  const std::string text = node.text();
  size_t tried = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const std::optional<Issuer> thief = Issuer::parse(text.substr(at, 2 * sizeof(Secret)));
    if (!thief) continue;
    ++tried;
    EXPECT_FALSE(node.authority.check(must(thief->issue({"made", Role::admin})).credential().encode()));
  }
  EXPECT_GT(tried, 100);
}

class SealTest : public ::testing::Test {
 protected:
  SealTest() {
    for (DatagramSeal* client : {&agent, &other})
      EXPECT_TRUE(node.meet(client->voucher()) && client->meet(node.voucher()));
  }

  static std::vector<std::byte> sealed(const DatagramSeal& from, const DatagramSeal& to) {
    std::vector<std::byte> datagram(20, std::byte{7});
    const auto trailer = from.seal(datagram, to.voucher().key);
    datagram.insert(datagram.end(), trailer.begin(), trailer.end());
    return datagram;
  }

  Issuer issuer = Issuer::for_new_cluster();
  DatagramSeal node{must(issuer.issue({"node", Role::node}))};
  DatagramSeal agent{must(issuer.issue({"agent", Role::agent}))};
  Key other_key = must(issuer.issue({"other", Role::agent}));
  DatagramSeal other{other_key};
};

TEST_F(SealTest, ANodeChecksAProbeAndItsReplyOpensOnlyForTheAsker) {
  const auto probe = sealed(agent, node);
  EXPECT_EQ(node.open(probe).value().sender, agent.voucher().key);
  const auto reply = sealed(node, agent);
  EXPECT_EQ(agent.open(reply).value().sender, node.voucher().key);
  EXPECT_FALSE(other.open(reply));
  EXPECT_FALSE(agent.open(probe)) << "reflected";
  EXPECT_FALSE(node.open(reply)) << "reflected";
}

TEST_F(SealTest, ChangingAnyBitSpoilsIt) {
  auto probe = sealed(agent, node);
  for (size_t bit = 0; bit < probe.size() * 8; ++bit) {
    probe[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(node.open(probe)) << bit;
    probe[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

TEST_F(SealTest, AClientCannotForgeAReplyToAnotherOrPoseAsANode) {
  EXPECT_FALSE(agent.meet(other.voucher()));
  Voucher promoted = other.voucher();
  promoted.key[0] = static_cast<std::byte>(Role::node);
  EXPECT_FALSE(agent.meet(promoted));
  EXPECT_FALSE(node.meet(promoted));

  other_key.grant.identity.role = Role::node;
  other_key.voucher = node.voucher();  // which anyone may have overheard
  DatagramSeal impostor(other_key);
  ASSERT_TRUE(impostor.meet(agent.voucher()));
  EXPECT_FALSE(agent.open(sealed(impostor, agent)));
}

TEST_F(SealTest, OneNodeCannotAnswerForAnother) {
  Key stolen = must(issuer.issue({"stolen", Role::node}));
  stolen.voucher = node.voucher();
  DatagramSeal thief(stolen);
  ASSERT_TRUE(thief.meet(agent.voucher()));
  EXPECT_FALSE(agent.open(sealed(thief, agent)));
}

}  // namespace
}  // namespace framealign::testing
