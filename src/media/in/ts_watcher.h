#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/core/bytes.h"

namespace framealign::media {

// Reads from a transport stream's packet headers the two things that libavformat does not pass on: the PCR, and a loss
// that falls between two frames.
class TsWatcher {
 public:
  struct FrameStart {
    bool after_loss = false;
    std::optional<uint64_t> pcr;  // at 90 kHz, if the frame's first packet has one
  };

  void feed(ByteView bytes);
  // About the frame that starts at this byte of the stream. Call it in each PID's order.
  FrameStart take(int pid, int64_t position);

 private:
  struct Stream {
    std::optional<unsigned> counter;
    std::deque<std::pair<int64_t, FrameStart>> notes;
  };

  void read_packet(ByteView packet, int64_t position);

  std::vector<std::byte> unread_;
  int64_t unread_position_ = 0;
  std::map<int, Stream> streams_;
};

}  // namespace framealign::media
