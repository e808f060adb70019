#include "testbed/drill/keys.h"

namespace framealign::drill {

DrillKeys DrillKeys::for_new_cluster() { return {true, true, Issuer::for_new_cluster().text()}; }

// Its machines share only that file, so the drill's cluster is derived from it, and opens nothing in the real one.
Result<DrillKeys> DrillKeys::from_node_key(const std::filesystem::path& file, bool encrypt) {
  const Result<Key> key = Key::load(file);
  if (!key) return tl::unexpected(key.error());
  if (!key->is_node()) return failure("{} is not a node's key, which a drill needs", file.string());
  return DrillKeys{true, encrypt, to_hex(hmac_sha256(key->secret, {bytes_of("framealign drill")}))};
}

Result<> DrillKeys::equip(HostOptions& options, Role role) const {
  const std::optional<Issuer> issuer = Issuer::parse(cluster_secret);
  invariant(issuer.has_value());
  options.encrypt = encrypt;
  return issuer->issue({fmt::format("drill-{}", name_of(role)), role}).map([&](Key key) {
    options.key = std::move(key);
  });
}

}  // namespace framealign::drill
