#include <fcntl.h>

#include <map>
#include <sstream>

#include "platform/access/crypto.h"
#include "platform/access/files.h"
#include "platform/access/keys.h"

// A key file has one "field value" on each line. The grant is spelled out, so people can read what a key allows.
namespace framealign {
namespace {

using Fields = std::multimap<std::string, std::string>;

Fields fields_in(const std::string& text) {
  Fields fields;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    const size_t space = line.find(' ');
    if (space != std::string::npos) fields.emplace(line.substr(0, space), line.substr(space + 1));
  }
  // A name or a pattern may end with a space, but no role does: then it was mail or a terminal that padded the lines.
  constexpr auto kPadding = " \t";
  const auto role = fields.find("role");
  if (role != fields.end() && role->second.find_first_of(kPadding) != std::string::npos) {
    for (auto& [name, value] : fields) value.erase(value.find_last_not_of(kPadding) + 1);
  }
  return fields;
}

std::string only(const Fields& fields, const std::string& name) {
  return fields.count(name) == 1 ? fields.find(name)->second : std::string();
}

std::string revoked_line(const KeyId& id) { return fmt::format("revoked {}\n", to_hex(id)); }

}  // namespace

std::optional<Key> Key::parse(const std::string& text) {
  const Fields fields = fields_in(text);
  const Result<Role> role = parse_role(only(fields, "role"));
  if (!role) return std::nullopt;
  Key key{.grant = {{only(fields, "name"), *role, {}}}};
  for (const auto& [name, value] : fields) {
    if (name == "camera") key.grant.identity.cameras.push_back(value);
    if (KeyId id{}; name == "revoked" && from_hex(value, id)) key.revoked.insert(id);
  }
  const bool complete = from_hex(only(fields, "serial"), std::as_writable_bytes(std::span(&key.grant.serial, 1))) &&
                        from_hex(only(fields, "secret"), key.secret) &&
                        (*role != Role::node || from_hex(only(fields, "cluster"), key.cluster_secret.emplace()));
  return complete && Grant::decode(key.grant.encode()) ? std::optional(key) : std::nullopt;
}

Result<Key> Key::load(const std::filesystem::path& file) {
  return read_private_file(file).and_then([&](const std::string& text) -> Result<Key> {
    if (auto key = parse(text)) return *key;
    return failure("{} is not a key file, or was edited; make one with `framealign key issue`", file.string());
  });
}

std::string Key::text() const {
  std::string text =
      fmt::format("# A framealign key. Keep it private. Changing any line makes it useless.\nname {}\nrole {}\n",
                  grant.identity.key_name, name_of(grant.identity.role));
  for (const std::string& pattern : grant.identity.cameras) text += fmt::format("camera {}\n", pattern);
  text += fmt::format("serial {}\nsecret {}\n", to_hex(std::as_bytes(std::span(&grant.serial, 1))), to_hex(secret));
  if (cluster_secret) text += fmt::format("cluster {}\n", to_hex(*cluster_secret));
  for (const KeyId& id : revoked) text += revoked_line(id);
  return text;
}

Result<> Key::save(const std::filesystem::path& file) const { return write_private_file(file, text(), IfExists::fail); }

Result<> Key::add_revoked(const std::filesystem::path& file, const RevokedKeys& keys) const {
  std::string lines;
  for (const KeyId& id : keys) lines += revoked.contains(id) ? "" : revoked_line(id);
  if (lines.empty()) return {};
  return Descriptor::open(file, O_WRONLY | O_APPEND).and_then([&](const Descriptor& out) {
    // The last line may have no end.
    return out.write(bytes_of("\n" + lines)).and_then([&] { return out.sync(); });
  });
}

}  // namespace framealign
