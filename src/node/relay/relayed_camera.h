#pragma once

#include <map>
#include <set>

#include "node/store/index/stored_camera.h"

namespace framealign {

// What a relay keeps of one camera: the frames that can still be live, and those back to the keyframe before them, so
// that one more reader costs the line nothing.
class RelayedCamera {
 public:
  RelayedCamera(StoredCamera& camera, Subscribe first, MachineTime now);
  RelayedCamera(const RelayedCamera&) = delete;
  RelayedCamera& operator=(const RelayedCamera&) = delete;
  ~RelayedCamera();

  // Where the pull must start again, if this reader needs what it has not brought.
  std::optional<Subscribe> reach_back_for(const Subscribe& request, Position pulled_to, MachineTime now);
  std::optional<Subscribe> request_for_late_frames(ClusterTime useful_from) const;  // those that came as headers only
  void take(const Delivery& delivery, const Bytes& payload, MachineTime now);
  // A node has told of this run. Unless that is no news, this returns the latest that it can have reached.
  std::optional<ClusterTime> note_run(RunId run, ClusterTime present, MachineTime now);
  bool take_news_of_backlog(Range held);      // true once for a displaced run that has grown
  std::vector<RunId> displaced_runs() const;  // by a standby, and not seen to end
  void note_arrivals(Arrivals arrivals);
  void note_presence(const Presence& presence, MachineTime listening_since);
  void forget_old(ClusterTime present, MachineTime now);

 private:
  struct Kept {
    Entry entry;
    MachineTime arrived;
  };

  bool is_starting(MachineTime now) const;
  bool skips_frames_after(Position position) const;
  bool has_all_for(const Subscribe& request, MachineTime now) const;
  std::optional<Position> first_too_late_from(Position position) const;
  void forget_first();

  StoredCamera& camera_;
  Hearsay hearsay_;
  std::map<Position, Kept> kept_;
  std::map<RunId, uint64_t> open_runs_;  // the latest that have not been seen to end, and how far each has come
  std::set<RunId> unended_runs_;         // the latest that it has only been told of
  Subscribe start_;                      // of the pull, when it last started
  MachineTime started_at_;
  ClusterTime known_from_;                     // it has heard of every run that reaches this time
  std::optional<ClusterTime> was_known_from_;  // before it last reached back
};

}  // namespace framealign
