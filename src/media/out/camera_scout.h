#pragma once

#include "cluster/links/camera_directory.h"
#include "media/out/selection.h"

namespace framealign::media {

// Finds the cluster's cameras for a recording of patterns, and holds that back until a new one's first frames would
// have turned up.
class CameraScout {
 public:
  // The recording goes on from `since`, or if that is zero, starts `rewind` ago.
  CameraScout(Feed& feed, const std::string& name, ClusterTime since, Duration rewind)
      : feed_(feed), directory_(feed.host(), name), since_(since), rewind_(rewind) {}

  std::vector<std::string> look();  // each camera once, under its picture's name
  void forget() { seen_.clear(); }
  bool has_seen_past(ClusterTime instant) const { return instant < seen_until_; }
  void wait();

 private:
  Feed& feed_;
  CameraDirectory directory_;
  ClusterTime since_;
  Duration rewind_;
  std::set<std::string> seen_;
  ClusterTime seen_until_{};
  MachineTime next_look_{};
};

}  // namespace framealign::media
