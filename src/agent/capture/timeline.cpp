#include "agent/capture/timeline.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kMaxFrameAge = 20min;  // no stall is this long; the stamp is from some other clock
constexpr Duration kMaxAnchorLead = 1s;   // an encoder may announce an exposure a little ahead
constexpr Duration kStampSlack = 1ms;     // a frame may seem to arrive this much before its capture
constexpr Duration kRoughError = 1s;
constexpr Duration kAnchorsFreshFor = 15s;  // a few times the spacing of RTP sender reports

// A declared delay is tied to the quickest hand-over, which takes a while to see, and must follow the timeline's drift.
constexpr Duration kQuickestSeenAfter = 500ms;
constexpr int kQuickestLeak = 2000;  // it loosens by one part in this many
constexpr Duration kQuickestError = 500us;

constexpr std::string_view kNoAnchors =
    "the encoder sends no anchors; stamp frames before encoding, or declare the encoder's delay";
constexpr std::string_view kForeignAnchors = "the anchors are not on this machine's clock";
constexpr std::string_view kLooseAnchors = "the anchors have stopped, or contradict each other";
constexpr std::string_view kInTheFuture = "frames are stamped later than they arrive";
constexpr std::string_view kTooOld = "frames are stamped many minutes before they arrive";

}  // namespace

Timeline::Timeline(const OpenCamera& camera)
    : counter_(camera.ticks_per_second, camera.wrap_bits),
      offset_(camera.offset),
      declared_delay_(camera.declared_delay) {}

void Timeline::add_anchor(const Anchor& anchor, MachineTime now) {
  foreign_anchors_ = anchor.time > now + kMaxAnchorLead || anchor.time < now - kMaxFrameAge;
  if (foreign_anchors_) return;
  latest_exposure_ = unwrap(anchor.ticks);
  fit_.add(latest_exposure_, {anchor.time, anchor.error});
}

void Timeline::note_arrival(TimelineTime pts, MachineTime arrival) {
  if (!declared() || !fit_.empty()) return;
  if (!quickest_) first_arrival_ = arrival;
  last_arrival_ = arrival;
  latest_exposure_ = pts;
  const auto expected = [&] {
    return quickest_->arrival + (pts - quickest_->pts) + (arrival - quickest_->arrival) / kQuickestLeak;
  };
  if (!quickest_ || arrival <= expected()) quickest_ = {pts, arrival};
}

bool Timeline::tied() const { return !fit_.empty() || last_arrival_ - first_arrival_ >= kQuickestSeenAfter; }

Moment Timeline::by_declared_delay(TimelineTime pts) const {
  const Duration span = pts - quickest_->pts;
  return {quickest_->arrival + span - declared_delay_, kQuickestError + std::chrono::abs(span) / kQuickestLeak};
}

CaptureTime Timeline::capture_of(TimelineTime pts, MachineTime arrival) const {
  if (!tied()) return {.problem = foreign_anchors_ ? kForeignAnchors : kNoAnchors};
  Moment moment = fit_.empty() ? by_declared_delay(pts) : *fit_.at(pts);
  moment.time -= offset_;
  if (moment.error > kHalfWindow) {
    return {.problem = foreign_anchors_ ? kForeignAnchors : kLooseAnchors,
            .roughly = moment.error < kRoughError ? std::optional(moment.time - moment.error) : std::nullopt};
  }
  if (moment.time - moment.error > arrival + kStampSlack) return {.problem = kInTheFuture};
  if (moment.time < arrival - kMaxFrameAge) return {.problem = kTooOld};
  return {.moment = moment};
}

CaptureTime Timeline::latest_exposure(MachineTime now) const {
  const CaptureTime exposure = capture_of(latest_exposure_, now + kMaxAnchorLead);
  if (exposure.known() && exposure.moment.time + offset_ + std::max(declared_delay_, 0ns) < now - kAnchorsFreshFor) {
    return {.problem = kLooseAnchors};
  }
  return exposure;
}

}  // namespace framealign
