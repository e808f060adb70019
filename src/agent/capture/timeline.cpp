#include "agent/capture/timeline.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kMaxAgeAtStart = 20min;  // of a timeline's first frames; later ones may be held for any time
constexpr Duration kMaxAnchorLead = 1s;     // an encoder may announce an exposure a little ahead
constexpr Duration kStampSlack = 1ms;       // a frame may seem to arrive this much before its capture
constexpr Duration kRoughError = 1s;
constexpr Duration kAnchorsFreshFor = 15s;  // a few times the spacing of RTP sender reports

// A declared delay is tied to the quickest hand-over, which takes a while to see, and must follow the timeline's drift.
constexpr Duration kQuickestSeenAfter = 500ms;
constexpr int kQuickestLeak = SlowdownWatch::kMostDrift;  // it loosens by one part in this many
constexpr Duration kQuickestError = 500us;

constexpr std::string_view kNoAnchors =
    "the encoder sends no anchors; stamp frames before encoding, or declare the encoder's delay";
constexpr std::string_view kForeignAnchors = "the anchors are not on this machine's clock";
constexpr std::string_view kLooseAnchors = "the anchors have stopped, or contradict each other";
constexpr std::string_view kCoarseTicks =
    "the timestamps are rounded too coarsely; count at least 1,000 ticks a second";
constexpr std::string_view kSlower =
    "frames keep coming later than they did; if the encoder stays this slow, measure its delay again and restart it";
constexpr std::string_view kInTheFuture = "frames are stamped later than they arrive";
constexpr std::string_view kTooOld = "frames are stamped many minutes before their timeline began";

int64_t whole_ticks_per_frame(const OpenCamera& camera) {
  const uint64_t ticks = uint64_t{camera.ticks_per_second} * camera.rate.seconds;
  return ticks % camera.rate.frames == 0 ? static_cast<int64_t>(ticks / camera.rate.frames) : 0;
}

}  // namespace

Timeline::Timeline(const OpenCamera& camera, MachineTime opened)
    : counter_(camera.ticks_per_second, camera.wrap_bits),
      period_(camera.rate.period()),
      ticks_per_frame_(whole_ticks_per_frame(camera)),
      offset_(camera.offset),
      declared_delay_(camera.declared_delay),
      earliest_capture_(opened - kMaxAgeAtStart),
      opened_(opened),
      jumps_(period_, counter_.tick()),
      drops_(period_, counter_.tick()) {}

void Timeline::follow(const Timeline& restarted) {
  if (restarted.period_ != period_ || restarted.counter_.tick() != counter_.tick()) return;
  former_counter_ = restarted.former_counter_.value_or(restarted.counter_);
  jumps_ = restarted.jumps_;
  jumps_.note_restart();
}

TimelineTime Timeline::unwrap(uint64_t ticks) {
  if (auto former = std::exchange(former_counter_, std::nullopt))
    jumps_.move_origin(former->unwrap(ticks).time_since_epoch());
  return counter_.unwrap(ticks);
}

// Stamps that are all whole frames apart count frames, and are exact however long a tick is. Others were rounded.
TimelineTime Timeline::unwrap_exposure(uint64_t ticks) {
  const TimelineTime stamp = unwrap(ticks);
  if (ticks_per_frame_ == 0 || counter_.last_count() % ticks_per_frame_ != 0) rounding_ = counter_.tick();
  fit_.allow_for_rounding(rounding_);
  return stamp;
}

void Timeline::add_anchor(const Anchor& anchor, MachineTime now) {
  foreign_anchors_ = anchor.time > now + kMaxAnchorLead || anchor.time < earliest_capture_;
  if (foreign_anchors_) return;
  latest_exposure_ = unwrap_exposure(anchor.ticks);
  const MachineTime timely_from = (fit_.empty() ? opened_ : now) - kAnchorsFreshFor;
  fit_.add(latest_exposure_, {anchor.time, anchor.error});
  const Duration error = fit_.at(latest_exposure_).value_or(Moment{}).error;
  // After a jump to the present, the old anchors were wrong, and not just late.
  if (anchor.time >= timely_from && !std::exchange(has_timely_anchor_, true) && error > anchor.error + kRoughError)
    earliest_capture_ = timely_from;
  jumps_.note_anchor(latest_exposure_, {anchor.time, anchor.error + rounding_});
  drops_.note_anchor(latest_exposure_);
}

std::optional<TimelineTime> Timeline::note_arrival(TimelineTime pts, TimelineTime dts, MachineTime arrival) {
  const bool went_back = jumps_.note_frame(pts, dts, arrival);
  if (went_back || jumps_.doubts_last_frame()) {
    drops_.note_jump();
  } else {
    drops_.note_frame(pts, dts, arrival, delay_of(dts, arrival));
  }
  if (!declared() || !fit_.empty()) return went_back ? std::optional(dts) : std::nullopt;
  if (went_back) {
    quickest_ = before_silence_ = std::nullopt;
    slowdown_.note_jump();
  }
  slowdown_.note_hand_over(pts, arrival);
  note_hand_over(pts, dts, arrival);
  return went_back ? std::optional(TimelineTime::min()) : std::nullopt;
}

// With a declared delay, only what it exceeds the quickest frame's by.
std::optional<Duration> Timeline::delay_of(TimelineTime dts, MachineTime arrival) const {
  if (const std::optional<Moment> turn = fit_.at(dts)) return arrival - turn->time;
  if (!declared()) return std::nullopt;
  return quickest_ ? (arrival - quickest_->arrival) - (dts - quickest_->dts) : 0ns;
}

// Frames that waited through a silence come in a burst, each quicker than the last. By then the leak is so wide that
// one which still waited passes for the quickest, so none is believed until they have stopped gaining.
void Timeline::note_hand_over(TimelineTime pts, TimelineTime dts, MachineTime arrival) {
  if (!quickest_) {
    first_arrival_ = arrival;
    quickest_ = {pts, dts, arrival};
  } else if (!before_silence_ && arrival - last_arrival_ > period_ + kQuickestSeenAfter) {
    before_silence_ = quickest_;
    last_gain_ = arrival;
  }
  last_arrival_ = arrival;
  latest_exposure_ = pts;
  const MachineTime expected = quickest_->hand_over_of(pts).time;
  if (arrival <= expected + std::min(drift_since_quickest(pts), 0ns) + (arrival - quickest_->arrival) / kQuickestLeak) {
    const bool ends_the_wait = before_silence_ && before_silence_->arrival == quickest_->arrival;
    if (ends_the_wait || arrival < expected - kQuickestError) last_gain_ = arrival;
    quickest_ = {pts, dts, arrival};
    drops_.note_anchor(pts);
  }
  if (arrival >= last_gain_ + kQuickestSeenAfter && quickest_->arrival >= last_gain_) before_silence_.reset();
}

Duration Timeline::drift_since_quickest(TimelineTime pts) const {
  return from_seconds(to_seconds(pts - quickest_->pts) * slowdown_.drift());
}

bool Timeline::tied() const {
  return fit_.empty() ? last_arrival_ - first_arrival_ >= kQuickestSeenAfter : has_timely_anchor_;
}

Moment Timeline::Quickest::hand_over_of(TimelineTime frame) const {
  const Duration span = frame - pts;
  return {arrival + span, kQuickestError + std::chrono::abs(span) / kQuickestLeak};
}

Moment Timeline::by_declared_delay(TimelineTime pts) const {
  Moment handed = quickest_->hand_over_of(pts);
  if (before_silence_) {
    const Moment by_former = before_silence_->hand_over_of(pts);
    handed.error = std::max(handed.error, handed.time - by_former.time + by_former.error);
  }
  handed.error =
      std::max(handed.error, kQuickestError + std::chrono::abs(drift_since_quickest(pts)) + slowdown_.slower_by());
  return {handed.time - declared_delay_, handed.error + rounding_};
}

CaptureTime Timeline::capture_of(TimelineTime pts, MachineTime arrival) const {
  if (!tied()) return {.problem = foreign_anchors_ || !fit_.empty() ? kForeignAnchors : kNoAnchors};
  Moment moment = fit_.empty() ? by_declared_delay(pts) : *fit_.at(pts);
  moment.time -= offset_;
  if (moment.error > kHalfWindow) {
    std::string_view looseness = fit_.empty() ? kSlower : kLooseAnchors;
    if (rounding_ > kHalfWindow / 2) looseness = kCoarseTicks;
    return {.problem = foreign_anchors_ ? kForeignAnchors : looseness,
            .roughly = moment.error < kRoughError ? std::optional(moment.time - moment.error) : std::nullopt};
  }
  if (moment.time - moment.error > arrival + kStampSlack) return {.problem = kInTheFuture};
  if (moment.time < earliest_capture_) return {.problem = kTooOld};
  return {.moment = moment, .basis = fit_.empty() ? Basis::declared : Basis::measured};
}

CaptureTime Timeline::latest_exposure(MachineTime now) const {
  const CaptureTime exposure = capture_of(latest_exposure_, now + kMaxAnchorLead);
  if (exposure.known() && exposure.moment.time + offset_ + std::max(declared_delay_, 0ns) < now - kAnchorsFreshFor) {
    return {.problem = kLooseAnchors};
  }
  return exposure;
}

}  // namespace framealign
