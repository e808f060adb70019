#pragma once

#include <array>
#include <optional>

#include "platform/access/keys.h"

namespace framealign {

// Authenticates datagrams with a trailer: a key's id, which side wrote it, and an HMAC. A node answers under the
// asker's own key, so only nodes and that key's holder can write a reply that the holder will take.
class DatagramSeal {
 public:
  static constexpr size_t kTagBytes = 16;
  using Trailer = std::array<std::byte, sizeof(KeyId) + 1 + kTagBytes>;
  enum class Writer : uint8_t { holder, node };

  struct Opened {
    ByteView content;
    Role sender;
    KeyId key;
    Writer writer;
    Secret mac_key;
  };

  explicit DatagramSeal(const Key& key);

  // `answered` is the datagram that this one replies to, or null.
  Trailer seal(ByteView content, const Opened* answered) const;
  std::optional<Opened> open(ByteView datagram) const;

 private:
  KeyId own_id_;
  Secret own_mac_key_;
  std::optional<Issuer> issuer_;
};

}  // namespace framealign
