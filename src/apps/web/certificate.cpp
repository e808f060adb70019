#include "apps/web/certificate.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "platform/access/crypto.h"
#include "platform/access/files.h"
#include "platform/io/names.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

constexpr int kDaysBefore = 2;  // for a browser whose clock is behind
constexpr int kDaysValid = 7305;

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

std::string openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

template <class Write>
std::string pem_from(const Write& write) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()), BIO_vfree);
  invariant(memory != nullptr && write(memory.get()) == 1);
  std::string text(BIO_ctrl_pending(memory.get()), '\0');
  BIO_read(memory.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

bool add_extension(X509* certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()),
                                        X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool describe(X509* certificate, const std::vector<std::string>& hosts) {
  uint64_t serial = 0;
  fill_with_random(std::as_writable_bytes(std::span(&serial, 1)));
  const std::string title = fmt::format("framealign {:016x}", serial);  // a client finds trusted ones by this
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) names.push_back((io::numeric_address(host) ? "IP:" : "DNS:") + host);
  X509_NAME* subject = X509_get_subject_name(certificate);
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -kDaysBefore, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kDaysValid, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>(title.c_str()), -1,
                                    -1, 0) == 1 &&
         X509_set_issuer_name(certificate, subject) == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_ext_key_usage, "serverAuth") &&
         add_extension(certificate, NID_subject_alt_name, fmt::format("{}", fmt::join(names, ",")));
}

Result<> sign_own(const fs::path& file, const std::vector<std::string>& hosts) {
  const Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const Owned<X509> certificate(X509_new(), X509_free);
  if (!key || !certificate || !describe(certificate.get(), hosts) ||
      X509_set_pubkey(certificate.get(), key.get()) != 1 ||
      X509_sign(certificate.get(), key.get(), EVP_sha256()) <= 0) {
    return failure("cannot make {}: {}", file.string(), openssl_error());
  }
  const std::string secret = pem_from(
      [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr); });
  const std::string shown = pem_from([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  return write_private_file(file, shown + secret, IfExists::fail);
}

}  // namespace

Result<Certificate> Certificate::load_or_make(const fs::path& file, const std::vector<std::string>& hosts) {
  if (std::error_code error; !fs::exists(file, error)) {
    if (auto made = sign_own(file, hosts); !made) return tl::unexpected(made.error());
  }
  if (auto readable = read_private_file(file); !readable) return tl::unexpected(readable.error());
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  invariant(context != nullptr && SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) == 1);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  Digest digest{};
  if (SSL_CTX_use_certificate_chain_file(context.get(), file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1 ||
      X509_digest(SSL_CTX_get0_certificate(context.get()), EVP_sha256(), reinterpret_cast<uint8_t*>(digest.data()),
                  nullptr) != 1) {
    return failure("{} needs a certificate and then its key, as PEM: {}", file.string(), openssl_error());
  }
  return Certificate{context, to_hex(digest)};
}

std::string Certificate::describe_page(const Address& at) const {
  if (!context) return fmt::format("http://{}/", at.text());
  return fmt::format("https://{}/, whose certificate has the SHA-256 fingerprint {}", at.text(), fingerprint);
}

}  // namespace framealign
