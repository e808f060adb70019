#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/access/keys.h"
#include "platform/access/revocations.h"

namespace framealign {

// Where a cluster's keys are made: its secret, the key files, and a record of each key that outlasts its file.
class KeyFolder {
 public:
  struct Record {
    Grant grant;
    bool revoked = false;
  };

  static constexpr auto kSecretFile = "cluster.secret";
  // One file for each key, named by its id. Revoking renames it, so two admins cannot undo each other's work.
  static constexpr auto kRecordFolder = "records";

  static Result<KeyFolder> create(const std::filesystem::path& folder);  // never over an existing cluster's
  static Result<KeyFolder> open(const std::filesystem::path& folder);

  // Gives the new key's file, which is in this folder unless `file` says otherwise.
  Result<std::filesystem::path> issue(const Identity& identity, std::filesystem::path file = {}) const;
  Result<std::vector<Record>> list() const;  // by name
  Result<> mark_revoked(const KeyId& id) const;
  Result<> tell_node_keys(const RevokedKeys& revoked) const;  // the files here, from which nodes are installed
  // Replaces a secret that nodes have held, and writes every valid key again with the same id. Gives their files.
  Result<std::vector<std::filesystem::path>> upgrade();
  std::filesystem::path unused_file_for(const Grant& grant) const;
  const Issuer& issuer() const { return issuer_; }
  const std::filesystem::path& path() const { return folder_; }

 private:
  KeyFolder(std::filesystem::path folder, const Issuer& issuer) : folder_(std::move(folder)), issuer_(issuer) {}

  std::string text_of(const Key& key) const;

  std::filesystem::path folder_;
  Issuer issuer_;
};

}  // namespace framealign
