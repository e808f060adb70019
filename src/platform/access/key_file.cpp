#include <fcntl.h>

#include <charconv>
#include <map>
#include <sstream>

#include "platform/access/crypto.h"
#include "platform/access/files.h"
#include "platform/access/key_folder.h"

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

std::optional<Grant> grant_in(const Fields& fields) {
  const Result<Role> role = parse_role(only(fields, "role"));
  if (!role) return std::nullopt;
  Grant grant{{only(fields, "name"), *role, {}}};
  for (const auto& [name, value] : fields) {
    if (name == "camera") grant.identity.cameras.push_back(value);
  }
  const std::string delay = only(fields, "least_delay_s");
  uint32_t seconds = 0;  // any other than the key was issued with fails its signature
  std::from_chars(delay.data(), delay.data() + delay.size(), seconds);
  grant.identity.least_delay = seconds * 1s;
  if (!from_hex(only(fields, "serial"), std::as_writable_bytes(std::span(&grant.serial, 1)))) return std::nullopt;
  return Grant::decode(grant.encode());
}

RevokedKeys revoked_in(const Fields& fields) {
  RevokedKeys revoked;
  for (const auto& [name, value] : fields) {
    if (KeyId id{}; name == "revoked" && from_hex(value, id)) revoked.insert(id);
  }
  return revoked;
}

// The `secret` line: all that a handshake needs besides the grant.
struct Material {
  Secret secret{};
  Authority authority;
  Voucher voucher;
  FRAMEALIGN_FIELDS(secret, authority, voucher)
};

// A key of 272142c or before has no voucher. Beside the cluster's secret it can be given one, and so needs no upgrade.
Result<Key> load_unsigned(const std::filesystem::path& file, const Grant& grant, const Secret& secret) {
  const Result<KeyFolder> folder = KeyFolder::open(file.parent_path());
  if (folder && folder->issuer().derived(grant.id(), secret)) return folder->issuer().key_for(grant);
  return failure(
      "{} is a key of an earlier release. Run `framealign key upgrade` where `framealign init` ran, and copy the new "
      "file of \"{}\" here",
      file.string(), grant.identity.key_name);
}

}  // namespace

std::optional<Grant> grant_in_key_file(const std::string& text) { return grant_in(fields_in(text)); }

std::optional<Key> Key::parse(const std::string& text) {
  const Fields fields = fields_in(text);
  const std::optional<Grant> grant = grant_in(fields);
  std::vector<std::byte> bytes(wire::encoded_size(Material{}));
  Digest cluster{};
  if (!grant || !from_hex(only(fields, "secret"), bytes) || !from_hex(only(fields, "cluster"), cluster))
    return std::nullopt;
  const auto [secret, authority, voucher] = wire::decode<Material>(bytes).value_or(Material{});
  const std::optional<Credential> signed_one = authority.check(Credential{voucher, *grant}.encode());
  if (!signed_one || signing_key_of(secret) != voucher.signing) return std::nullopt;
  return Key{signed_one->grant, secret, authority, voucher, cluster, revoked_in(fields)};
}

Result<Key> Key::load(const std::filesystem::path& file) {
  return read_private_file(file).and_then([&](const std::string& text) -> Result<Key> {
    if (auto key = parse(text)) return *key;
    const Fields fields = fields_in(text);
    const std::optional<Grant> grant = grant_in(fields);
    Secret secret{};
    if (!grant || !from_hex(only(fields, "secret"), secret))
      return failure("{} is not a key file, or was edited; make one with `framealign key issue`", file.string());
    return load_unsigned(file, *grant, secret).map([&](Key key) {
      key.revoked = revoked_in(fields);
      return key;
    });
  });
}

std::string Key::text() const {
  std::string text =
      fmt::format("# A framealign key. Keep it private. Changing any line makes it useless.\nname {}\nrole {}\n",
                  grant.identity.key_name, name_of(grant.identity.role));
  for (const std::string& pattern : grant.identity.cameras) text += fmt::format("camera {}\n", pattern);
  if (grant.identity.least_delay > 0ns) text += fmt::format("least_delay_s {}\n", grant.identity.least_delay / 1s);
  if (grant.identity.role == Role::output)
    text += fmt::format("# Its highest priority is {}.\n", grant.identity.highest_priority);
  text += fmt::format("serial {}\ncluster {}\nsecret {}\n", to_hex(std::as_bytes(std::span(&grant.serial, 1))),
                      to_hex(cluster), to_hex(wire::encode(Material{secret, authority, voucher})));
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
