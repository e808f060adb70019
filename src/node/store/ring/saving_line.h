#pragma once

#include <cstdint>
#include <optional>

#include "base/core/time.h"

namespace framealign {

// Has a disk that is slower than the show save it in the order of capture. If live frames went first, the ring would
// overwrite them while recorders still waited for older ones. So once the queue overflows, only frames up to a line are
// saved, and the line moves on whenever the disk has room, until it meets the show again.
class SavingLine {
 public:
  // Whether to save a frame of that time and size. `fits`: the disk's queue has room for it.
  bool admit(ClusterTime time, uint64_t bytes, bool fits);
  // `wait`: of the oldest frame in the disk's queue.
  void advance(Duration elapsed, Duration wait);
  // For a recorder that needs the order. If nobody has frames for the line, it speeds up, as over a break in the show.
  void advance_for_a_hold(Duration elapsed, Duration wait);
  void drop() { until_.reset(); }
  std::optional<ClusterTime> until() const { return until_; }  // empty while the disk keeps up
  // About how many bytes lie beyond the line, once the disk has shown that it can take them beside the show.
  std::optional<uint64_t> backlog_of_a_recovered_disk() const;

 private:
  void move_on(Duration elapsed, Duration wait, double speed);

  std::optional<ClusterTime> until_;
  ClusterTime newest_offered_{};
  Duration idle_for_{};
  Duration unhindered_over_{};  // of the show, since the line last had to wait for the disk
  uint64_t unhindered_bytes_ = 0;
};

}  // namespace framealign
