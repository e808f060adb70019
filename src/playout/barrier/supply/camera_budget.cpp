#include "playout/barrier/supply/camera_budget.h"

#include <algorithm>
#include <utility>

#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr Duration kRateMemory = 8s;  // longer than a GOP

// Shares of what the links carry. The rest absorbs keyframes and drains the backlog.
constexpr double kReturnsWithin = 0.93;
constexpr double kFits = 0.95;
constexpr double kTooTight = 0.97;
static_assert(kReturnsWithin < kFits && kFits < kTooTight, "or a camera at the edge would come and go");
constexpr Duration kTimeToDrain = 3s;  // for the part of a backlog that is past a long wait
constexpr double kMostForDraining = 0.2;

constexpr Duration kTrialTime = 290ms;
// A frame counts only once all of it has come, so on a very slow link a trial goes on for longer.
constexpr size_t kBytesToJudge = 250'000;
constexpr int kRoundTripsToFollow = 2;
constexpr Duration kTimeToFollow = 40ms;  // a new pace
constexpr int kLastingTrials = 3;         // after which even a short wait is a shortage
constexpr Duration kRest = 440ms;
static_assert(kRest + 3 * (kTrialTime + kTimeToFollow) < 2s, "cameras return within 2 s of a shortage's end");

constexpr double kPaceReached = 0.88;  // TCP stays a little under any limit
constexpr double kNoise = 0.07;        // of a trial
constexpr double kFirstStep = 0.25;    // a failed trial overfills the links only by this much
constexpr double kStepGrowth = 3;
constexpr double kCalmStepGrowth = 7;  // with no sign of a queue
constexpr double kLeap = 1.8;          // in the trains' rate
constexpr double kHopeless = 1.4;      // of what links carry: too much to wait and see whether they speed up
constexpr double kPlenty = 1.3;        // of what all cameras need: the shortage is over
constexpr double kMostPace = 1.7;      // of the same
static_assert(kPlenty * (1 + kFirstStep) < kMostPace);

constexpr Duration kTimeToSettle = 1500ms;  // in which the links are still being measured
constexpr Duration kLeastPatience = 15s;
constexpr Duration kMostPatience = 2min;

using Cameras = std::span<const CameraBudget::Camera>;

// `share`: of what the cameras need, what the links carry.
bool has_time_for_more_trials(const CameraBudget::Links& links, double share) {
  const Duration growth = from_seconds(to_seconds(2 * kTrialTime) * std::max(1 - share, 0.0));
  return links.behind + growth + kPromisedMargin < links.to_spare;
}

void keep_what_fits(std::span<CameraBudget::Camera> cameras, double room) {
  double left = room;
  for (CameraBudget::Camera& camera : cameras) {
    if (camera.shed) continue;
    // One that could not play even alone does not take the lesser ones with it.
    if (camera.rate <= room) left -= camera.rate;
    camera.shed = camera.rate > room || left < 0;
  }
}

// To give up the last camera would help no other.
void keep_something(std::span<CameraBudget::Camera> cameras, double room) {
  for (CameraBudget::Camera& camera : cameras) camera.shed = false;
  keep_what_fits(cameras, room);
  const auto first = std::ranges::find_if(cameras, [](const auto& camera) { return camera.rate > 0; });
  if (CameraBudget::kept_rate(cameras) == 0 && first != cameras.end()) first->shed = false;
}

}  // namespace

void CameraRate::note_frame(size_t bytes, FrameRate rate) {
  const double period = to_seconds(rate.period());
  const double kept = std::max(1 - period / to_seconds(kRateMemory), 0.0);
  bytes_ = bytes_ * kept + static_cast<double>(bytes);
  seconds_ = seconds_ * kept + period;
}

double CameraBudget::kept_rate(Cameras cameras) {
  double rate = 0;
  for (const CameraBudget::Camera& camera : cameras) rate += camera.shed ? 0 : camera.rate;
  return rate;
}

double CameraBudget::whole_rate(Cameras cameras) {
  double rate = 0;
  for (const Camera& camera : cameras) rate += camera.rate;
  return rate;
}

void CameraBudget::review(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now) {
  // Cut off from every store, it may come back to any path.
  if (links.up == 0 && links_up_ > 0) *this = {};
  // A node has joined or returned, so what did not fit may now.
  if (links.up > std::exchange(links_up_, links.up)) forget_relapses();
  if (is_short()) {
    ride_out_shortage(cameras, links, long_wait, now);
  } else {
    watch_for_shortage(cameras, links, long_wait, now);
  }
}

bool CameraBudget::follow_trial(const Links& links, MachineTime now) {
  if (!trial_) return false;
  if (links.interrupted) *trial_ = {now + kTimeToFollow};
  if (!trial_->counting) {
    if (now >= trial_->since) *trial_ = {now, true};
    return false;
  }
  trial_->arrived += links.arrived;
  if (now - trial_->since < kTrialTime + kRoundTripsToFollow * links.round_trip) return false;
  const double rate = static_cast<double>(trial_->arrived) / to_seconds(now - trial_->since);
  // One that keeps its pace has found room, so the return from a shortage is as quick on any link.
  const bool is_unsure = rate < kPaceReached * pace_ && trial_->arrived < kBytesToJudge;
  if (is_unsure && now - trial_->since < 2 * kTrialTime) return false;
  // Anything past the pace was sent earlier, and had waited behind a lost packet.
  carried_ = {is_short() ? std::min(rate, pace_) : rate, carried_[0]};
  trial_.reset();
  return true;
}

void CameraBudget::watch_for_shortage(std::span<Camera> cameras, const Links& links, Duration long_wait,
                                      MachineTime now) {
  for (Camera& camera : cameras) camera.shed = false;  // one that was dropped in a shortage may have been added again
  if (links.behind < kFull || links.interrupted) {
    *this = {};
    return;
  }
  was_contended_ |= links.contended;
  if (follow_trial(links, now)) {
    ++trials_in_a_row_;
    gaining_ = links.behind < behind_at_trial_ * 3 / 4;
  }
  if (!trial_) {
    trial_ = Trial{now, true};
    behind_at_trial_ = links.behind;
  }
  // Links that have room to catch up still need a pace, if they crowd each other out meanwhile.
  const bool fits = kept_rate(cameras) <= kTooTight * most_carried();
  if (trials_in_a_row_ == 0 || (fits && !links.crowded)) return;
  // The sound links were not kept full, and each camera has a copy behind one of them.
  if (links.one_bad_path) return;
  // A wire that others share will have more room once they have drained their backlogs.
  const bool lasting = trials_in_a_row_ >= kLastingTrials && kept_rate(cameras) > most_carried();
  const Duration too_long = lasting ? long_wait / 3 : long_wait;
  // Frames come in bursts as lost packets are repaired, so one trial proves less than the trains do.
  const bool trains_show_room = links.lossy && links.train_rate > kPlenty * kept_rate(cameras);
  if (trains_show_room && trials_in_a_row_ == 1) return;
  const bool may_yet_fit =
      (speeding_up() && !(links.crowded && kept_rate(cameras) > kHopeless * most_carried())) || trains_show_room;
  if (links.behind <= (fits || gaining_ || may_yet_fit || was_contended_ ? 2 * long_wait : too_long)) return;
  // Its share of such a wire varies, and a camera that it sheds there does not soon find the room to return.
  if (was_contended_ && has_time_for_more_trials(links, most_carried() / std::max(kept_rate(cameras), 1.0))) return;
  // Cameras are still leaving that node, and what has arrived says nothing of the room at the others.
  const bool only_one_node = links.contended && links.has_idle && links.behind <= 3 * long_wait;
  if (!only_one_node) shed(cameras, links, long_wait, now);
  pads_ = !links.crowded;
  settled_at_ = now + kTimeToSettle;
  // Links that were overfilled lose packets, and seem smaller than they are.
  base_ = most_carried();
  const double for_all = whole_rate(cameras) / kReturnsWithin / kPaceReached / std::max(base_, 1.0) - 1;
  step_ = links.crowded && !links.lossy ? kFirstStep : std::clamp(for_all, kFirstStep, 1.0);
  begin_trial(cameras, links, now);
}

void CameraBudget::ride_out_shortage(std::span<Camera> cameras, const Links& links, Duration long_wait,
                                     MachineTime now) {
  const bool draining = links.behind > long_wait;
  if (follow_trial(links, now)) conclude_trial(cameras, links, long_wait, now);
  if (!is_short()) return;
  pads_ = (!draining || trials_in_a_row_ > 0) && (!links.crowded || links.contended);
  // Bursts pass a shaper quickly all the time, so only a change in them is news.
  const double before = std::max(std::exchange(train_rate_, links.train_rate), base_);
  const bool is_calm = links.behind < kFull && !links.contended;
  if (links.train_rate > kLeap * before && pace_ < kPlenty * whole_rate(cameras)) has_leapt_ = true;
  if (is_calm && std::exchange(has_leapt_, false) && links.train_rate > kLeap * base_) {
    step_ = links.train_rate / std::max(base_, 1.0) - 1;
    return begin_trial(cameras, links, now);
  }
  if (trial_) return;
  if (now >= next_trial_ || draining) return begin_trial(cameras, links, now);
  pace_ = std::max({base_, kept_rate(cameras) / kFits, 1.0}) / kPaceReached;
}

void CameraBudget::conclude_trial(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now) {
  const bool draining = links.behind > long_wait;
  // Behind one node's full wire a backlog leaves the other links idle, so the trial is run again with padding.
  const bool unproven = draining && links.contended && trials_in_a_row_ == 0 && links.behind <= 2 * long_wait;
  trials_in_a_row_ = unproven ? 1 : 0;
  const double growth = carried_[0] / base_ - 1;
  const bool grew = growth > kNoise;
  const bool in_bursts = draining && links.lossy;  // as lost packets are repaired, so one trial proves little
  if (!draining || unproven || !shed(cameras, links, long_wait, now)) {
    const bool kept_pace = grew && !in_bursts && carried_[0] > kPaceReached * pace_;
    const double sure = kept_pace ? carried_[0] : std::ranges::min(carried_);
    admit(cameras, (kReturnsWithin - share_for_draining(links, long_wait)) * sure, links.contended, now);
  }
  const bool plenty = std::ranges::none_of(cameras, &Camera::shed) && carried_[0] >= kPlenty * whole_rate(cameras);
  if (plenty && !(draining && links.crowded)) {
    *this = {};
  } else if (grew) {
    base_ = carried_[0];
    const bool calm = !links.crowded && !links.contended && links.behind < kFull;
    step_ = kFirstStep + (in_bursts ? 0 : growth * (calm ? kCalmStepGrowth : kStepGrowth));
    next_trial_ = now;
  } else {
    base_ = (carried_[0] + carried_[1]) / 2;
    step_ = draining ? 1 / kPaceReached - 1 : kFirstStep;
    next_trial_ = now + kRest;
  }
}

bool CameraBudget::speeding_up() const { return carried_[0] > (1 + kNoise) * carried_[1]; }

double CameraBudget::share_for_draining(const Links& links, Duration long_wait) const {
  const double seconds = static_cast<double>(links.backlog) / std::max(most_carried(), 1.0) - to_seconds(long_wait);
  return std::clamp(seconds / to_seconds(kTimeToDrain), 0.0, kMostForDraining);
}

void CameraBudget::begin_trial(Cameras cameras, const Links& links, MachineTime now) {
  const double most = std::max({kMostPace * whole_rate(cameras), (1 + kFirstStep) * carried_[0], 1.0});
  base_ = std::min(std::max({base_, kept_rate(cameras) / kFits, 1.0}), most / (1 + kFirstStep));
  pace_ = std::min(base_ * (1 + step_), most);
  trial_ = Trial{now + kTimeToFollow + kRoundTripsToFollow * links.round_trip};
}

bool CameraBudget::shed(std::span<Camera> cameras, const Links& links, Duration long_wait, MachineTime now) {
  // A camera that fits makes way for a backlog only if frames would be late, or if others may take the room.
  const double draining = share_for_draining(links, links.contended ? long_wait : std::max(long_wait, links.to_spare));
  if (kept_rate(cameras) <= (kTooTight - draining) * most_carried()) return false;
  if (speeding_up() && links.behind <= 3 * long_wait && kept_rate(cameras) < kHopeless * most_carried()) return false;
  if (std::exchange(admitted_, false) && now > settled_at_) {
    too_much_ = kept_rate(cameras);
    patience_ = std::clamp(2 * patience_, kLeastPatience, kMostPatience);
    patient_until_ = now + patience_;
  }
  const double room = (kFits - draining) * most_carried();
  keep_what_fits(cameras, room);
  if (kept_rate(cameras) == 0) keep_something(cameras, room);
  return true;
}

void CameraBudget::admit(std::span<Camera> cameras, double room, bool contended, MachineTime now) {
  const bool plainly_more = room > (1 + (contended ? kFirstStep : kNoise)) * too_much_;
  if (now < patient_until_ && !plainly_more) room = std::min(room, kReturnsWithin * too_much_);
  // Lesser cameras may have been kept in the place of one that then seemed too heavy to play even alone.
  double left = room;
  bool any_returns = false;
  for (Camera& camera : cameras) {
    if (camera.shed && camera.rate > room) continue;
    left -= camera.rate;
    any_returns |= camera.shed && camera.rate > 0 && left >= 0;
    if (camera.shed || any_returns) camera.shed = left < 0;
  }
  admitted_ |= any_returns;
}

void CameraBudget::share_again(std::span<Camera> cameras) {
  if (std::ranges::none_of(cameras, &Camera::shed)) return;
  const double room = kept_rate(cameras) * kTooTight / kFits;
  for (Camera& camera : cameras) camera.shed = camera.shed && camera.rate == 0;
  keep_what_fits(cameras, room);
}

}  // namespace framealign
