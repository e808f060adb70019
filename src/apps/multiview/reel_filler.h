#pragma once

#include "apps/multiview/reel.h"
#include "playout/tape/tape.h"

namespace framealign::multiview {

// Winds a tape onto a replay's reel, in the groups that an output of that one camera would give.
class ReelFiller {
 public:
  ReelFiller(const std::string& camera, ClusterTime from)
      : camera_{camera}, tape_(std::make_shared<Tape>(camera)), through_(from) {}

  const std::shared_ptr<Tape>& tape() const { return tape_; }
  ClusterTime through() const { return through_; }
  bool has_begun() const { return has_begun_; }
  std::vector<Group> take_groups();  // as far as the tape goes

 private:
  Group group_of(const Entry& frame, ClusterTime instant);
  void add_earlier_of_bundle(const EntryHeader& first, Group& group);
  bool add_with_references(const Entry& frame, Group& group);
  void pass_time(ClusterTime until, std::vector<Group>& groups);

  Camera camera_;
  std::shared_ptr<Tape> tape_;
  ClusterTime through_;
  bool has_begun_ = false;
  EntryHeader start_;  // the keyframe from which the decoder has had every frame
  Position decoded_;
};

}  // namespace framealign::multiview
