#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "platform/access/keys.h"

namespace framealign {

// Authenticates datagrams between two keys that have met, with a trailer: the sender's id and an HMAC under a secret
// that only those two can work out.
class DatagramSeal {
 public:
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kTrailerBytes = sizeof(KeyId) + kTagBytes;
  static constexpr size_t kMostRevokedKeys = 8;
  static constexpr size_t kMostAddedBytes = kMostRevokedKeys * sizeof(KeyId) + 2 + kTrailerBytes;

  // What a node adds to the content of each datagram.
  struct NodeNote {
    bool encrypts = true;
    std::vector<KeyId> revoked;
  };

  struct Opened {
    ByteView content;
    KeyId sender{};
    std::optional<NodeNote> node;  // if the sender is one
  };

  explicit DatagramSeal(Key key, bool encrypts = true) : key_(std::move(key)), encrypts_(encrypts) {}

  const Voucher& voucher() const { return key_.voucher; }
  bool has_met(const KeyId& peer) const { return pair_secrets_.contains(peer); }
  // False unless the cluster's authority signed it, and one of the two is a node. It takes about 0.3 ms.
  [[nodiscard]] bool meet(const Voucher& peer);

  // Gives what follows the content, for a peer that it has met.
  std::vector<std::byte> seal(ByteView content, const KeyId& peer, std::span<const KeyId> revoked = {}) const;
  std::optional<Opened> open(ByteView datagram) const;

 private:
  Key key_;
  bool encrypts_;
  std::map<KeyId, Secret> pair_secrets_;
};

}  // namespace framealign
