#include "platform/access/keys.h"

#include <algorithm>
#include <iterator>

#include "base/wire/fair_play.h"

namespace framealign {
namespace {

constexpr uint8_t kGrantVersion = 1;
constexpr uint8_t kDelayedGrantVersion = 2;  // a release that would not enforce the delay refuses it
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
  if (identity.least_delay != 0ns && identity.role != Role::output)
    return failure("only an output's key can have a delay");
  if (identity.least_delay < 0ns || identity.least_delay > kLongestFairPlayDelay)
    return failure("a key's delay can be {} s at most", kLongestFairPlayDelay / 1s);
  return {};
}

std::vector<std::byte> signed_part_of(const Voucher& voucher) {
  std::vector<std::byte> bytes = wire::encode(voucher);
  bytes.resize(bytes.size() - sizeof(Signature));
  return bytes;
}

}  // namespace

std::optional<Grant> Grant::decode(ByteView bytes) {
  if (bytes.size() > kMaxGrantBytes) return std::nullopt;
  EncodedGrant encoded;
  if (!wire::take(bytes, encoded)) return std::nullopt;
  Grant grant{{std::move(encoded.name), encoded.role, std::move(encoded.cameras)}, encoded.serial};
  const bool has_delay = encoded.version == kDelayedGrantVersion && wire::take(bytes, grant.identity.least_delay);
  if (encoded.version != kGrantVersion && !has_delay) return std::nullopt;
  return check(grant.identity) ? std::optional(std::move(grant)) : std::nullopt;
}

std::vector<std::byte> Grant::encode() const {
  const uint8_t version = identity.least_delay == 0ns ? kGrantVersion : kDelayedGrantVersion;
  std::vector<std::byte> bytes =
      wire::encode(EncodedGrant{version, identity.role, serial, identity.key_name, identity.cameras});
  if (version == kDelayedGrantVersion) wire::append(bytes, identity.least_delay);
  return bytes;
}

KeyId Grant::id() const {
  KeyId id{static_cast<std::byte>(identity.role)};
  std::copy_n(sha256(encode()).begin(), id.size() - 1, id.begin() + 1);
  return id;
}

std::vector<std::byte> Credential::encode() const {
  std::vector<std::byte> bytes = wire::encode(voucher);
  std::ranges::copy(grant.encode(), std::back_inserter(bytes));
  return bytes;
}

bool Authority::has_signed(const Voucher& voucher) const {
  return is_signed_by(signing, signed_part_of(voucher), voucher.signature);
}

std::optional<Credential> Authority::check(ByteView encoded_credential) const {
  Voucher voucher;
  if (!wire::take(encoded_credential, voucher)) return std::nullopt;
  std::optional<Grant> grant = Grant::decode(encoded_credential);
  if (!grant || grant->id() != voucher.key || !has_signed(voucher)) return std::nullopt;
  grant->identity.highest_priority = voucher.highest_priority;
  return Credential{voucher, std::move(*grant)};
}

Secret Key::exchange_secret() const { return hmac_sha256(secret, {bytes_of("framealign exchange")}); }

Issuer Issuer::for_new_cluster() {
  Issuer issuer;
  fill_with_random(issuer.secret_);
  fill_with_random(issuer.cluster_.emplace());
  return issuer;
}

std::optional<Issuer> Issuer::parse(const std::string& text) {
  // An editor, or a store of secrets, may have ended the line.
  const std::string digits = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  constexpr size_t kSecretDigits = 2 * sizeof(Secret);
  Issuer issuer;
  if (!from_hex(digits.substr(0, kSecretDigits), issuer.secret_)) return std::nullopt;
  if (digits.size() > kSecretDigits && !from_hex(digits.substr(kSecretDigits), issuer.cluster_.emplace()))
    return std::nullopt;
  return issuer;
}

std::string Issuer::text() const { return to_hex(secret_) + (cluster_ ? to_hex(*cluster_) : ""); }

Result<Key> Issuer::issue(const Identity& identity) const {
  if (auto valid = check(identity); !valid) return tl::unexpected(valid.error());
  Grant grant{identity};
  fill_with_random(std::as_writable_bytes(std::span(&grant.serial, 1)));
  if (grant.encode().size() > kMaxGrantBytes) {
    return failure("a key's camera patterns must fit in about {} bytes; use wildcards", kMaxGrantBytes);
  }
  return key_for(grant);
}

Key Issuer::key_for(const Grant& grant) const {
  const KeyId id = grant.id();
  Key key{.grant = grant,
          .secret = hmac_sha256(secret_, {bytes_of("framealign signing key"), id}),
          .authority = authority(),
          .cluster = cluster()};
  key.voucher = {id, grant.identity.highest_priority, signing_key_of(key.secret),
                 exchange_key_of(key.exchange_secret())};
  key.voucher.signature = sign(signing_secret(), signed_part_of(key.voucher));
  return key;
}

Authority Issuer::authority() const { return {signing_key_of(signing_secret())}; }

bool Issuer::derived(const KeyId& id, const Secret& secret) const {
  return equal_in_constant_time(secret, hmac_sha256(secret_, {bytes_of("framealign key"), id}));
}

Issuer Issuer::with_new_secret() const {
  Issuer successor = for_new_cluster();
  successor.cluster_ = cluster();
  return successor;
}

Secret Issuer::signing_secret() const { return hmac_sha256(secret_, {bytes_of("framealign authority")}); }

Digest Issuer::cluster() const { return cluster_.value_or(hmac_sha256(secret_, {bytes_of("ring label")})); }

bool is_issuable(Role role) { return role >= Role::node && role <= Role::admin; }

std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto role = static_cast<Role>(std::ranges::find(kRoleNames, name) - kRoleNames.begin());
  if (!is_issuable(role)) return failure("\"{}\" is not a role; choose node, agent, output, viewer or admin", name);
  return role;
}

Role role_of(const KeyId& id) { return static_cast<Role>(id[0]); }

}  // namespace framealign
