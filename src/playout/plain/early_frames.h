#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/wire/group_messages.h"
#include "playout/barrier/group.h"

namespace framealign {

// The frames that a plain client has been sent ahead of their groups, by any node.
class EarlyFrames {
 public:
  static constexpr uint64_t kRoom = uint64_t{256} << 20;  // for each Watch

  // It forgets everything, and fails, if it would hold far more than kRoom.
  Result<> keep(Frame frame);
  std::optional<Bytes> payload_of(const Camera& camera, const EntryHeader& header) const;
  void forget_through(ClusterTime instant);
  std::vector<HeldFrames> list() const;

 private:
  struct Key {
    Key(const Camera& of, const EntryHeader& header)
        : instant(header.instant), camera(of.number), position(header.position()) {}
    auto operator<=>(const Key&) const = default;

    ClusterTime instant;
    uint32_t camera;
    Position position;
  };

  std::map<Key, Frame> frames_;
  uint64_t bytes_ = 0;
};

}  // namespace framealign
