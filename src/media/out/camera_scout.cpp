#include "media/out/camera_scout.h"

#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kLookInterval = 100ms;

}  // namespace

std::vector<std::string> CameraScout::look(ClusterTime since) {
  const MachineTime machine = feed_.host().now();
  if (machine < next_look_) return {};
  next_look_ = machine + kLookInterval;
  const std::optional<ClockReading> now = feed_.output().now();
  if (!now) return {};
  directory_.maintain(feed_.output().view(), since);
  if (const std::optional<MachineTime> complete_at = directory_.complete_at()) {
    seen_until_ = now->estimate - (machine - *complete_at) - kEncoderAllowance;
  }
  const std::optional<MachineTime> silent_since = directory_.silent_since();
  silent_from_ =
      silent_since ? std::optional(now->estimate - (machine - *silent_since) - kEncoderAllowance) : std::nullopt;
  const std::optional<MachineTime> lost_at = directory_.last_lost_machine_at();
  lost_machine_at_ =
      lost_at ? std::optional(rewound(feed_.output().view(), now->estimate, machine - *lost_at)) : std::nullopt;
  std::vector<std::string> cameras;
  for (const std::string& name : directory_.names()) {
    if (seen_.insert(name).second) cameras.push_back(name);
  }
  return cameras;
}

}  // namespace framealign::media
