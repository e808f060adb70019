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

  void note_silence();  // of all frames, or of the quick ones
  bool is_bridging() const { return is_bridging_; }
  void follow(const Point& from, const Point& to, Duration error,
              double most_drift);                  // the ends of each line under the arrivals
  Duration unexplained(const Point& frame) const;  // with its arrival by the latest line

 private:
  struct Stretch {
    Duration length{};
    Duration slip{};  // by which frames came later at its end

    void add(const Stretch& more);
  };

  Stretch since_last(const Point& point) const;
  Duration beyond_drift(const Stretch& stretch) const;
  Duration most_unheard_step() const;
  double drift() const;
  void forgive_if_small();

  std::optional<MachineTime> began_;
  std::optional<Point> last_;
  bool is_bridging_ = false;  // a silence, until a line rests on a whole window of later frames
  std::optional<MachineTime> resumed_at_;
  Duration roughness_{};  // of the line before the silence, if it was too rough to show the drift well
  Stretch creep_;         // over which frames have come later more quickly than any clock drifts
  Duration crept_{};      // in that stretch, once it is more than the line's own wobble
  Stretch heard_;
  Stretch unheard_;
};

}  // namespace framealign::media
