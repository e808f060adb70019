#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/wire/codec.h"
#include "platform/access/keys.h"

namespace framealign {

// It only ever grows, so two nodes agree once they have exchanged theirs, in any order.
using RevokedKeys = std::set<KeyId>;
inline constexpr size_t kMaxRevokedKeys = 100'000;

// From an admin or a node, on any link to a node. The driver takes it, so protocol logic never sees it.
struct Revoke {
  static constexpr uint8_t kType = 240;
  std::vector<KeyId> keys;
  FRAMEALIGN_FIELDS(keys)
};

// To an admin, once the keys' connections are ended and the list is on the node's disk.
struct RevokeDone {
  static constexpr uint8_t kType = 241;
  std::string error;
  FRAMEALIGN_FIELDS(error)
};

Result<RevokedKeys> load_revoked_keys(const std::filesystem::path& file);  // a missing file lists none
Result<> save_revoked_keys(const std::filesystem::path& file, const RevokedKeys& keys);

}  // namespace framealign
