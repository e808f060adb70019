#pragma once

#include <optional>

#include "base/core/time.h"

namespace framealign::media {

// Finds how far a camera's smoothed stamps have fallen behind its own pace. A camera that slows or moves its phase does
// that, but so do stamps that become late and stay late, so it counts as error until the stamps make it up.
class LatenessWatch {
 public:
  void set_rate(FrameRate rate);
  // In capture order. It gives how much earlier the frame may have been captured.
  Duration add(MachineTime time);
  void pass_over(MachineTime stamp);  // a frame whose time is not believed

 private:
  // How much longer than at the nominal rate the camera's periods are, as a share of them.
  struct Pace {
    double slowness = 0;
    double doubt = 0;
  };
  struct Stretch {
    Duration nominal{};
    Duration taken{};

    void add(const Stretch& more);
    Duration behind(const Pace& pace) const;
  };

  Pace pace() const;

  FrameRate rate_;
  std::optional<MachineTime> last_;  // that was believed
  MachineTime last_seen_{};
  Stretch steady_;   // all that has kept the pace
  Stretch pending_;  // since the last frame that did
  Duration owed_{};  // by the stretches that did not
};

}  // namespace framealign::media
