#pragma once

#include <deque>
#include <vector>

#include "media/framing/packet.h"

namespace framealign::media {

// Makes one track's pieces into frames of sound. A frame with no stamp of its own follows on from the one before.
class SoundFramer {
 public:
  explicit SoundFramer(uint32_t format) : format_(format) {}

  void add(const Piece& piece, std::deque<Packet>& out);

  uint32_t format() const { return format_; }
  bool is_unreadable() const;  // many pieces have come, and no frame
  bool lacks_channel_list() const { return lacks_channel_list_; }

 private:
  size_t take_at(ptrdiff_t at, Arrival arrival, std::deque<Packet>& out);
  Bytes self_contained(ByteView frame);

  uint32_t format_;
  std::vector<std::byte> held_;
  std::deque<std::pair<ptrdiff_t, Timing>> stamps_;  // by where in `held_` their pieces start
  std::optional<Timing> next_;
  bool in_step_ = false;  // `held_` starts with a frame
  std::vector<std::byte> channel_list_;
  bool lacks_channel_list_ = false;
  size_t pieces_skipped_ = 0;  // in a row
};

}  // namespace framealign::media
