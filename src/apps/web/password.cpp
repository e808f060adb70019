#include "apps/web/password.h"

namespace framealign {
namespace {

constexpr std::string_view kSignedText = "framealign status page";

}  // namespace

// The credential, then proof that its key's secret is known.
std::string page_password(const Key& key) {
  return to_hex(key.credential().encode()) + to_hex(sign(key.secret, bytes_of(kSignedText)));
}

std::optional<Grant> grant_behind(const std::string& password, const Authority& authority) {
  std::vector<std::byte> bytes(password.size() / 2);
  if (bytes.size() <= sizeof(Signature) || !from_hex(password, bytes)) return std::nullopt;
  const size_t end = bytes.size() - sizeof(Signature);
  const std::optional<Credential> credential = authority.check(ByteView(bytes).first(end));
  const auto proof = wire::decode<Signature>(ByteView(bytes).subspan(end));
  if (!credential || !proof || !is_signed_by(credential->voucher.signing, bytes_of(kSignedText), *proof))
    return std::nullopt;
  return credential->grant;
}

}  // namespace framealign
