#pragma once

#include <array>
#include <optional>
#include <vector>

#include "platform/access/keys.h"

namespace framealign {

// Authenticates datagrams with a trailer: a key's id, which side wrote it, and an HMAC. A node answers under the
// asker's own key, so only nodes and that key's holder can write a reply that the holder will take.
class DatagramSeal {
 public:
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kTrailerBytes = sizeof(KeyId) + 1 + kTagBytes;
  static constexpr size_t kMostRevokedKeys = 8;
  static constexpr size_t kMostAddedBytes = (kMostRevokedKeys + 1) * sizeof(KeyId) + 2 + kTrailerBytes;
  enum class Writer : uint8_t { holder, node };

  // What a node adds to the content of each datagram.
  struct NodeNote {
    KeyId key{};
    bool encrypts = true;
    std::vector<KeyId> revoked;
  };

  struct Opened {
    ByteView content;
    Role sender;
    KeyId key;
    Writer writer;
    Secret mac_key;
    std::optional<NodeNote> node;  // if the sender is one
  };

  explicit DatagramSeal(const Key& key, bool encrypts = true);

  // Gives what follows the content. `answered` is the datagram that this one replies to, or null.
  std::vector<std::byte> seal(ByteView content, const Opened* answered, std::span<const KeyId> revoked = {}) const;
  std::optional<Opened> open(ByteView datagram) const;

 private:
  KeyId own_id_;
  Secret own_mac_key_;
  bool encrypts_;
  std::optional<Issuer> issuer_;
};

}  // namespace framealign
