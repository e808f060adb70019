#pragma once

#include <map>
#include <optional>
#include <vector>

#include "barrier/group.h"

namespace framealign::media {

// Puts one camera's frames, aligned or not, back in decode order. Each comes out once, even if it is given again.
class DecodeOrder {
 public:
  struct Progress {
    Position next;
    bool intact = false;     // every frame since the last keyframe has come out
    uint64_t least_seq = 0;  // frames shown before the keyframe that ended a break need a GOP that is missing
    FRAMEALIGN_FIELDS(next, intact, least_seq)
  };
  struct Released {
    std::vector<Frame> decodable;
    std::vector<EntryHeader> undecodable;
  };

  explicit DecodeOrder(const Progress& progress) : progress_(progress) {}

  // `group` is the number of the group that gave the frame.
  void add_in_capture_order(const Frame& frame, uint64_t group, Released& out);
  void add_early(const Frame& frame, uint64_t group);

  const Progress& progress() const { return progress_; }
  std::optional<uint64_t> oldest_group() const;  // of the frames held
  bool holds_bundle_begun_by(ClusterTime time) const;

 private:
  struct Held {
    Frame frame;
    uint64_t group = 0;
  };

  void release(Frame frame, Released& out);

  Progress progress_;
  std::map<Position, Held> held_;
};

}  // namespace framealign::media
