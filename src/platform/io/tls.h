#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "platform/access/keys.h"
#include "platform/io/packet_seal.h"
#include "platform/io/record_cipher.h"
#include "platform/io/transport.h"

namespace framealign::io {

inline constexpr std::string_view kNoEncryption =
    "the node offers no encryption; set encrypt = true there, or on a closed network encrypt = false everywhere";
inline constexpr std::string_view kNoCredential =
    "the peer shows no credential, as programs of 272142c and before do; upgrade it";

enum class Side : uint8_t { dialing, accepting };

// TLS 1.3. Each side gives its credential in an extension, and proves that it is its own with a certificate for the
// credential's signing key. Nothing else in a certificate counts, so no clock or name can spoil a handshake.
class TlsContext {
 public:
  // RFC 8446 allows about 2^24.5 records under one AES-GCM key, which a busy link reaches within hours.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 22;

  TlsContext(Key key, bool encrypt, uint64_t records_per_key = kRecordsPerKey);

 private:
  friend class TlsTransport;

  Key key_;
  std::vector<std::byte> encoded_credential_;
  bool encrypt_;
  uint64_t records_per_key_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

class TlsTransport final : public Transport {
 public:
  TlsTransport(const TlsContext& context, Side side, int socket);
  TlsTransport(const TlsTransport&) = delete;
  TlsTransport& operator=(const TlsTransport&) = delete;

  // Call until it gives true. It reads nothing past the handshake, so the socket can go on in plain text.
  Result<bool> shake_hands();
  const std::optional<Credential>& peer() const { return peer_; }  // once the handshake is over
  bool peer_checks_nodes() const { return !mode().empty(); }       // as those that offer an ALPN name do
  // Once the handshake is over: what carries the stream from here, or null if this goes on doing so.
  std::unique_ptr<Transport> successor() const;
  LaneSecrets lane_secrets() const;

  Transfer read(std::span<iovec> into) override;
  Transfer write(std::span<iovec> from) override;
  size_t held_bytes() const override { return held_.size(); }
  size_t cost_per_byte() const override { return 3; }
  bool is_duplex() const override { return false; }  // OpenSSL keeps one state for both directions

 private:
  friend class TlsContext;
  struct Callbacks;

  std::string_view mode() const;
  Digest secret_for(std::string_view label, bool sending) const;
  Result<> check_peer() const;
  std::string explain_failure() const;
  size_t encrypt(std::span<const iovec> from);
  void seal_record(ByteView plain);

  const TlsContext& context_;
  PlainTransport socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::optional<Credential> peer_;
  bool peer_is_proven_ = false;
  std::vector<std::byte> held_;  // whole records, gathered for one system call
  Transfer last_receive_;
  uint64_t records_under_key_ = 0;
  bool broken_ = false;
};

}  // namespace framealign::io
