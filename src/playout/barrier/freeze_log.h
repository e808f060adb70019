#pragma once

#include <deque>
#include <optional>

#include "playout/output/group.h"

namespace framealign {

// The times in which an output had no picture of each camera, for status.
class FreezeLog {
 public:
  void take(const Group& group);
  std::vector<Freeze> report(const View& view, MachineTime now);  // those that go on first

 private:
  struct Moment {
    ClusterTime instant{};
    uint32_t era = 0;
  };
  struct Stretch {
    Freeze freeze;  // but for its times
    Moment from;
    Moment to;
    std::optional<MachineTime> first_reported;  // since it ended; a recorder may pass minutes between two reports
  };
  struct Track {
    std::string camera;
    bool is_dropped = false;         // its gaps may still follow
    std::optional<Moment> next_due;  // empty until it has had a picture
    Duration period{};
    std::optional<Stretch> frozen;
  };

  Track& track_of(const Camera& camera);
  static bool is_overdue(const Track& track, ClusterTime now);
  Stretch& freeze(Track& track);
  void note_missed(const Gap& gap, uint64_t kept);
  void note_picture(const Camera& camera, Moment at, FrameRate rate);

  std::vector<Track> tracks_;  // by the camera's number
  std::deque<Stretch> ended_;
  Moment latest_;
  ClusterTime next_look_{};  // for cameras that have fallen silent
  uint64_t count_ = 0;
};

}  // namespace framealign
