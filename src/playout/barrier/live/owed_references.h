#pragma once

#include "base/core/lifetime.h"
#include "playout/barrier/live/camera_release.h"
#include "playout/output/frame_finder.h"

namespace framealign {

// B-frames left just before a cursor was taken, and need the rest of their bundle. If the output resumes too late for
// the stores to send that live, this looks it up.
class OwedReferences {
 public:
  using Find = std::function<void(Position by_seq, FrameFinder::Done)>;

  OwedReferences(const CameraRelease& track, const ReleaseRules& rules, Find find)
      : track_(track), rules_(rules), find_(std::move(find)), place_(track.state().progress) {}

  bool add_to(Group& group);  // once it is sealed; says whether nothing more is owed

 private:
  enum class Phase : uint8_t { waiting, asking, found, failed };

  void ask_for(uint64_t seq);

  const CameraRelease& track_;
  const ReleaseRules& rules_;
  Find find_;
  Progress place_;
  Hand bundle_{place_};
  Phase phase_ = Phase::waiting;
  Lifetime lifetime_;
};

}  // namespace framealign
