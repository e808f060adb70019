#pragma once

#include <map>
#include <optional>
#include <vector>

#include "playout/barrier/group.h"

namespace framealign::media {

// Puts one camera's frames, aligned or not, back in decode order. Each comes out once, even if it is given again.
class DecodeOrder {
 public:
  struct Progress {
    Position next;
    bool intact = false;  // every frame since the last keyframe that later ones need has come out
    // In an open GOP, the frames of a keyframe's bundle are shown before it. They need the GOP before, and no later
    // frame needs them.
    uint64_t leading_end = 0;
    bool leading_intact = false;
    FRAMEALIGN_FIELDS(next, intact, leading_end, leading_intact)
  };
  struct Released {
    std::vector<Frame> decodable;
    std::vector<EntryHeader> undecodable;
  };

  explicit DecodeOrder(const Progress& progress) : progress_(progress) {}

  // `group` is the number of the group that gave the frame.
  void add_in_capture_order(const Frame& frame, uint64_t group, Released& out);
  void add_early(const Frame& frame, uint64_t group);

  void note_missing(Position last);  // a frame that will not come

  const Progress& progress() const { return progress_; }
  std::optional<uint64_t> oldest_group() const;  // of the frames held
  bool holds_only_a_lead_in_before(ClusterTime time) const;
  bool holds_bundle_begun_by(ClusterTime time) const;

 private:
  struct Held {
    Frame frame;
    uint64_t group = 0;
  };

  void release(Frame frame, Released& out);

  Progress progress_;
  std::map<Position, Held> held_;
  Position missing_until_;
};

}  // namespace framealign::media
