#pragma once

#include <optional>

#include "playout/barrier/live/live_eras.h"

namespace framealign {

// When a live output asks for frames, and when it seals an instant: at its due time, whatever has arrived.
class Schedule {
 public:
  struct Credit {
    ClusterTime since{};
    ClusterTime until{};
  };
  struct Seal {
    ClusterTime instant{};
    ClusterTime due{};
    bool too_old = false;  // even its own frames become gaps
    uint32_t era = 0;      // of the instant, if the schedule knows
  };
  // A group to hand over now, or else when to try again, if that is known.
  struct Next {
    std::optional<Seal> seal;
    std::optional<MachineTime> retry;
  };

  explicit Schedule(const ScheduleParts& parts);

  // The time that the other calls are to go by.
  Now follow(const Now& present);
  // Its time, if it has yet to leave an era that the clock has left.
  std::optional<ClockReading> time_behind(MachineTime now) const;
  // The first instant of a camera that is added now. `first`: the output is starting, with no cursor.
  ClusterTime start_for_camera(const Now& now, bool first);
  Credit credit(const Now& now) const;
  MachineTime needed_by(ClusterTime instant, const Now& now) const;

  void tick(const Now& now);
  // When next() could first give a group because of this entry.
  std::optional<MachineTime> ready_time(const EntryHeader& header, const Now& now) const;
  Next next(const Now& now);

 private:
  Duration distance() const;
  Duration join_time() const;
  Duration time_to_warm_up(const Now& now) const;
  static bool may_begin(Feed& feed, ClusterTime start, MachineTime now);
  void put_off_starts(ClusterTime latest_due, MachineTime now);
  bool still_connecting(MachineTime now);
  ClusterTime tick_after(FrameRate rate, ClusterTime after) const;
  ClusterTime start_after(ClusterTime after) const;
  FrameRate pace() const;
  ClusterTime next_instant(ClusterTime latest_due) const;
  bool awaits_word() const;
  Seal seal_on_time(ClusterTime instant);
  void follow_cameras(const Now& now);
  void jump_to_target(const Now& now);

  ScheduleParts parts_;
  LiveEras eras_;
  Duration target_delay_;
  std::optional<MachineTime> listening_until_;
  std::optional<MachineTime> connecting_until_;
  MachineTime next_second_;
};

}  // namespace framealign
