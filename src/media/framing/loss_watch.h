#pragma once

#include "media/framing/packet.h"
#include "media/framing/reference_check.h"

namespace framealign::media {

// Finds the losses that bare MPEG-TS hides: its counters have four bits. A pause in the stamps is no proof, since
// encoders skip frames, so it counts only where the pictures' own numbers cannot rule a loss out, and tables or sound
// were lost too.
class LossWatch {
 public:
  explicit LossWatch(Codec codec) : codec_(codec), references_(ReferenceCheck::of(codec)) {}

  // Each picture or field, in decode order. True if one that it needs is missing.
  bool follows_a_loss(ByteView picture, const std::optional<Timing>& timing);
  bool will_follow_a_loss(ByteView start) const { return references_->judge(start) == ReferenceCheck::Verdict::broken; }
  bool has_just_paused() const { return has_just_paused_; }  // before the last picture, so tables may yet show a loss
  void note_loss_nearby();
  void forget();  // after a loss that is known

 private:
  Codec codec_;
  std::unique_ptr<ReferenceCheck> references_;
  std::optional<TimelineTime> last_dts_;
  Duration usual_step_{};
  int loss_is_near_for_ = 0;  // pictures
  bool has_paused_ = false;   // in this GOP, for as long as the numbers take to come round
  bool has_just_paused_ = false;
  int64_t since_keyframe_ = 0;
  std::optional<int64_t> gop_;
};

}  // namespace framealign::media
