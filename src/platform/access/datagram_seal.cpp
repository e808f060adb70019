#include "platform/access/datagram_seal.h"

#include <algorithm>

namespace framealign {
namespace {

using Trailer = std::array<std::byte, DatagramSeal::kTrailerBytes>;

Trailer trailer_for(ByteView content, ByteView note, const KeyId& sender, const Secret& pair_secret) {
  Trailer trailer{};
  const Digest tag = hmac_sha256(pair_secret, {sender, content, note});
  std::copy_n(tag.begin(), DatagramSeal::kTagBytes, std::ranges::copy(sender, trailer.begin()).out);
  return trailer;
}

// A note is read from its end, so that the content before it needs no length: ids, and two bytes.
std::vector<std::byte> encode_note(bool encrypts, std::span<const KeyId> revoked) {
  invariant(revoked.size() <= DatagramSeal::kMostRevokedKeys);
  const ByteView ids = std::as_bytes(revoked);
  std::vector<std::byte> note(ids.begin(), ids.end());
  note.push_back(static_cast<std::byte>(revoked.size()));
  note.push_back(static_cast<std::byte>(encrypts));
  return note;
}

std::optional<DatagramSeal::NodeNote> take_note(ByteView& content) {
  if (content.size() < 2) return std::nullopt;
  const auto count = std::to_integer<size_t>(content[content.size() - 2]);
  const size_t size = count * sizeof(KeyId) + 2;
  if (count > DatagramSeal::kMostRevokedKeys || content.size() < size) return std::nullopt;
  DatagramSeal::NodeNote note{.encrypts = content.back() != std::byte{0}, .revoked = std::vector<KeyId>(count)};
  std::ranges::copy(content.last(size).first(size - 2), std::as_writable_bytes(std::span(note.revoked)).begin());
  content = content.first(content.size() - size);
  return note;
}

}  // namespace

bool DatagramSeal::meet(const Voucher& peer) {
  if (has_met(peer.key)) return true;
  if (!key_.is_node() && role_of(peer.key) != Role::node) return false;
  const std::optional<Secret> shared =
      key_.authority.has_signed(peer) ? agree(key_.exchange_secret(), peer.exchange) : std::nullopt;
  if (shared) pair_secrets_[peer.key] = hmac_sha256(*shared, {bytes_of("framealign datagram")});
  return shared.has_value();
}

std::vector<std::byte> DatagramSeal::seal(ByteView content, const KeyId& peer, std::span<const KeyId> revoked) const {
  std::vector<std::byte> added = key_.is_node() ? encode_note(encrypts_, revoked) : std::vector<std::byte>();
  const Trailer trailer = trailer_for(content, added, key_.voucher.key, pair_secrets_.at(peer));
  added.insert(added.end(), trailer.begin(), trailer.end());
  return added;
}

std::optional<DatagramSeal::Opened> DatagramSeal::open(ByteView datagram) const {
  if (datagram.size() < kTrailerBytes) return std::nullopt;
  const ByteView trailer = datagram.last(kTrailerBytes);
  Opened opened{.content = datagram.first(datagram.size() - trailer.size())};
  std::copy_n(trailer.begin(), opened.sender.size(), opened.sender.begin());
  const auto pair = pair_secrets_.find(opened.sender);
  if (pair == pair_secrets_.end() ||
      !equal_in_constant_time(trailer, trailer_for(opened.content, {}, opened.sender, pair->second))) {
    return std::nullopt;
  }
  if (role_of(opened.sender) != Role::node) return opened;
  opened.node = take_note(opened.content);
  return opened.node ? std::optional(std::move(opened)) : std::nullopt;
}

}  // namespace framealign
