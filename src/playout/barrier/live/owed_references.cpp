#include "playout/barrier/live/owed_references.h"

#include <algorithm>

namespace framealign {

bool OwedReferences::add_to(Group& group) {
  const Camera* camera = &track_.camera();
  // Then they have come in time, or the decoder has gone on to a keyframe.
  const bool has_frames = std::ranges::count(group.frames, camera, &Frame::camera) > 0 ||
                          std::ranges::count(group.to_decode, camera, &Frame::camera) > 0;
  if (has_frames || !track_.subscribed() || phase_ == Phase::failed) return true;
  if (phase_ == Phase::found) {
    LogWalk(bundle_, rules_, place_).offer_pending_references(*camera, group);
    return true;
  }
  if (phase_ == Phase::waiting && track_.state().progress.next() > place_.next()) ask_for(place_.bundle);
  return false;
}

void OwedReferences::ask_for(uint64_t seq) {
  phase_ = Phase::asking;
  find_({place_.run, seq}, lifetime_.guard([this, seq](Result<Frame> frame) {
    phase_ = frame ? Phase::found : Phase::failed;
    if (!frame) return;
    bundle_.add({{frame->header, frame->payload}});
    if (seq + 1 < frame->header.bundle_end()) ask_for(seq + 1);
  }));
}

}  // namespace framealign
