#include "apps/status/monitor.h"

namespace framealign {
namespace {
constexpr Duration kLookInterval = 900ms;
}

Overview Monitor::look() {
  host_.run_until(next_look_);
  if (host_.now() < next_look_) return tracker_.update(survey_.answers(), host_.now());  // the host was stopped
  next_look_ = host_.now() + kLookInterval;
  survey_.ask();
  host_.run_until([this] { return survey_.settled(); }, next_look_);
  return tracker_.update(survey_.answers(), host_.now());
}

Overview Monitor::look_for(Duration span) {
  const MachineTime end = host_.now() + span;
  Overview overview = look();
  while (host_.now() < end) overview = look();
  return overview;
}

}  // namespace framealign
