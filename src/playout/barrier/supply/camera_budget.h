#pragma once

#include <algorithm>
#include <array>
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

// Fits a live output's cameras to its links. It rests on one fact: what arrives while the links are kept full, by a
// backlog or by padding, is what they can carry. Each such span is a trial. Cameras go by the better of the last two,
// least important first, and return by the worse.
class CameraBudget {
 public:
  static constexpr Duration kFull = 50ms;  // a link that is this far behind is never idle

  struct Camera {
    double rate = 0;  // bytes a second; zero while it sends nothing
    bool shed = false;
  };

  struct Links {
    size_t arrived = 0;           // bytes since the last review
    size_t backlog = 0;           // bytes that wait at the stores
    Duration behind{};            // the longest that a kept camera's frames wait there
    bool path_is_behind = false;  // that is kFull or more, and not just for a store's CPU
    Duration to_spare{};          // the longest that all of them could wait
    Duration round_trip{};
    double train_rate = 0;  // the best at which any has lately brought a burst
    size_t up = 0;
    bool interrupted = false;  // by an outage, or a pause of this output, so `arrived` says nothing of their size
    bool crowded = false;      // every one of them lags
    bool has_idle = false;     // some store that it uses has no frame waiting
    bool lossy = false;
    bool one_bad_path = false;  // one link loses packets or lags, and the others are sound and have no frame waiting
    bool contended = false;     // some node's wire is full, so other outputs may have seen the same room
  };

  // `cameras`: the most important first. `long_wait`: more than this is not to be waited out.
  void review(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now);
  // After their order has changed: the room that the cameras have now goes to those that come first.
  static void share_again(std::span<Camera> cameras);

  static double kept_rate(std::span<const Camera> cameras);
  static double whole_rate(std::span<const Camera> cameras);

  void forget_relapses() { patient_until_ = MachineTime::min(); }

  bool is_short() const { return pace_ > 0; }
  double pace() const { return pace_; }  // bytes a second for all links together, while it is short
  bool on_trial() const { return trial_.has_value(); }
  bool pads() const { return trial_ && pads_; }  // not while a backlog or a queue needs the room

 private:
  struct Trial {
    MachineTime since;
    bool counting = false;  // not until the links can have followed its pace
    size_t arrived = 0;
  };

  bool follow_trial(const Links& links, MachineTime now);  // whether it has just ended
  void watch_for_shortage(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now);
  void ride_out_shortage(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now);
  void conclude_trial(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now);
  bool shed(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now);
  void admit(std::span<Camera> cameras, double room, bool contended, MachineTime now);
  void begin_trial(std::span<const Camera> cameras, const Links& links, MachineTime now);
  bool speeding_up() const;
  double most_carried() const { return std::ranges::max(carried_); }
  double share_for_draining(const Links& links, Duration long_wait) const;

  std::optional<Trial> trial_;
  std::array<double, 2> carried_{};  // bytes a second, in the latest trial and the one before
  int trials_in_a_row_ = 0;
  Duration behind_at_trial_{};
  bool gaining_ = false;  // the wait fell clearly during the last trial
  size_t links_up_ = 0;
  bool was_contended_ = false;  // since the links fell behind
  bool pads_ = false;
  double pace_ = 0;
  double train_rate_ = 0;
  bool has_leapt_ = false;
  double base_ = 0;  // what the links are thought to carry
  double step_ = 0;  // the share beyond that which the next trial offers them
  MachineTime next_trial_;
  MachineTime settled_at_;
  bool admitted_ = false;  // since the last shedding
  double too_much_ = 0;    // what the cameras needed when some had last returned too soon
  Duration patience_{};    // before that much is tried again
  MachineTime patient_until_ = MachineTime::min();
};

}  // namespace framealign
