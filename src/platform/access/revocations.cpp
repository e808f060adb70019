#include "platform/access/revocations.h"

#include <sstream>

#include "platform/access/crypto.h"
#include "platform/access/files.h"

namespace framealign {

Result<RevokedKeys> load_revoked_keys(const std::filesystem::path& file) {
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) return RevokedKeys();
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
