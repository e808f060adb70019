#include "media/framing/loss_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framealign::media {
namespace {
constexpr int kPicturesOnTheWay = 3;  // from a piece to its own picture's turn
constexpr int kStepsAveraged = 16;
constexpr Duration kLeastStep = 1ms;
constexpr double kCountingError = 0.1;
constexpr double kUsualBundle = 4;
}  // namespace

bool LossWatch::follows_a_loss(ByteView picture, const std::optional<Timing>& timing) {
  const std::optional<TimelineTime> last =
      std::exchange(last_dts_, timing ? std::optional(timing->dts()) : std::nullopt);
  double skipped = 0;
  if (const Duration step = last && last_dts_ ? *last_dts_ - *last : 0ns; step > 0ns) {
    if (usual_step_ == 0ns) usual_step_ = std::max(step, kLeastStep);
    skipped = std::round(to_seconds(step) / to_seconds(usual_step_)) - 1;
    usual_step_ = std::max(usual_step_ + (std::min(step, 3 * usual_step_) - usual_step_) / kStepsAveraged, kLeastStep);
  }
  const ReferenceCheck::Verdict verdict = references_->judge(picture);
  references_->pass(picture);
  // The numbers come round by themselves, and also with each GOP.
  const int64_t round = std::min(references_->numbers_wrap_after(), gop_.value_or(INT64_MAX));
  const bool is_keyframe = read_picture_head(codec_, picture).instant_refresh;
  has_just_paused_ =
      !is_keyframe && skipped >= std::max(static_cast<double>(round) * (1 - kCountingError) - kUsualBundle, 1.0);
  has_paused_ = !is_keyframe && (has_paused_ || has_just_paused_);
  const bool is_lost = verdict == ReferenceCheck::Verdict::broken ||
                       (verdict == ReferenceCheck::Verdict::odd && skipped >= 1) ||
                       (has_paused_ && loss_is_near_for_ > 0);
  loss_is_near_for_ = std::max(loss_is_near_for_ - 1, 0);

  if (is_keyframe && since_keyframe_ > 0 && skipped < 1) gop_ = since_keyframe_;
  if (is_keyframe || since_keyframe_ > 0) since_keyframe_ = is_keyframe ? 1 : since_keyframe_ + 1;
  if (is_lost) since_keyframe_ = 0;
  return is_lost;
}

void LossWatch::note_loss_nearby() { loss_is_near_for_ = kPicturesOnTheWay; }

void LossWatch::forget() {
  has_paused_ = false;
  references_->forget();
  last_dts_.reset();
  since_keyframe_ = 0;
}

}  // namespace framealign::media
