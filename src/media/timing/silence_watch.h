#pragma once

#include <optional>

#include "base/core/time.h"

namespace framealign::media {

// Finds how much later a stream's quickest frames come after a silence than the drift of its clock explains. Its clock
// may have wandered, but the path may as well have come back slower, so that counts as error. The drift is measured
// both before and after, so a camera that had only just begun can clear itself.
class SilenceWatch {
 public:
  struct Point {
    MachineTime stamp{};
    MachineTime arrival{};
  };

  void note_silence();
  // With the end of each line under the arrivals, and the stamp at which the frames that gave it begin.
  void follow(const Point& quickest, MachineTime fitted_from);
  Duration unexplained(const Point& frame) const;  // with its arrival by the latest line

 private:
  struct Stretch {
    Duration length{};
    Duration slip{};  // by which frames came later at its end

    void add(const Stretch& more);
  };

  Stretch since_last(const Point& point) const;
  Duration beyond_drift(const Stretch& stretch) const;
  double drift() const;
  void forgive_if_small();

  std::optional<Point> last_;
  bool is_bridging_ = false;  // a silence, until a line rests on a whole window of later frames
  std::optional<MachineTime> resumed_at_;
  Stretch heard_;
  Stretch unheard_;
};

}  // namespace framealign::media
