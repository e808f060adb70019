#pragma once

#include <vector>

#include "base/core/recent_rate.h"
#include "playout/barrier/supply/camera_budget.h"
#include "playout/barrier/supply/doubling.h"
#include "playout/barrier/supply/recorders_share.h"

namespace framealign {

// Tells the stores which payloads a live output does not want: those that it could not decode, and those of the cameras
// that its links have no room for.
class Shedding {
 public:
  void review(Host& host, Feeds& feeds, Duration delay, MachineTime now);
  void note_new_ranking() { reranked_ = true; }
  void note_new_priority() { budget_.forget_relapses(); }
  bool watchful() const { return budget_.is_short() || budget_.on_trial(); }  // so it wants a review at each tick

 private:
  void rank_cameras(Feeds& feeds, MachineTime now);
  CameraBudget::Links measure_links(Feeds& feeds, MachineTime now);
  void measure_waits(CameraBudget::Links& links, MachineTime now) const;  // of the cameras that it keeps
  bool has_no_room_for_second_copies(Feeds& feeds, MachineTime now);
  bool no_store_could_be_quicker(Feeds& feeds, const CameraBudget::Links& links, MachineTime now) const;
  void share_pace(Feeds& feeds, MachineTime now) const;

  Doubling doubling_;
  RecordersShare recorders_;
  CameraBudget budget_;
  RecentRate frames_;
  RecentRate arrivals_;  // with padding
  uint64_t arrived_ = 0;
  MachineTime reviewed_at_;
  MachineTime stood_still_at_ = MachineTime::min();  // TCP then needs some round trips to speed up again
  MachineTime own_link_full_at_ = MachineTime::min();
  MachineTime roomy_at_ = MachineTime::min();
  bool reranked_ = false;
  std::vector<Feed*> ranked_;
  std::vector<CameraBudget::Camera> cameras_;
};

}  // namespace framealign
