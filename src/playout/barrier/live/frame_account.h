#pragma once

#include "playout/output/cursor.h"
#include "playout/output/group.h"

namespace framealign {

// Every frame and gap of one camera goes into its group through here, which checks that none is given twice or out of
// order.
class FrameAccount {
 public:
  FrameAccount(const Camera& camera, const TrackState& state) : camera_(camera), state_(state) {}

  void release(Group& group, const Entry& frame);
  void give_beside_group(Group& group, const EntryHeader& frame);  // its time is only assumed, so it is no member
  void give_late(Group& group, const Entry& frame, GapReason reason);
  void add_gap(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason);
  // A run that turned up after a later one is out of order by nature. `name` adds its gaps.
  template <class Name>
  void add_stray(Name name) {
    const Position reached = std::exchange(last_, {});
    name();
    last_ = reached;
  }

 private:
  void count(RunId run, uint64_t first, uint64_t last);

  const Camera& camera_;
  const TrackState& state_;
  Position last_;  // by seq
};

}  // namespace framealign
