#include "platform/io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "platform/io/sealed_transport.h"

namespace framealign::io {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kBytesPerSend = size_t{256} << 10;
constexpr size_t kReadAheadBytes = size_t{96} << 10;

// A system's settings may put P-384 first, which holds a node's loop up for milliseconds at each handshake.
constexpr const char* kQuickestGroupsFirst = "P-256:X25519:P-384:P-521";
// What follows the handshake, as ALPN names. The accepting side picks.
constexpr std::string_view kSealed = "framealign-ocb";
constexpr std::string_view kInsideTls = "framealign";
constexpr std::string_view kPlain = "framealign-plain";
constexpr std::string_view kAllOffered = "\016framealign-ocb\012framealign\020framealign-plain";
constexpr std::string_view kSealedOffered = kAllOffered.substr(0, 1 + kSealed.size());
constexpr std::string_view kExporterLabel = "EXPORTER-framealign-ocb";
constexpr std::string_view kLaneLabel = "EXPORTER-framealign-lane";
// The number is from the range for private use.
constexpr unsigned kCredentialExtension = 0xfffb;
constexpr std::string_view kForeignKey = "the key was refused: it was altered, or belongs to another cluster";

const uint8_t* as_octets(const void* data) { return static_cast<const uint8_t*>(data); }

void use_bare_certificate(SSL_CTX* context, const Secret& secret) {
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, as_octets(secret.data()), secret.size()), EVP_PKEY_free);
  const std::unique_ptr<X509, void (*)(X509*)> owned(X509_new(), X509_free);
  X509* certificate = owned.get();
  invariant(key != nullptr && certificate != nullptr && ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
            ASN1_TIME_set(X509_getm_notAfter(certificate), 0) != nullptr &&
            X509_set_pubkey(certificate, key.get()) == 1 && X509_sign(certificate, key.get(), nullptr) > 0 &&
            SSL_CTX_use_certificate(context, certificate) == 1 && SSL_CTX_use_PrivateKey(context, key.get()) == 1);
}

bool is_for(const X509* certificate, const PublicKey& signing) {
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  PublicKey shown{};
  size_t size = shown.size();
  return key != nullptr && EVP_PKEY_get_id(key) == EVP_PKEY_ED25519 &&
         EVP_PKEY_get_raw_public_key(key, reinterpret_cast<uint8_t*>(shown.data()), &size) == 1 && shown == signing;
}

}  // namespace

struct TlsTransport::Callbacks {
  static TlsTransport& owner(SSL* ssl) { return *static_cast<TlsTransport*>(SSL_get_app_data(ssl)); }
  static TlsTransport& owner(BIO* bio) { return *static_cast<TlsTransport*>(BIO_get_data(bio)); }

  static int write_credential(SSL* ssl, unsigned /*type*/, unsigned /*message*/, const uint8_t** bytes, size_t* size,
                              X509* /*certificate*/, size_t /*index*/, int* /*alert*/, void* /*argument*/) {
    const std::vector<std::byte>& own = owner(ssl).context_.encoded_credential_;
    *bytes = as_octets(own.data());
    *size = own.size();
    return 1;
  }

  static int read_credential(SSL* ssl, unsigned /*type*/, unsigned /*message*/, const uint8_t* bytes, size_t size,
                             X509* /*certificate*/, size_t /*index*/, int* alert, void* /*argument*/) {
    TlsTransport& self = owner(ssl);
    self.peer_ = self.context_.key_.authority.check(std::as_bytes(std::span(bytes, size)));
    self.peer_is_proven_ = false;
    *alert = SSL_AD_ACCESS_DENIED;
    return self.peer_ ? 1 : 0;
  }

  // OpenSSL then has the peer sign the handshake with that certificate's key.
  static int check_certificate(X509_STORE_CTX* chain, void* /*argument*/) {
    TlsTransport& self =
        owner(static_cast<SSL*>(X509_STORE_CTX_get_ex_data(chain, SSL_get_ex_data_X509_STORE_CTX_idx())));
    self.peer_is_proven_ = self.peer_ && is_for(X509_STORE_CTX_get0_cert(chain), self.peer_->voucher.signing);
    if (!self.peer_is_proven_) X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REJECTED);
    return self.peer_is_proven_ ? 1 : 0;
  }

  static int choose_mode(SSL* ssl, const uint8_t** chosen, uint8_t* size, const uint8_t* offered, unsigned offered_size,
                         void* /*argument*/) {
    const bool can_seal = RecordCipher::available() &&
                          text_of(std::as_bytes(std::span(offered, offered_size))).starts_with(kSealedOffered);
    const std::string_view encrypted = can_seal ? kSealed : kInsideTls;
    const std::string_view mode = owner(ssl).context_.encrypt_ ? encrypted : kPlain;
    *chosen = as_octets(mode.data());
    *size = static_cast<uint8_t>(mode.size());
    return SSL_TLSEXT_ERR_OK;
  }

  static int hold(BIO* bio, const char* data, size_t size, size_t* taken) {
    const ByteView bytes = std::as_bytes(std::span(data, size));
    std::vector<std::byte>& held = owner(bio).held_;
    held.insert(held.end(), bytes.begin(), bytes.end());
    *taken = size;
    return 1;
  }

  static int receive(BIO* bio, char* data, size_t size, size_t* given) {  // NOLINT(readability-non-const-parameter)
    TlsTransport& self = owner(bio);
    BIO_clear_retry_flags(bio);
    *given = 0;
    if (self.last_receive_.flow == Flow::open) {
      iovec slot{data, size};
      self.last_receive_ = self.socket_.read({&slot, 1});
      *given = self.last_receive_.bytes;
    }
    if (*given > 0) return 1;
    BIO_set_retry_read(bio);
    return 0;
  }

  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {  // NOLINT(google-runtime-int)
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* method() {
    static const BIO_METHOD* const shared = [] {
      BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "framealign");
      invariant(method != nullptr);
      BIO_meth_set_write_ex(method, hold);
      BIO_meth_set_read_ex(method, receive);
      BIO_meth_set_ctrl(method, control);
      return method;
    }();
    return shared;
  }
};

TlsContext::TlsContext(Key key, bool encrypt, uint64_t records_per_key)
    : key_(std::move(key)),
      encoded_credential_(key_.credential().encode()),
      encrypt_(encrypt),
      records_per_key_(records_per_key),
      context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  const std::string_view offered = kAllOffered.substr(RecordCipher::available() ? 0 : kSealedOffered.size());
  invariant(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
            SSL_CTX_set_alpn_protos(context, as_octets(offered.data()), static_cast<unsigned>(offered.size())) == 0);
  invariant(SSL_CTX_add_custom_ext(context, kCredentialExtension,
                                   SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS,
                                   TlsTransport::Callbacks::write_credential, nullptr, nullptr,
                                   TlsTransport::Callbacks::read_credential, nullptr) == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_default_read_buffer_len(context, kReadAheadBytes);
  use_bare_certificate(context, key_.secret);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, TlsTransport::Callbacks::check_certificate, nullptr);
  SSL_CTX_set_alpn_select_cb(context, TlsTransport::Callbacks::choose_mode, nullptr);
}

TlsTransport::TlsTransport(const TlsContext& context, Side side, int socket)
    : context_(context), socket_(socket), ssl_(SSL_new(context.context_.get()), SSL_free) {
  BIO* bio = BIO_new(Callbacks::method());
  invariant(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  if (side == Side::dialing) {
    SSL_set1_groups_list(ssl_.get(), kQuickestGroupsFirst);
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

Result<bool> TlsTransport::shake_hands() {
  ERR_clear_error();
  last_receive_ = {};
  const int status = SSL_do_handshake(ssl_.get());
  const bool waiting = SSL_get_error(ssl_.get(), status) == SSL_ERROR_WANT_READ && last_receive_.flow != Flow::ended;
  const Transfer sent = socket_.write_and_erase(held_);
  if (status != 1 && !waiting) return tl::unexpected(explain_failure());
  if (sent.flow == Flow::ended) return tl::unexpected(sent.why_ended);
  if (waiting) return false;
  if (auto fit = check_peer(); !fit) return tl::unexpected(fit.error());
  SSL_set_read_ahead(ssl_.get(), 1);
  last_receive_ = {};
  return true;
}

Result<> TlsTransport::check_peer() const {
  if (!peer_ || !peer_is_proven_) return failure("the peer did not prove that it belongs to this cluster");
  if (SSL_is_server(ssl_.get()) == 1) return {};
  if (peer_->grant.identity.role != Role::node) return failure("the peer does not hold a node's key");
  if (context_.encrypt_ && mode() == kPlain) return failure("{}", kNoEncryption);
  return {};
}

std::string TlsTransport::explain_failure() const {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  switch (ERR_GET_REASON(error)) {
    case 0:
      return last_receive_.flow == Flow::ended ? last_receive_.why_ended : "the peer closed the connection";
    case SSL_R_BAD_EXTENSION:
    case SSL_R_TLSV1_ALERT_ACCESS_DENIED:
      return std::string(kForeignKey);
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
    case SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE:
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
      return std::string(peer_ ? kForeignKey : kNoCredential);
    case SSL_R_WRONG_VERSION_NUMBER:
      return "the peer does not speak TLS; a cluster that runs without keys takes none";
    default:
      const char* reason = ERR_reason_error_string(error);
      return fmt::format("TLS failed: {}", reason != nullptr ? reason : "unknown error");
  }
}

std::string_view TlsTransport::mode() const {
  const uint8_t* chosen = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &chosen, &size);
  return text_of(std::as_bytes(std::span(chosen, size)));
}

Digest TlsTransport::secret_for(std::string_view label, bool sending) const {
  Digest secret{};
  const auto sender =
      static_cast<uint8_t>((SSL_is_server(ssl_.get()) == 1) == sending ? Side::accepting : Side::dialing);
  invariant(SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(secret.data()), secret.size(),
                                       label.data(), label.size(), &sender, 1, 1) == 1);
  return secret;
}

LaneSecrets TlsTransport::lane_secrets() const { return {secret_for(kLaneLabel, true), secret_for(kLaneLabel, false)}; }

std::unique_ptr<Transport> TlsTransport::successor() const {
  if (mode() == kPlain) return std::make_unique<PlainTransport>(socket_.handle());
  if (mode() != kSealed) return nullptr;
  const auto cipher = [&](bool sending) {
    return RecordCipher(secret_for(kExporterLabel, sending), context_.records_per_key_);
  };
  return std::make_unique<SealedTransport>(socket_.handle(), cipher(true), cipher(false));
}

Transfer TlsTransport::read(std::span<iovec> into) {
  ERR_clear_error();
  size_t total = 0;
  for (const iovec& slot : into) {
    for (size_t filled = 0, got = 0; filled < slot.iov_len; filled += got, total += got) {
      if (SSL_read_ex(ssl_.get(), static_cast<std::byte*>(slot.iov_base) + filled, slot.iov_len - filled, &got) == 1) {
        continue;
      }
      if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ || last_receive_.flow == Flow::ended) {
        return {total, Flow::ended, explain_failure()};
      }
      last_receive_ = {};
      return {total, Flow::blocked};
    }
  }
  return {total, Flow::open};
}

Transfer TlsTransport::write(std::span<iovec> from) {
  if (!held_.empty()) return socket_.write_and_erase(held_);
  // One buffer, warm in the cache, serves every link whose socket has room.
  thread_local std::vector<std::byte> shared;
  held_.swap(shared);
  const size_t taken = encrypt(from);
  Transfer sent = broken_ ? Transfer{0, Flow::ended, explain_failure()} : socket_.write_and_erase(held_);
  if (held_.empty()) held_.swap(shared);
  sent.bytes = taken;
  return sent;
}

// Packs small pieces into full records, since each record has a fixed cost.
size_t TlsTransport::encrypt(std::span<const iovec> from) {
  std::array<std::byte, kRecordBytes> record;  // NOLINT(*-member-init)
  size_t filled = 0;
  size_t taken = 0;
  SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);  // or each record would get a new buffer, cold in the cache
  for (const iovec& slot : from) {
    ByteView rest(static_cast<const std::byte*>(slot.iov_base), std::min(slot.iov_len, kBytesPerSend - taken));
    taken += rest.size();
    while (!rest.empty()) {
      const ByteView part = rest.first(std::min(rest.size(), kRecordBytes - filled));
      rest = rest.subspan(part.size());
      if (part.size() == kRecordBytes) {
        seal_record(part);
        continue;
      }
      std::memcpy(&record[filled], part.data(), part.size());
      filled += part.size();
      if (filled == kRecordBytes) seal_record({record.data(), std::exchange(filled, 0)});
    }
    if (taken == kBytesPerSend) break;
  }
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  if (filled > 0) seal_record({record.data(), filled});
  return taken;
}

void TlsTransport::seal_record(ByteView plain) {
  if (++records_under_key_ > context_.records_per_key_) {
    records_under_key_ = 1;
    broken_ = broken_ || SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1;
  }
  size_t written = 0;
  broken_ = broken_ || SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written) != 1;
}

}  // namespace framealign::io
