#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/core/limits.h"

namespace framealign::io {

// The memory that one key's links may give to large messages that are not yet whole. A link that finds no room is not
// read until it has its turn, so its sender only waits.
class GatheringRoom {
 public:
  static constexpr size_t kSmallMessageBytes = size_t{1} << 20;  // these need none
  static constexpr size_t kBytesForAKey = 8 * (kMaxFrameBytes + kSmallMessageBytes);

  // Room for one message, or a place in the line for it, until it is destroyed.
  class Ticket {
   public:
    // `on_turn` is called only if it is not granted at once.
    Ticket(GatheringRoom& room, std::string key, size_t bytes, std::function<void()> on_turn);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();
    bool granted() const { return granted_; }

   private:
    bool try_grant();

    GatheringRoom& room_;
    std::string key_;
    size_t bytes_;
    std::function<void()> on_turn_;
    bool granted_ = false;
  };

 private:
  struct Share {
    size_t granted_bytes = 0;
    std::list<Ticket*> line;
  };

  std::map<std::string, Share> shares_;  // by key
};

}  // namespace framealign::io
