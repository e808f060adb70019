#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/identity.h"
#include "base/wire/codec.h"
#include "platform/access/crypto.h"

// A cluster has one random secret, which stays on the engineer's machine. It signs a voucher for each key. So any
// process can check a key that it has never heard of, and no key can make another or widen its own grant.
namespace framealign {

// It only ever grows, so two nodes agree once they have exchanged theirs, in any order.
using RevokedKeys = std::set<KeyId>;

inline constexpr size_t kMaxGrantBytes = 8192;

// What a key lets its holder do.
struct Grant {
  Identity identity;
  uint64_t serial = 0;  // random, so that a key issued again under a revoked name is a new key

  static std::optional<Grant> decode(ByteView bytes);
  std::vector<std::byte> encode() const;
  KeyId id() const;
};

// The authority's word on a key. It is short enough for a datagram, since the id stands for the grant.
struct Voucher {
  KeyId key{};
  int8_t highest_priority = 0;
  PublicKey signing{};
  PublicKey exchange{};
  Signature signature{};
  FRAMEALIGN_FIELDS(key, highest_priority, signing, exchange, signature)
};

// What a key's holder shows. None of it is secret, so she must also prove that the signing key is hers.
struct Credential {
  Voucher voucher;
  Grant grant;

  std::vector<std::byte> encode() const;
};

// Checks a cluster's keys.
struct Authority {
  PublicKey signing{};
  FRAMEALIGN_FIELDS(signing)

  bool operator==(const Authority&) const = default;
  bool has_signed(const Voucher& voucher) const;
  std::optional<Credential> check(ByteView encoded_credential) const;
};

// What one process holds.
struct Key {
  Grant grant;
  Secret secret{};  // an Ed25519 private key
  Authority authority;
  Voucher voucher;
  Digest cluster{};     // names the cluster on its nodes' rings; not secret
  RevokedKeys revoked;  // in a node's key, for a node that is installed afresh from it

  bool is_node() const { return grant.identity.role == Role::node; }
  Credential credential() const { return {voucher, grant}; }
  Secret exchange_secret() const;

  static std::optional<Key> parse(const std::string& text);
  std::string text() const;
  static Result<Key> load(const std::filesystem::path& file);  // refuses a file that others can read
  Result<> save(const std::filesystem::path& file) const;      // private, and never over an existing file
  // Appends those that `file`, which this was loaded from, lacks. So it keeps its owner, and a crash cannot lose it.
  Result<> add_revoked(const std::filesystem::path& file, const RevokedKeys& keys) const;
};

// Makes a cluster's keys.
class Issuer {
 public:
  static Issuer for_new_cluster();
  static std::optional<Issuer> parse(const std::string& text);
  std::string text() const;

  Result<Key> issue(const Identity& identity) const;
  Key key_for(const Grant& grant) const;  // the same each time
  Authority authority() const;

  // Up to 272142c, every node's key file held the secret, and each key was derived from it.
  bool was_shared_with_nodes() const { return !cluster_; }
  bool derived(const KeyId& id, const Secret& secret) const;
  Issuer with_new_secret() const;  // for the same cluster

 private:
  Secret signing_secret() const;
  Digest cluster() const;

  Secret secret_{};
  std::optional<Digest> cluster_;
};

// Of a key file of any release, whether or not its secret is right.
std::optional<Grant> grant_in_key_file(const std::string& text);

bool is_issuable(Role role);
std::string_view name_of(Role role);
Result<Role> parse_role(std::string_view name);
Role role_of(const KeyId& id);

}  // namespace framealign
