#include "platform/access/key_folder.h"

#include <algorithm>
#include <map>

#include "platform/access/crypto.h"
#include "platform/access/files.h"
#include "platform/access/founding_permit.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

constexpr auto kIssued = ".issued";
constexpr auto kRevoked = ".revoked";

fs::path record_file(const fs::path& folder, const KeyId& id, const char* state) {
  return folder / KeyFolder::kRecordFolder / (to_hex(id) + state);
}

// The grant, then the highest priority. Keys of 272142c and before have no limit.
std::string record_of(const Grant& grant) {
  return to_hex(grant.encode()) + to_hex(wire::encode(grant.identity.highest_priority));
}

Result<Grant> read_record(const fs::path& file) {
  return read_private_file(file).and_then([&](const std::string& text) -> Result<Grant> {
    std::vector<std::byte> encoded(text.size() / 2);
    std::optional<Grant> grant = from_hex(text, encoded) ? Grant::decode(encoded) : std::nullopt;
    if (!grant) return failure("{} is damaged", file.string());
    if (encoded.size() > grant->encode().size()) grant->identity.highest_priority = static_cast<int8_t>(encoded.back());
    return *grant;
  });
}

RevokedKeys revoked_among(const std::vector<KeyFolder::Record>& records) {
  RevokedKeys ids;
  for (const auto& [grant, revoked] : records) {
    if (revoked) ids.insert(grant.id());
  }
  return ids;
}

}  // namespace

Result<KeyFolder> KeyFolder::create(const fs::path& folder) {
  std::error_code error;
  if (fs::exists(folder / kSecretFile, error)) return failure("{} already holds a cluster's keys", folder.string());
  if (auto made = make_folder(folder / kRecordFolder); !made) return tl::unexpected(made.error());
  const Issuer issuer = Issuer::for_new_cluster();
  return grant_founding_permit(folder, std::chrono::system_clock::now())
      .and_then([&] { return write_private_file(folder / kSecretFile, issuer.text(), IfExists::fail); })
      .map([&] { return KeyFolder(folder, issuer); });
}

std::string KeyFolder::text_of(const Key& key) const {
  return key.text() + (key.is_node() ? founding_permit_in(folder_) : "");
}

Result<KeyFolder> KeyFolder::open(const fs::path& folder) {
  const auto text = read_private_file(folder / kSecretFile);
  if (!text) return failure("{}; keys are managed where `framealign init` ran", text.error());
  const std::optional<Issuer> issuer = Issuer::parse(*text);
  if (!issuer) return failure("{} is damaged", (folder / kSecretFile).string());
  return KeyFolder(folder, *issuer);
}

Result<fs::path> KeyFolder::issue(const Identity& identity, fs::path file) const {
  Result<Key> key = issuer_.issue(identity);
  if (!key) return tl::unexpected(key.error());
  const auto records = list();
  if (!records) return tl::unexpected(records.error());
  const auto has_the_name = [&](const Record& old) { return old.grant.identity.key_name == identity.key_name; };
  if (std::ranges::any_of(*records, [&](const Record& old) { return has_the_name(old) && !old.revoked; })) {
    return failure("there is already a key named \"{}\"; revoke it first, or choose another name", identity.key_name);
  }
  if (key->is_node()) key->revoked = revoked_among(*records);
  if (file.empty()) {
    if (identity.key_name.find('/') != std::string::npos) return failure("a name with a slash needs --output FILE");
    const auto earlier = std::ranges::count_if(*records, has_the_name);
    file = folder_ / (earlier == 0 ? fmt::format("{}.key", identity.key_name)
                                   : fmt::format("{}-{}.key", identity.key_name, earlier + 1));
  }
  // The record comes first, so that no key ever exists that could not be revoked.
  const fs::path record = record_file(folder_, key->grant.id(), kIssued);
  const Result<> saved = write_private_file(record, record_of(key->grant), IfExists::fail).and_then([&] {
    return write_private_file(file, text_of(*key), IfExists::fail);
  });
  if (!saved) unlink(record.c_str());
  return saved.map([&] { return file; });
}

fs::path KeyFolder::unused_file_for(const Grant& grant) const {
  std::string stem = grant.identity.key_name;
  std::ranges::replace(stem, '/', '_');
  std::error_code error;
  const bool is_plain = stem == grant.identity.key_name && !fs::exists(folder_ / (stem + ".key"), error);
  return folder_ / (is_plain ? stem + ".key" : fmt::format("{}-{:x}.key", stem, grant.serial));
}

// The secret changes first, so that running it again finishes what a crash left undone.
Result<std::vector<fs::path>> KeyFolder::upgrade() {
  const auto records = list();
  if (!records) return tl::unexpected(records.error());
  if (issuer_.was_shared_with_nodes()) {
    const Issuer successor = issuer_.with_new_secret();
    if (auto saved = write_private_file(folder_ / kSecretFile, successor.text(), IfExists::replace); !saved)
      return tl::unexpected(saved.error());
    issuer_ = successor;
  }
  std::map<KeyId, std::vector<fs::path>> files;
  std::error_code error;
  for (const fs::path& file : fs::directory_iterator(folder_, error)) {
    if (const auto grant = grant_in_key_file(read_file(file).value_or(""))) files[grant->id()].push_back(file);
  }
  if (error) return failure("cannot list {}: {}", folder_.string(), error.message());

  std::vector<fs::path> written;
  for (const auto& [grant, revoked] : *records) {
    if (revoked) continue;
    Key key = issuer_.key_for(grant);
    if (key.is_node()) key.revoked = revoked_among(*records);
    for (const fs::path& file : files.try_emplace(grant.id(), 1, unused_file_for(grant)).first->second) {
      if (auto saved = write_private_file(file, text_of(key), IfExists::replace); !saved)
        return tl::unexpected(saved.error());
      written.push_back(file);
    }
  }
  return written;
}

Result<std::vector<KeyFolder::Record>> KeyFolder::list() const {
  std::vector<Record> records;
  std::error_code error;
  for (const fs::path& file : fs::directory_iterator(folder_ / kRecordFolder, error)) {
    if (file.extension() != kIssued && file.extension() != kRevoked) continue;
    Result<Grant> grant = read_record(file);
    if (!grant) return tl::unexpected(grant.error());
    records.push_back({std::move(*grant), file.extension() == kRevoked});
  }
  if (error) return failure("cannot list {}: {}", (folder_ / kRecordFolder).string(), error.message());
  std::ranges::sort(records, {}, [](const Record& record) {
    return std::tie(record.grant.identity.key_name, record.revoked, record.grant.serial);
  });
  return records;
}

Result<> KeyFolder::mark_revoked(const KeyId& id) const {
  const fs::path revoked = record_file(folder_, id, kRevoked);
  std::error_code error;
  if (!fs::exists(revoked, error)) fs::rename(record_file(folder_, id, kIssued), revoked, error);
  if (error) return failure("cannot write {}: {}", revoked.string(), error.message());
  return sync_folder_of(revoked);
}

Result<> KeyFolder::tell_node_keys(const RevokedKeys& revoked) const {
  Result<> outcome;
  std::error_code error;
  for (const fs::path& file : fs::directory_iterator(folder_, error)) {
    const Result<Key> key = Key::load(file);
    if (!key || !key->is_node() || key->authority != issuer_.authority() || revoked.contains(key->grant.id())) continue;
    if (Result<> added = key->add_revoked(file, revoked); !added) outcome = std::move(added);
  }
  if (error) return failure("cannot list {}: {}", folder_.string(), error.message());
  return outcome;
}

}  // namespace framealign
