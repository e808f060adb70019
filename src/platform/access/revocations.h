#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/wire/codec.h"
#include "platform/access/keys.h"

namespace framealign {

inline constexpr size_t kMaxRevokedKeys = 100'000;

// From an admin or a node. The driver takes it, so protocol logic never sees it. An empty one only asks for the answer.
struct Revoke {
  static constexpr uint8_t kType = 240;
  std::vector<KeyId> keys;
  FRAMEALIGN_FIELDS(keys)
};

// To an admin or a viewer, once the keys' connections are ended and the list is on the node's disk.
struct RevokeDone {
  static constexpr uint8_t kType = 241;
  std::string error;
  std::vector<KeyId> keys;  // all that the node knows to be revoked
  FRAMEALIGN_FIELDS(error, keys)
};

// Where a process keeps the revocations that it learns. Either place may be empty.
struct RevocationStore {
  // A list in a node's data folder.
  std::filesystem::path file;
  // Beside the process's own key, so that revocations last as long as the keys do. It has one empty file for each id,
  // so the processes of a machine can share it without a lock.
  std::filesystem::path folder;

  Result<RevokedKeys> load() const;
  Result<> add(const RevokedKeys& keys) const;  // writes only where some are missing
};

inline constexpr auto kRevokedFolder = "revoked-keys";

Result<RevokedKeys> load_revoked_keys(const std::filesystem::path& file);  // a missing file lists none
Result<> save_revoked_keys(const std::filesystem::path& file, const RevokedKeys& keys);

}  // namespace framealign
