#pragma once

#include <deque>
#include <vector>

#include "agent/capture/bundler.h"
#include "media/in/decode_clock.h"
#include "media/in/stamp_reader.h"

namespace framealign::media {

// Pictures in decode order, and their capture times in capture order.
struct TimedBundle {
  std::vector<Packet> pictures;
  std::vector<uint8_t> ranks;  // of each picture in `times`
  std::vector<Captured> times;
};

// Finds the capture times of one timeline's pictures. Their stamps can be paced only in capture order, so it works a
// bundle at a time. The agent must wait for the whole bundle anyway.
class Retimer {
 public:
  Retimer(StampReader& stamps, Duration period, int reorder_depth)
      : stamps_(stamps), decode_clock_(reorder_depth, period), smoother_(period) {}

  void add(Packet picture);
  void flush();
  std::optional<TimedBundle> take();

 private:
  void pace_settled();

  StampReader& stamps_;
  DecodeClock decode_clock_;
  Bundler bundler_{0ns};  // by DTS alone: a late stamp can make a bundle look complete
  StampSmoother smoother_;
  std::deque<Packet> unbundled_;
  std::deque<RawFrame> settled_;
  std::deque<TimedBundle> unpaced_;
  std::deque<Captured> paced_;
};

}  // namespace framealign::media
