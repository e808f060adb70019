#pragma once

#include "cluster/links/camera_directory.h"
#include "media/out/selection.h"

namespace framealign::media {

// Finds the cluster's cameras for a recording of patterns, and holds that back until a new one's first frames would
// have turned up.
class CameraScout {
 public:
  CameraScout(Feed& feed, const std::string& name) : feed_(feed), directory_(feed.host(), name) {}

  std::vector<std::string> look(ClusterTime since);  // each name once
  void forget() { seen_.clear(); }
  bool has_seen_past(ClusterTime instant) const { return instant < seen_until_; }
  bool may_have_missed_cameras() const { return directory_.may_have_missed_cameras(); }
  // Whether a machine that is silent now may have begun a camera before then.
  bool may_be_owed_cameras_from_before(ClusterTime time) const { return silent_from_ && *silent_from_ < time; }
  bool has_lost_a_machine_since(ClusterTime time) const { return lost_machine_at_ > time; }  // and not heard it again
  void wait() { feed_.wait_until(next_look_); }

 private:
  Feed& feed_;
  CameraDirectory directory_;
  std::set<std::string> seen_;
  ClusterTime seen_until_{};
  std::optional<ClusterTime> silent_from_;
  std::optional<ClusterTime> lost_machine_at_;
  MachineTime next_look_{};
};

}  // namespace framealign::media
