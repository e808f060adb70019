#include "media/timing/stamp_smoother.h"

#include <algorithm>
#include <vector>

#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

constexpr Duration kOnTime = 2ms;
// One part in this many: how much longer than declared the period may be, and how much longer than measured.
constexpr int kSlackOfDeclared = 700;
constexpr int kSlackOfMeasured = 3500;
constexpr int kCrystalError = 10'000;
constexpr Duration kPrompt = 500us;
constexpr size_t kProofOfPromptness = 8;
constexpr Duration kLeastStep = 3ms;
constexpr int64_t kFramesToMeasure = 180;
// How many frames must keep a new distance. A busy machine can stamp many in a row a little late, but hardly all of
// them late by whole periods.
constexpr size_t kProofOfDrop = 12;
constexpr size_t kProofOfNewPhase = 36;
// A starved encoder stamps in bursts, and even its earliest stamp may be late, unless so many others are as early.
constexpr size_t kProofAmongBursts = 4;
constexpr Duration kAsEarly = 700us;
constexpr size_t kMostHeldAmongBursts = 72;
constexpr Duration kShortestStill = 1s;
constexpr Duration kPhaseHoldsFor = 5s;    // of a still, with a camera that drifts
constexpr Duration kGuessWithin = 1500ms;  // the agent takes no guess that is much older
constexpr size_t kMaxHeldFrames = 300;
constexpr std::string_view kStampedLate =
    "frames were stamped late, in a burst; the encoder is starting, stopping or overloaded";
constexpr std::string_view kAfterStill =
    "too few pictures have come since a still to show that they are stamped promptly";
constexpr std::string_view kBFramesAreHeld =
    "the pictures before this one may be B-frames that the encoder still holds";
constexpr Duration kMostAlignedError = 3ms;  // the rest of a group's window is for the machine's clock

// The encoder may as well have hung for the length of the still, with this frame waiting for it.
Captured assumed_after_still(MachineTime time, MachineTime before_still) {
  return {.time = time, .error = time - before_still, .assumption = kAfterStill};
}

}  // namespace

void Captured::widen_to(Duration least, std::string_view why) {
  error = std::max(error, least);
  if (error > kMostAlignedError && assumption.empty()) assumption = why;
}

StampSmoother::StampSmoother(Duration period)
    : period_(period), likely_period_(period), longest_period_(period + period / kSlackOfDeclared) {}

void StampSmoother::add(Captured frame, std::deque<Captured>& out) {
  if (!frame.doubt.empty()) {
    flush(out);
    out.push_back(frame);
    return;
  }
  held_.push_back(frame.time);
  while (release_caught_up(out) || release_steady(out) || release_sparse(out)) {
  }
}

// A short change between two stills has too few frames for any other proof. But frames that had waited for the encoder
// would not keep to the camera's periods.
void StampSmoother::pause(Duration so_far, std::deque<Captured>& out) {
  const bool ends_a_still = !held_.empty() && held_.front() > last_.value_or(MachineTime{}) + kShortestStill;
  if (!ends_a_still && held_.size() < kProofAmongBursts) return;
  const auto slot_of = [&](MachineTime stamp) { return period_ * nearest_periods(stamp - held_.front(), period_); };
  MachineTime start = held_.front();
  for (const MachineTime stamp : held_) start = std::min(start, stamp - slot_of(stamp));
  const auto is_on_time = [&](MachineTime stamp) { return stamp - slot_of(stamp) < start + kOnTime / 2; };
  const auto on_time = static_cast<size_t>(std::ranges::count_if(held_, is_on_time));
  const bool keeps_last_periods =
      last_ && (is_whole_periods(start - *last_, period_) || is_whole_periods(start - *last_, likely_period_));
  const bool has_bursts = std::ranges::adjacent_find(held_, {}, slot_of) != held_.end();
  const bool is_proved = 2 * on_time > held_.size() && (on_time > 1 || keeps_last_periods);
  if (has_bursts || (!is_proved && !(ends_a_still && last_))) {
    if (ends_a_still && so_far > kGuessWithin) flush(out);
    return;
  }
  if (!is_proved && last_) {
    for (const MachineTime stamp : held_) out.push_back(assumed_after_still(start + slot_of(stamp), *last_));
    held_.clear();
    return;
  }
  for (const MachineTime stamp : held_) out.push_back({start + slot_of(stamp)});
  earliest_ = last_ = measured_from_ = out.back().time;
  measured_frames_ = 0;
  held_.clear();
}

// A flush can part pictures from the B-frames before them, so their stamps look late by whole periods.
void StampSmoother::assume_holes_are_b_frames(std::deque<Captured>& out) {
  if (!last_) return;
  MachineTime earliest = *last_;
  for (; !held_.empty(); held_.pop_front()) {
    const Duration step = held_.front() - *last_;
    if (step < period_ / 2 || !is_whole_periods(step, period_)) return;
    last_ = std::min(held_.front(), *last_ + longest_period_ * nearest_periods(step, period_));
    earliest += period_;
    out.push_back({.time = *last_, .error = std::max(*last_ - earliest, 0ns), .assumption = kBFramesAreHeld});
  }
}

// With no time to see whether late stamps catch up, they cannot be believed.
void StampSmoother::flush(std::deque<Captured>& out) {
  for (const MachineTime stamp : held_) {
    out.push_back({last_ ? *last_ + (stamp + kOnTime - *last_) / period_ * period_ : stamp, kStampedLate});
  }
  held_.clear();
  last_.reset();
}

bool StampSmoother::release_caught_up(std::deque<Captured>& out) {
  if (!last_) return false;
  MachineTime expected = *last_;
  const auto on_time = std::ranges::find_if(held_, [&](MachineTime stamp) {
    expected += longest_period_;
    return stamp <= expected + kOnTime;
  });
  if (on_time == held_.end()) return false;
  // The slack of a slow camera's periods can add up to a step of its phase. The stamps then keep their distances, as
  // late ones do not.
  std::vector<MachineTime> latest(held_.begin(), std::next(on_time));
  size_t steady = 0;
  size_t prompt = 0;
  for (size_t frame = latest.size() - 1; frame-- > 0;) {
    latest[frame] = std::min(latest[frame], latest[frame + 1] - likely_period_);
    steady += held_[frame] < latest[frame] + kOnTime / 2 ? 1 : 0;
    prompt += held_[frame] < latest[frame] + kPrompt ? 1 : 0;
  }
  const bool may_have_stepped = latest.front() > *last_ + longest_period_ + kLeastStep;
  const bool has_stepped = may_have_stepped && 2 * steady >= latest.size();
  if (has_stepped) start_phase(4 * prompt >= 3 * (latest.size() - 1));
  for (const MachineTime bound : latest) {
    last_ = has_stepped ? bound : std::min(held_.front(), *last_ + longest_period_);
    out.push_back({*last_, bound > *last_ + kLeastStep ? kStampedLate : "", error_of(*last_, held_.front())});
    held_.pop_front();
    measure_period();
  }
  return true;
}

void StampSmoother::start_phase(bool by_prompt_stamps) {
  prompt_stamps_ = 0;
  if (by_prompt_stamps) earliest_.reset();
}

// The slack lets times creep after stamps that stay late, since a slow camera's stamps do the same. But late stamps
// scatter, so the creep counts as error until some in a row keep to their times.
Duration StampSmoother::error_of(MachineTime time, MachineTime stamp) {
  prompt_stamps_ = stamp < time + kPrompt ? prompt_stamps_ + 1 : 0;
  if (!earliest_ || prompt_stamps_ >= kProofOfPromptness || time - *earliest_ > kPhaseHoldsFor) earliest_ = time;
  const Duration period = likely_period_ + likely_period_ / kCrystalError;
  earliest_ = std::min(time, *earliest_ + period * std::max<int64_t>((time + kOnTime - *earliest_) / period, 1));
  return time - *earliest_;
}

void StampSmoother::measure_period() {
  if (++measured_frames_ < kFramesToMeasure || *last_ - earliest_.value_or(*last_) > kPrompt) return;
  const Duration slack = period_ / kSlackOfDeclared;
  likely_period_ =
      std::clamp((*last_ - measured_from_) / measured_frames_, period_ - period_ / kSlackOfMeasured, period_ + slack);
  longest_period_ = likely_period_ + likely_period_ / kSlackOfMeasured;
  measured_from_ = *last_;
  measured_frames_ = 0;
}

size_t StampSmoother::proof_needed(MachineTime start) const {
  if (held_.size() >= kMaxHeldFrames) return 1;
  const bool dropped = !last_ || start > *last_ + kPhaseHoldsFor || (start - *last_ + kOnTime / 2) % period_ < kOnTime;
  return dropped ? kProofOfDrop : kProofOfNewPhase;
}

// Starts afresh at the first held frame that the ones after it do not show to be late. Those before it may be from
// either side of a drop.
bool StampSmoother::release_steady(std::deque<Captured>& out) {
  if (held_.size() < kProofOfDrop) return false;
  const auto start_by = [&](size_t frame) { return held_[frame] - period_ * static_cast<int64_t>(frame); };
  MachineTime start = start_by(0);
  for (size_t frame = 1; frame < held_.size(); ++frame) start = std::min(start, start_by(frame));
  size_t first = 0;
  while (start_by(first) > start + kOnTime) ++first;
  if (held_.size() - first < proof_needed(start)) return false;
  if (!shows_its_phase(first, start)) return give_up_on_first(start, out);

  size_t prompt = 0;
  for (size_t frame = first; frame < held_.size(); ++frame) prompt += start_by(frame) < start + kOnTime / 2 ? 1 : 0;
  start_phase(2 * prompt > held_.size() - first);
  // An encoder is slow to wake from a still, but not by a whole period.
  const MachineTime before = last_.value_or(start);
  const bool was_waking = start > before + kShortestStill + period_ && held_.front() < start + period_;
  for (size_t frame = 0; frame <= first; ++frame) {
    last_ = start + period_ * static_cast<int64_t>(frame);
    out.push_back({*last_, frame < first ? kStampedLate : "", error_of(*last_, held_.front())});
    if (frame < first && was_waking) out.back() = assumed_after_still(*last_, before);
    held_.pop_front();
  }
  measured_from_ = *last_;
  measured_frames_ = 0;
  return true;
}

bool StampSmoother::shows_its_phase(size_t first, MachineTime start) const {
  size_t as_early = 0;
  bool has_bursts = false;
  for (size_t frame = first; frame < held_.size(); ++frame) {
    as_early += held_[frame] - period_ * static_cast<int64_t>(frame) < start + kAsEarly ? 1 : 0;
    has_bursts = has_bursts || (frame > 0 && is_burst(held_[frame] - held_[frame - 1], period_));
  }
  return !has_bursts || as_early >= kProofAmongBursts;
}

// It keeps count, since the later stamps may yet catch up.
bool StampSmoother::give_up_on_first(MachineTime start, std::deque<Captured>& out) {
  if (held_.size() <= kMostHeldAmongBursts) return false;
  if (last_) last_ = measured_from_ = *last_ + period_;
  measured_frames_ = 0;
  out.push_back({last_.value_or(start), kStampedLate});
  held_.pop_front();
  return true;
}

// A camera that leaves out many frames never keeps one distance for long. But its stamps keep to its periods, as late
// ones do not.
bool StampSmoother::release_sparse(std::deque<Captured>& out) {
  constexpr size_t kLeastFrames = 3;
  if (held_.size() < kLeastFrames || held_.back() - held_.front() < period_ * int64_t{kProofOfDrop}) return false;
  size_t whole = 0;
  bool sparse = false;
  for (size_t frame = 1; frame < held_.size(); ++frame) {
    const Duration interval = held_[frame] - held_[frame - 1];
    if (!is_whole_periods(interval, period_)) continue;
    ++whole;
    sparse = sparse || interval > period_ * 3 / 2;
  }
  if (!sparse || 2 * whole < held_.size()) return false;
  // A stamp that is a little late goes on the last frame's periods, if a later stamp shows that those still hold.
  MachineTime time = held_.front();
  bool on_time = is_whole_periods(held_[1] - held_[0], period_);
  const MachineTime last = last_.value_or(time);
  const auto keeps_periods = [&](MachineTime stamp) { return is_whole_periods(stamp - last, period_); };
  const MachineTime slot = last + (time + kOnTime - last) / period_ * longest_period_;
  if (slot > last && time - slot < period_ / 2 && std::ranges::any_of(held_, keeps_periods)) {
    time = std::min(time, slot);
    on_time = true;
  }
  for (size_t frame = 1; frame < held_.size(); ++frame) {
    if (held_[frame] - period_ * static_cast<int64_t>(frame) < time - kOnTime) return false;
  }
  earliest_ = last_ = measured_from_ = time;
  measured_frames_ = 0;
  out.push_back({*last_, on_time ? "" : kStampedLate});
  if (!on_time && time > last + kShortestStill + period_) out.back() = assumed_after_still(time, last);
  held_.pop_front();
  return true;
}

}  // namespace framealign::media
