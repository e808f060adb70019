#pragma once

#include <optional>

#include "media/out/track_clock.h"

namespace framealign::media {

// Moves a clip's lead-in up to its start, if no picture is from just then, so that the one which was being held is
// shown. libavformat would otherwise move all later pictures up to there.
class HeldPicture {
 public:
  void note(const Sample& sample);    // each in decode order, and then
  Sample place(Sample sample) const;  // each again

 private:
  int64_t last_hidden_pts_ = TrackClock::kNever;
  int64_t last_dts_ = TrackClock::kNever;  // before any picture that is shown
  int64_t room_for_dts_ = INT64_MAX;
  std::optional<int64_t> first_shown_pts_;
};

}  // namespace framealign::media
