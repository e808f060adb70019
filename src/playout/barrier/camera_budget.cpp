#include "playout/barrier/camera_budget.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kRateMemory = 8s;  // longer than a GOP

constexpr double kFits = 0.94;      // of what the links carry; the rest drains the queue and absorbs keyframes
constexpr double kTooTight = 0.97;  // above this, a queue never drains
constexpr double kProbeShare = 1.25;
static_assert(kFits < kTooTight && kProbeShare * kFits > 1.1);

constexpr Duration kTimeToTakeEffect = 400ms;  // until the stores' figures show a change
constexpr Duration kSteadyRoom = 150ms;
constexpr Duration kProbeTime = 580ms;
constexpr Duration kLeastProbePause = 450ms;
constexpr Duration kLongestProbePause = 8s;
constexpr Duration kRelapseTime = 5s;
static_assert(kTimeToTakeEffect + kSteadyRoom < kProbeTime);
static_assert(2 * kProbeTime + kLeastProbePause < 1700ms, "cameras return within 2 s of a shortage's end");

double demand_of(std::span<const CameraBudget::Camera> cameras) {
  double demand = 0;
  for (const CameraBudget::Camera& camera : cameras) demand += camera.shed ? 0 : camera.rate;
  return demand;
}

void keep_what_fits(std::span<CameraBudget::Camera> cameras, double room) {
  double left = room;
  for (CameraBudget::Camera& camera : cameras) {
    if (camera.shed || camera.rate == 0) continue;
    // One that could not play even alone does not take the lesser ones with it.
    if (camera.rate <= room) left -= camera.rate;
    camera.shed = camera.rate > room || left < 0;
  }
}

}  // namespace

void CameraRate::note_frame(size_t bytes, FrameRate rate) {
  const double period = to_seconds(rate.period());
  const double kept = std::max(1 - period / to_seconds(kRateMemory), 0.0);
  bytes_ = bytes_ * kept + static_cast<double>(bytes);
  seconds_ = seconds_ * kept + period;
}

void CameraBudget::review(std::span<Camera> cameras, double carried, MachineTime now) {
  const bool starved = std::ranges::any_of(cameras, [](const Camera& each) { return each.starved && !each.shed; });
  if (starved && demand_of(cameras) > kTooTight * carried) {
    if (now > shed_at_ + kTimeToTakeEffect) shed_down_to(cameras, kFits * carried, now);
    room_since_.reset();
  } else {
    admit_up_to(cameras, kFits * carried, now);
  }
  short_ = std::ranges::any_of(cameras, &Camera::shed);
}

void CameraBudget::shed_down_to(std::span<Camera> cameras, double room, MachineTime now) {
  const bool relapse = now < admitted_at_ + kRelapseTime;
  probe_pause_ = relapse ? std::clamp(2 * probe_pause_, kLeastProbePause, kLongestProbePause) : kLeastProbePause;
  shed_at_ = now;
  admitted_at_ = MachineTime::min();
  keep_what_fits(cameras, room);
}

void CameraBudget::share_again(std::span<Camera> cameras) {
  if (std::ranges::none_of(cameras, &Camera::shed)) return;
  const double room = demand_of(cameras) * kTooTight / kFits;
  for (Camera& camera : cameras) camera.shed = camera.shed && camera.rate == 0;
  keep_what_fits(cameras, room);
}

void CameraBudget::admit_up_to(std::span<Camera> cameras, double room, MachineTime now) {
  const auto is_next = [&](const Camera& each) { return each.shed && each.rate <= room; };
  const auto next = std::ranges::find_if(cameras, is_next);
  if (next == cameras.end() || demand_of(cameras) + next->rate > room) {
    room_since_.reset();
    return;
  }
  least_room_ = room_since_ ? std::min(least_room_, room) : room;
  if (now - room_since_.emplace(room_since_.value_or(now)) < kSteadyRoom) return;
  room_since_.reset();
  admitted_at_ = now;
  double left = least_room_ - demand_of(cameras);
  for (Camera& camera : cameras) {
    if (!is_next(camera)) continue;
    left -= camera.rate;
    camera.shed = left < 0;
  }
}

double CameraBudget::probe_share(MachineTime now) const {
  if (!short_) return 0;
  const bool rising = now < admitted_at_ + kProbeTime;
  return rising || (now - shed_at_) % (probe_pause_ + kProbeTime) >= probe_pause_ ? kProbeShare : 0;
}

}  // namespace framealign
