#include "media/out/camera_scout.h"

#include "media/common/codec.h"

namespace framealign::media {
namespace {

constexpr Duration kLookInterval = 100ms;

std::string camera_of(const std::string& name) {
  std::string camera = name.substr(0, name.rfind('.'));
  for (size_t track = 1; track < kMaxTracks && !camera.empty(); ++track) {
    if (track_name(camera, track) == name) return camera;
  }
  return name;
}

}  // namespace

std::vector<std::string> CameraScout::look() {
  const MachineTime machine = feed_.host().now();
  if (machine < next_look_) return {};
  next_look_ = machine + kLookInterval;
  const std::optional<ClockReading> now = feed_.output().now();
  if (!now) return {};
  // A rewind leaves out the time that new eras have skipped, so it may reach any distance back.
  if (since_ == ClusterTime{} && rewind_ == 0ns) since_ = now->estimate - kEncoderAllowance;
  directory_.maintain(feed_.output().view(), since_);
  if (const std::optional<MachineTime> complete_at = directory_.complete_at()) {
    seen_until_ = now->estimate - (machine - *complete_at) - kEncoderAllowance;
  }
  std::vector<std::string> cameras;
  for (const std::string& name : directory_.names()) {
    if (seen_.insert(name).second) cameras.push_back(camera_of(name));
  }
  return cameras;
}

void CameraScout::wait() {
  feed_.host().run_until(next_look_);
  feed_.log_problem();
}

}  // namespace framealign::media
