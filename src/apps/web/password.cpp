#include "apps/web/password.h"

#include "platform/access/crypto.h"

namespace framealign {
namespace {

constexpr size_t kProofBytes = 16;

// The grant, then proof that its key's secret is known.
std::string password_of(const Grant& grant, const Secret& secret) {
  const Digest proof = hmac_sha256(secret, {bytes_of("framealign status page")});
  return to_hex(grant.encode()) + to_hex(ByteView(proof).first(kProofBytes));
}

}  // namespace

std::string page_password(const Key& key) { return password_of(key.grant, key.secret); }

std::optional<Grant> grant_behind(const std::string& password, const Issuer& issuer) {
  std::vector<std::byte> bytes(password.size() / 2);
  if (bytes.size() <= kProofBytes || !from_hex(password, bytes)) return std::nullopt;
  std::optional<Grant> grant = Grant::decode(ByteView(bytes).first(bytes.size() - kProofBytes));
  if (!grant) return std::nullopt;
  const std::string expected = password_of(*grant, issuer.secret_of(grant->id()));
  return equal_in_constant_time(bytes_of(expected), bytes_of(password)) ? grant : std::nullopt;
}

}  // namespace framealign
