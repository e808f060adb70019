#include "platform/access/datagram_seal.h"

#include <algorithm>

#include "platform/access/crypto.h"

namespace framealign {
namespace {

using Writer = DatagramSeal::Writer;
constexpr size_t kWriterAt = sizeof(KeyId);

// TLS uses the key's secret itself, so datagrams get one of their own.
Secret mac_key_of(const Secret& secret) { return hmac_sha256(secret, {bytes_of("framealign datagram")}); }

DatagramSeal::Trailer trailer_for(ByteView content, const KeyId& key, Writer writer, const Secret& mac_key) {
  DatagramSeal::Trailer trailer{};
  std::ranges::copy(key, trailer.begin());
  trailer[kWriterAt] = static_cast<std::byte>(writer);
  const Digest tag = hmac_sha256(mac_key, {ByteView(trailer).first(kWriterAt + 1), content});
  std::copy_n(tag.begin(), DatagramSeal::kTagBytes, trailer.begin() + kWriterAt + 1);
  return trailer;
}

}  // namespace

DatagramSeal::DatagramSeal(const Key& key) : own_id_(key.grant.id()), own_mac_key_(mac_key_of(key.secret)) {
  if (key.cluster_secret) issuer_.emplace(*key.cluster_secret);
}

DatagramSeal::Trailer DatagramSeal::seal(ByteView content, const Opened* answered) const {
  if (answered != nullptr && answered->writer == Writer::holder) {
    return trailer_for(content, answered->key, Writer::node, answered->mac_key);
  }
  return trailer_for(content, own_id_, Writer::holder, own_mac_key_);
}

std::optional<DatagramSeal::Opened> DatagramSeal::open(ByteView datagram) const {
  if (datagram.size() < sizeof(Trailer)) return std::nullopt;
  const ByteView trailer = datagram.last(sizeof(Trailer));
  Opened opened{.content = datagram.first(datagram.size() - trailer.size()),
                .writer = static_cast<Writer>(trailer[kWriterAt])};
  std::copy_n(trailer.begin(), opened.key.size(), opened.key.begin());
  if (opened.writer == Writer::node && opened.key == own_id_) {
    opened.sender = Role::node;
    opened.mac_key = own_mac_key_;
  } else if (opened.writer == Writer::holder && issuer_ && is_issuable(role_of(opened.key))) {
    opened.sender = role_of(opened.key);
    opened.mac_key = mac_key_of(issuer_->secret_of(opened.key));
  } else {
    return std::nullopt;
  }
  const Trailer expected = trailer_for(opened.content, opened.key, opened.writer, opened.mac_key);
  return equal_in_constant_time(trailer, expected) ? std::optional(opened) : std::nullopt;
}

}  // namespace framealign
