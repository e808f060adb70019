#pragma once

#include <vector>

#include "playout/barrier/camera_budget.h"
#include "playout/barrier/doubling.h"

namespace framealign {

// Tells the stores which payloads a live output does not want: those that it could not decode, and those of the cameras
// that its links have no room for.
class Shedding {
 public:
  void review(Host& host, Feeds& feeds, Duration delay, MachineTime now);
  void note_new_ranking() { reranked_ = true; }

 private:
  void rank_cameras(Feeds& feeds, Duration long_queue, MachineTime now);
  CameraBudget::Links measure_links(Feeds& feeds, MachineTime now) const;
  double given_to(const ReaderLink& link) const;

  Doubling doubling_;
  CameraBudget budget_;
  bool reranked_ = false;
  std::vector<Feed*> ranked_;
  std::vector<CameraBudget::Camera> cameras_;
};

}  // namespace framealign
