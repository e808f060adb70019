#include "platform/access/revocations.h"

#include <fcntl.h>

#include <algorithm>
#include <sstream>

#include "platform/access/crypto.h"
#include "platform/access/files.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

Result<RevokedKeys> list_folder(const fs::path& folder) {
  RevokedKeys keys;
  std::error_code error;
  if (folder.empty() || (!fs::exists(folder, error) && !error)) return keys;
  for (const fs::path& file : fs::directory_iterator(folder, error)) {
    if (KeyId id{}; from_hex(file.filename(), id)) keys.insert(id);
  }
  if (error) return failure("cannot list {}: {}", folder.string(), error.message());
  return keys;
}

Result<> add_to_folder(const fs::path& folder, const RevokedKeys& keys) {
  constexpr mode_t kReadable = 0644;
  const Result<RevokedKeys> kept = list_folder(folder);
  if (folder.empty() || (kept && std::ranges::includes(*kept, keys))) return {};
  if (auto made = make_folder(folder); !made) return made;
  fs::path file;
  for (const KeyId& id : keys) {
    file = folder / to_hex(id);
    if (!Descriptor(open(file.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, kReadable))) {
      return failure("cannot create {}: {}", file.string(), errno_text());
    }
  }
  return file.empty() ? Result<>() : sync_folder_of(file);
}

Result<> add_to_file(const fs::path& file, const RevokedKeys& keys) {
  const Result<RevokedKeys> kept = load_revoked_keys(file);
  if (file.empty() || (kept && std::ranges::includes(*kept, keys))) return {};
  RevokedKeys all = kept.value_or(RevokedKeys());
  all.insert(keys.begin(), keys.end());
  return save_revoked_keys(file, all);
}

}  // namespace

Result<RevokedKeys> RevocationStore::load() const {
  return load_revoked_keys(file).and_then([&](RevokedKeys keys) {
    return list_folder(folder).map([&](RevokedKeys more) {
      keys.merge(more);
      return keys;
    });
  });
}

Result<> RevocationStore::add(const RevokedKeys& keys) const {
  Result<> in_file = add_to_file(file, keys);
  if (const Result<> in_folder = add_to_folder(folder, keys); !in_folder) {
    return failure("cannot keep revocations beside the key: {}. Let this user write there, or set keys.revoked",
                   in_folder.error());
  }
  return in_file;
}

Result<RevokedKeys> load_revoked_keys(const std::filesystem::path& file) {
  std::error_code error;
  if (file.empty() || (!fs::exists(file, error) && !error)) return RevokedKeys();
  return read_private_file(file).and_then([&](const std::string& text) -> Result<RevokedKeys> {
    RevokedKeys keys;
    std::istringstream words(text);
    for (std::string word; words >> word;) {
      KeyId id{};
      if (!from_hex(word, id)) return failure("{} is damaged; copy it from another node", file.string());
      keys.insert(id);
    }
    return keys;
  });
}

Result<> save_revoked_keys(const std::filesystem::path& file, const RevokedKeys& keys) {
  std::string text;
  for (const KeyId& id : keys) text += to_hex(id) + '\n';
  return write_private_file(file, text, IfExists::replace);
}

}  // namespace framealign
