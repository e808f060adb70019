#include "apps/status/diagnose/revocation_check.h"

#include <algorithm>
#include <map>

#include "platform/access/crypto.h"
#include "platform/access/key_folder.h"
#include "platform/io/revoker.h"

namespace framealign {
namespace {

using Names = std::map<KeyId, std::string>;

Result<Names> revoked_in_records(const std::filesystem::path& folder) {
  const Result<KeyFolder> keys = KeyFolder::open(folder);
  if (!keys) return Names();
  return keys->list().map([](const std::vector<KeyFolder::Record>& records) {
    Names names;
    for (const auto& [grant, revoked] : records) {
      if (revoked) names[grant.id()] = grant.identity.key_name;
    }
    return names;
  });
}

}  // namespace

Finding check_revocations(RealHost& host, const Overview& overview, const std::filesystem::path& key_folder) {
  Finding finding{"revoked keys"};
  std::vector<std::string> nodes;
  std::vector<Address> addresses;
  for (const NodeStatus& node : overview.nodes) {
    if (node.state != NodeState::up) continue;
    nodes.push_back(node.name);
    addresses.push_back(node.address_to_call());
  }
  const std::vector<RevokeOutcome> outcomes = revoke_at(host, addresses, {});

  const Result<Names> recorded = revoked_in_records(key_folder);
  if (!recorded) finding.reasons.push_back(recorded.error());
  Names all = recorded.value_or(Names());
  const auto include = [&](const RevokedKeys& keys) {
    for (const KeyId& id : keys) all.try_emplace(id, to_hex(id));
  };
  include(host.revoked_keys());
  for (const RevokeOutcome& outcome : outcomes) include(outcome.kept.value_or(RevokedKeys()));
  finding.summary = fmt::format("{} in all", all.size());

  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<RevokedKeys>& kept = outcomes[index].kept;
    if (!kept) {
      finding.reasons.push_back(fmt::format("node {}: {}", nodes[index], kept.error()));
    } else if (kept->size() < all.size()) {
      const auto lacking = std::ranges::find_if(all, [&](const auto& entry) { return !kept->contains(entry.first); });
      finding.reasons.push_back(
          fmt::format("node {} still takes {} of them, such as \"{}\"; run `framealign key revoke --again`",
                      nodes[index], all.size() - kept->size(), lacking->second));
    }
  }
  return finding;
}

}  // namespace framealign
