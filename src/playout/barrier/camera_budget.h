#pragma once

#include <optional>
#include <span>

#include "base/core/time.h"

namespace framealign {

// A camera's bytes for each second of its own time, whenever they come.
class CameraRate {
 public:
  void note_frame(size_t bytes, FrameRate rate);
  double value() const { return seconds_ > 0 ? bytes_ / seconds_ : 0; }

 private:
  double bytes_ = 0;
  double seconds_ = 0;
};

// Chooses the cameras that a live output goes without while its links cannot carry them all. The least important go
// first and stay out, so that the rest play unbroken. They return once the links have been seen to carry enough.
class CameraBudget {
 public:
  struct Camera {
    double rate = 0;       // bytes a second; zero while it sends nothing
    bool starved = false;  // every link that could bring it has had a long queue for some time
    bool shed = false;
  };

  struct Links {
    double carried = 0;      // bytes a second that they have lately delivered
    bool contended = false;  // some node's wire is full, so other outputs may have seen the same room
    bool in_doubt = false;   // one has only just fallen silent, so `carried` may lack its part
    bool bloated = false;    // a path holds a long queue, from which the store can take nothing back
  };

  // `cameras`: the most important first.
  void review(std::span<Camera> cameras, const Links& links, MachineTime now);
  // After their order has changed: the room that the cameras have now goes to those that come first.
  static void share_again(std::span<Camera> cameras);
  bool is_short() const { return short_; }
  // To learn whether there is room again, the links should be filled with padding up to this much of what is wanted.
  double probe_share(MachineTime now) const;

 private:
  void shed_down_to(std::span<Camera> cameras, double room, MachineTime now);
  void admit(std::span<Camera> cameras, const Links& links, MachineTime now);

  bool short_ = false;
  bool draining_ = false;  // a kept camera is still behind a queue
  double carried_before_ = 0;
  MachineTime shed_at_ = MachineTime::min();
  MachineTime admitted_at_ = MachineTime::min();
  Duration patience_{};  // after shedding, before it trusts room that is less than plenty
  std::optional<MachineTime> room_since_;
  double least_room_ = 0;  // since then
};

}  // namespace framealign
