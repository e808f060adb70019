#pragma once

#include <deque>
#include <vector>

#include "media/framing/burst_sorter.h"
#include "media/framing/packet.h"

namespace framealign::media {

// Times the frames that have no stamp of their own, as when several share a PES packet. They are decoded evenly between
// their stamped neighbours, and shown in the order that their slices state.
class StampFiller {
 public:
  struct Frame {
    Packet packet;
    bool stamped = false;
    bool restarts_order = false;
    int order_count = 0;
  };

  explicit StampFiller(Codec codec) : order_step_(codec == Codec::h264 ? 2 : 1) {}

  void add(Frame frame, std::deque<Packet>& out);  // in decode order
  void flush(std::deque<Packet>& out);

 private:
  void learn_order_step(const Frame& stamped);
  void release(Frame frame, std::deque<Packet>& out);

  BurstSorter bursts_;
  std::vector<Frame> held_;
  std::optional<Timing> last_;
  int last_order_count_ = 0;
  TimelineTime greatest_pts_{};
  Duration period_{};
  int64_t order_step_;  // from one frame to the next
  bool reorders_ = false;
  bool lost_ = false;
};

}  // namespace framealign::media
