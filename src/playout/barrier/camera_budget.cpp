#include "playout/barrier/camera_budget.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kRateMemory = 8s;  // longer than a GOP

constexpr double kFits = 0.94;      // of what the links carry; the rest drains the queue and absorbs keyframes
constexpr double kTooTight = 0.97;  // above this, a queue never drains
// Past this, so much is queued by the time it shows that the kept cameras would be late before it had drained.
constexpr double kFarTooMuch = 1.2;
constexpr double kFitsWhileDraining = 0.8;
constexpr double kProbeShare = 1.25;
constexpr double kPlenty = 1.1;  // of what all cameras need: the shortage is over
static_assert(kFits < kTooTight && kFits * kPlenty > 1 && kProbeShare > 1.1 * kPlenty);

constexpr Duration kTimeToTakeEffect = 400ms;  // until the stores' figures show a change
constexpr Duration kSteadyRoom = 130ms;        // two reviews in a row, even if the second comes a little early
constexpr Duration kProbeTime = 620ms;
constexpr Duration kProbePause = 450ms;
constexpr Duration kLeastPatience = 15s;  // once cameras have returned too soon
constexpr Duration kMostPatience = 2min;
constexpr Duration kRelapseTime = 5s;
static_assert(kTimeToTakeEffect + kSteadyRoom < kProbeTime);
static_assert(2 * kProbeTime + kProbePause < 1700ms, "cameras return within 2 s of a shortage's end");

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

void CameraBudget::review(std::span<Camera> cameras, const Links& links, MachineTime now) {
  const bool starved = std::ranges::any_of(cameras, [](const Camera& each) { return each.starved && !each.shed; });
  // One low reading may be just a keyframe on its way, while a queue that is draining still looks long.
  const double carried = std::max(links.carried, std::exchange(carried_before_, links.carried));
  const bool too_tight = demand_of(cameras) > kTooTight * (short_ ? carried : links.carried);
  draining_ = starved;
  if (starved) {
    if (too_tight && now > shed_at_ + kTimeToTakeEffect && !(short_ && links.in_doubt)) {
      const bool far_behind = links.bloated && demand_of(cameras) > kFarTooMuch * links.carried;
      shed_down_to(cameras, (far_behind ? kFitsWhileDraining : kFits) * links.carried, now);
    }
    room_since_.reset();
  } else {
    admit(cameras, links, now);
  }
  short_ = std::ranges::any_of(cameras, &Camera::shed);
}

void CameraBudget::shed_down_to(std::span<Camera> cameras, double room, MachineTime now) {
  if (now < admitted_at_ + kRelapseTime) {
    patience_ = std::clamp(2 * patience_, kLeastPatience, kMostPatience);
  } else if (!short_) {
    patience_ = {};
  }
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

void CameraBudget::admit(std::span<Camera> cameras, const Links& links, MachineTime now) {
  const double room = kFits * links.carried;
  double wanted = 0;
  for (const Camera& camera : cameras) wanted += camera.rate;
  const bool plenty = !links.contended && kPlenty * wanted <= links.carried;
  const auto is_next = [&](const Camera& each) { return each.shed && each.rate <= room; };
  const auto next = std::ranges::find_if(cameras, is_next);
  if (next == cameras.end() || demand_of(cameras) + next->rate > room || (!plenty && now < shed_at_ + patience_)) {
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
  if (!short_ || draining_) return 0;
  const bool rising = now < admitted_at_ + kProbeTime;
  return rising || (now - shed_at_) % (kProbePause + kProbeTime) >= kProbePause ? kProbeShare : 0;
}

}  // namespace framealign
