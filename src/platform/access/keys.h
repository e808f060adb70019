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

// A cluster has one random secret, which only nodes hold. Every key's secret is derived from it and from what the key
// grants, so a node can check a key that it has never heard of, and nobody can widen a grant.
namespace framealign {

using Secret = std::array<std::byte, 32>;
using KeyId = std::array<std::byte, 16>;  // the role, then a hash of the grant; not secret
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

// What one process holds.
struct Key {
  Grant grant;
  Secret secret{};
  std::optional<Secret> cluster_secret;  // in a node's key
  RevokedKeys revoked;                   // likewise, for a node that is installed afresh from it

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
  explicit Issuer(const Secret& cluster_secret) : cluster_secret_(cluster_secret) {}

  Result<Key> issue(const Identity& identity) const;
  Secret secret_of(const KeyId& id) const;
  const Secret& cluster_secret() const { return cluster_secret_; }

 private:
  Secret cluster_secret_;
};

bool is_issuable(Role role);
std::string_view name_of(Role role);
Result<Role> parse_role(std::string_view name);
Role role_of(const KeyId& id);

}  // namespace framealign
