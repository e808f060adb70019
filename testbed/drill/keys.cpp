#include "testbed/drill/keys.h"

#include <algorithm>

namespace framealign::drill {

DrillKeys DrillKeys::for_new_cluster() {
  const Secret secret = Issuer::for_new_cluster().cluster_secret();
  return {true, true, {secret.begin(), secret.end()}};
}

Result<DrillKeys> DrillKeys::from_node_key(const std::filesystem::path& file, bool encrypt) {
  const Result<Key> key = Key::load(file);
  if (!key) return tl::unexpected(key.error());
  if (!key->cluster_secret) return failure("{} is not a node's key, which a drill needs", file.string());
  return DrillKeys{true, encrypt, {key->cluster_secret->begin(), key->cluster_secret->end()}};
}

Result<> DrillKeys::equip(HostOptions& options, Role role) const {
  Secret secret{};
  invariant(cluster_secret.size() == secret.size());
  std::ranges::copy(cluster_secret, secret.begin());
  options.encrypt = encrypt;
  return Issuer(secret).issue({fmt::format("drill-{}", name_of(role)), role}).map([&](Key key) {
    options.key = std::move(key);
  });
}

}  // namespace framealign::drill
