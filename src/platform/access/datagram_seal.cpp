#include "platform/access/datagram_seal.h"

#include <algorithm>

#include "platform/access/crypto.h"

namespace framealign {
namespace {

using Writer = DatagramSeal::Writer;
using Trailer = std::array<std::byte, DatagramSeal::kTrailerBytes>;
constexpr size_t kWriterAt = sizeof(KeyId);

// TLS uses the key's secret itself, so datagrams get one of their own.
Secret mac_key_of(const Secret& secret) { return hmac_sha256(secret, {bytes_of("framealign datagram")}); }

Trailer trailer_for(ByteView content, ByteView note, const KeyId& key, Writer writer, const Secret& mac_key) {
  Trailer trailer{};
  std::ranges::copy(key, trailer.begin());
  trailer[kWriterAt] = static_cast<std::byte>(writer);
  const Digest tag = hmac_sha256(mac_key, {ByteView(trailer).first(kWriterAt + 1), content, note});
  std::copy_n(tag.begin(), DatagramSeal::kTagBytes, trailer.begin() + kWriterAt + 1);
  return trailer;
}

// A note is read from its end, so that the content before it needs no length: ids, the node's own id, and two bytes.
std::vector<std::byte> encode_note(const KeyId& own, bool encrypts, std::span<const KeyId> revoked) {
  invariant(revoked.size() <= DatagramSeal::kMostRevokedKeys);
  const ByteView ids = std::as_bytes(revoked);
  std::vector<std::byte> note(ids.size() + own.size() + 2);
  std::ranges::copy(own, std::ranges::copy(ids, note.begin()).out);
  note[note.size() - 2] = static_cast<std::byte>(revoked.size());
  note.back() = static_cast<std::byte>(encrypts);
  return note;
}

std::optional<DatagramSeal::NodeNote> take_note(ByteView& content) {
  if (content.size() < 2) return std::nullopt;
  const auto count = std::to_integer<size_t>(content[content.size() - 2]);
  const size_t size = (count + 1) * sizeof(KeyId) + 2;
  if (count > DatagramSeal::kMostRevokedKeys || content.size() < size) return std::nullopt;
  DatagramSeal::NodeNote note{.encrypts = content.back() != std::byte{0}, .revoked = std::vector<KeyId>(count + 1)};
  std::ranges::copy(content.last(size).first(size - 2), std::as_writable_bytes(std::span(note.revoked)).begin());
  note.key = note.revoked.back();
  note.revoked.pop_back();
  content = content.first(content.size() - size);
  return role_of(note.key) == Role::node ? std::optional(std::move(note)) : std::nullopt;
}

}  // namespace

DatagramSeal::DatagramSeal(const Key& key, bool encrypts)
    : own_id_(key.grant.id()), own_mac_key_(mac_key_of(key.secret)), encrypts_(encrypts) {
  if (key.cluster_secret) issuer_.emplace(*key.cluster_secret);
}

std::vector<std::byte> DatagramSeal::seal(ByteView content, const Opened* answered,
                                          std::span<const KeyId> revoked) const {
  std::vector<std::byte> added = issuer_ ? encode_note(own_id_, encrypts_, revoked) : std::vector<std::byte>();
  const Trailer trailer = answered != nullptr && answered->writer == Writer::holder
                              ? trailer_for(content, added, answered->key, Writer::node, answered->mac_key)
                              : trailer_for(content, added, own_id_, Writer::holder, own_mac_key_);
  added.insert(added.end(), trailer.begin(), trailer.end());
  return added;
}

std::optional<DatagramSeal::Opened> DatagramSeal::open(ByteView datagram) const {
  if (datagram.size() < kTrailerBytes) return std::nullopt;
  const ByteView trailer = datagram.last(kTrailerBytes);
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
  const Trailer expected = trailer_for(opened.content, {}, opened.key, opened.writer, opened.mac_key);
  if (!equal_in_constant_time(trailer, expected)) return std::nullopt;
  if (opened.sender != Role::node) return opened;
  opened.node = take_note(opened.content);
  return opened.node ? std::optional(std::move(opened)) : std::nullopt;
}

}  // namespace framealign
