#pragma once

#include <memory>
#include <optional>

#include "cluster/links/view_follower.h"
#include "playout/barrier/supply/feeds.h"
#include "playout/output/output.h"

namespace framealign {

// This machine's time and the cluster's, read together.
struct Now {
  MachineTime machine;
  ClockReading cluster;
  Duration skip{};  // while a live output stays behind a jump: how far ahead the next era's time is

  MachineTime when(ClusterTime time) const {
    const bool in_next_era = time > cluster.estimate + skip / 2;
    return machine + (time - cluster.estimate) - (in_next_era ? skip : 0ns);
  }
};

// When a live output asks for frames, and when it seals an instant.
class Schedule {
 public:
  struct Parts {
    const OutputOptions& options;
    const View& view;
    Feeds& feeds;
    ReleaseRules& rules;
    Duration& delay;
    const ViewFollower& follower;
    MachineTime opened_at;
  };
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

  static std::unique_ptr<Schedule> live(const Parts& parts);
  virtual ~Schedule() = default;

  // The time that the other calls are to go by.
  virtual Now follow(const Now& present) = 0;
  // Its time, if it has yet to leave an era that the clock has left.
  virtual std::optional<ClockReading> time_behind(MachineTime now) const = 0;
  // The first instant of a camera that is added now. `first`: the output is starting, with no cursor.
  virtual ClusterTime start_for_camera(const Now& now, bool first) = 0;
  virtual Credit credit(const Now& now) = 0;
  virtual MachineTime needed_by(ClusterTime instant, const Now& now) const = 0;

  virtual void tick(const Now& now) = 0;
  // When next() could first give a group because of this entry.
  virtual std::optional<MachineTime> ready_time(const EntryHeader& header, const Now& now) const = 0;
  virtual Next next(const Now& now) = 0;
  virtual bool blind(const Feed& feed, ClusterTime instant, MachineTime now) const = 0;
};

}  // namespace framealign
