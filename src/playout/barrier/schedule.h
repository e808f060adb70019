#pragma once

#include <memory>
#include <optional>

#include "cluster/links/view_follower.h"
#include "playout/barrier/feeds.h"
#include "playout/barrier/output.h"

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

// What differs between a live output and a complete one: when to ask for frames, and when to seal an instant.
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
  static std::unique_ptr<Schedule> complete(const Parts& parts);
  virtual ~Schedule() = default;

  // The time that the other calls are to go by.
  virtual Now follow(const Now& present) { return present; }
  // Its time, if it has yet to leave an era that the clock has left.
  virtual std::optional<ClockReading> time_behind(MachineTime /*now*/) const { return {}; }
  // The first instant of a camera that is added now. `first`: the output is starting, with no cursor.
  virtual ClusterTime start_for_camera(const Now& now, bool first) = 0;
  virtual void prepare(CameraRelease& track) = 0;
  virtual Credit credit(const Now& now) = 0;
  virtual bool wants_more_credit(const Now& now) = 0;  // before the next regular Advance
  virtual MachineTime needed_by(ClusterTime instant, const Now& now) const = 0;
  virtual size_t fetch_limit() const = 0;

  virtual void tick(const Now& now) = 0;
  virtual bool on_notices(const Now& now) = 0;  // whether a group may have become ready
  // When next() could first give a group because of this entry.
  virtual std::optional<MachineTime> ready_time(const EntryHeader& header, const Now& now) const = 0;
  virtual Next next(const Now& now) = 0;
  virtual bool is_replay() const { return false; }
  // Whether closing it now would leave it without saved frames that it is meant to have.
  virtual bool is_cut_short(const Now& /*now*/) const { return false; }
  virtual bool blind(const Feed& feed, ClusterTime /*instant*/, MachineTime now) const {
    return feed.supply.blind(now);
  }
};

}  // namespace framealign
