#include "media/out/record/held_picture.h"

#include <algorithm>

namespace framealign::media {

void HeldPicture::note(const Sample& sample) {
  if (sample.track != 0) return;
  if (sample.pts < 0) {
    last_hidden_pts_ = std::max(last_hidden_pts_, sample.pts);
    if (!first_shown_pts_) last_dts_ = sample.dts;
    return;
  }
  if (!first_shown_pts_) room_for_dts_ = std::max<int64_t>(sample.dts - last_dts_ - sample.duration, 0);
  first_shown_pts_ = std::min(first_shown_pts_.value_or(sample.pts), sample.pts);
}

Sample HeldPicture::place(Sample sample) const {
  if (sample.track != 0 || sample.pts >= 0 || first_shown_pts_ == 0) return sample;
  sample.pts -= last_hidden_pts_;
  if (sample.dts <= last_dts_) sample.dts += std::min(-last_hidden_pts_, room_for_dts_);
  return sample;
}

}  // namespace framealign::media
