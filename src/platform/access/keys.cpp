#include "platform/access/keys.h"

#include <algorithm>

#include "base/wire/codec.h"
#include "platform/access/crypto.h"

namespace framealign {
namespace {

constexpr uint8_t kGrantVersion = 1;
constexpr std::array<std::string_view, 6> kRoleNames{"anyone", "node", "agent", "output", "viewer", "admin"};

struct EncodedGrant {
  uint8_t version = kGrantVersion;
  Role role = Role::anyone;
  uint64_t serial = 0;
  std::string name;
  std::vector<std::string> cameras;
  FRAMEALIGN_FIELDS(version, role, serial, name, cameras)
};

Result<> check(const Identity& identity) {
  if (!is_issuable(identity.role)) return failure("a key needs a role");
  if (auto named = check_name(identity.key_name); !named) return named;
  for (const std::string& pattern : identity.cameras) {
    if (auto valid = check_name(pattern); !valid) return failure("bad camera pattern: {}", valid.error());
  }
  if (identity.role == Role::node && identity.cameras != Identity().cameras) {
    return failure("a node holds every camera, so its key cannot be limited to some");
  }
  return {};
}

}  // namespace

std::optional<Grant> Grant::decode(ByteView bytes) {
  if (bytes.size() > kMaxGrantBytes) return std::nullopt;
  auto encoded = wire::decode<EncodedGrant>(bytes);
  if (!encoded || encoded->version != kGrantVersion) return std::nullopt;
  Grant grant{{std::move(encoded->name), encoded->role, std::move(encoded->cameras)}, encoded->serial};
  return check(grant.identity) ? std::optional(std::move(grant)) : std::nullopt;
}

std::vector<std::byte> Grant::encode() const {
  return wire::encode(EncodedGrant{kGrantVersion, identity.role, serial, identity.key_name, identity.cameras});
}

KeyId Grant::id() const {
  KeyId id{static_cast<std::byte>(identity.role)};
  std::copy_n(sha256(encode()).begin(), id.size() - 1, id.begin() + 1);
  return id;
}

Issuer Issuer::for_new_cluster() {
  Secret secret{};
  fill_with_random(secret);
  return Issuer(secret);
}

Result<Key> Issuer::issue(const Identity& identity) const {
  if (auto valid = check(identity); !valid) return tl::unexpected(valid.error());
  Key key{.grant = {identity}};
  fill_with_random(std::as_writable_bytes(std::span(&key.grant.serial, 1)));
  if (key.grant.encode().size() > kMaxGrantBytes) {
    return failure("a key's camera patterns must fit in about {} bytes; use wildcards", kMaxGrantBytes);
  }
  key.secret = secret_of(key.grant.id());
  if (identity.role == Role::node) key.cluster_secret = cluster_secret_;
  return key;
}

Secret Issuer::secret_of(const KeyId& id) const {
  return hmac_sha256(cluster_secret_, {bytes_of("framealign key"), id});
}

bool is_issuable(Role role) { return role >= Role::node && role <= Role::admin; }

std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto role = static_cast<Role>(std::ranges::find(kRoleNames, name) - kRoleNames.begin());
  if (!is_issuable(role)) return failure("\"{}\" is not a role; choose node, agent, output, viewer or admin", name);
  return role;
}

Role role_of(const KeyId& id) { return static_cast<Role>(id[0]); }

}  // namespace framealign
