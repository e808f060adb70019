#pragma once

#include "playout/barrier/supply/camera_fetcher.h"

namespace framealign {

// Moves one camera of one output to a quieter store, or off a link that has a queue. Each output decides alone, by
// chance in proportion to the difference, so together they move a part of it and do not all rush to the same store.
class LoadBalance {
 public:
  void note_delivered(size_t bytes) { new_bytes_ += bytes; }
  // Call it a few times a second.
  void review(CameraFetcher& supply, Host& host, MachineTime now);

 private:
  size_t new_bytes_ = 0;
  double rate_ = 0;  // this camera's, in bytes a second
  MachineTime last_review_;
};

}  // namespace framealign
