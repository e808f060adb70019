#pragma once

#include "playout/barrier/supply/feeds.h"

namespace framealign {

// Holds the recorders and replays on a live output's machine to what its cameras leave of the link. Their TCP would
// take an even share, and no node can see that its own traffic is what another's live frames wait for.
class RecordersShare {
 public:
  // `arriving` and `need`: of live frames, in bytes a second.
  void review(Feeds& feeds, const CameraBudget::Links& links, double arriving, double need, MachineTime now);
  bool is_making_room() const { return is_making_room_; }  // so what arrives is less than the link could carry

 private:
  void tell_stores(Feeds& feeds, double taken, MachineTime now) const;

  double pace_ = 0;  // for them all, or 0 for no limit
  bool is_making_room_ = false;
  MachineTime kept_up_at_;
  MachineTime lowered_at_ = MachineTime::min();
  MachineTime reviewed_at_;
};

}  // namespace framealign
