#include "apps/status/monitor.h"

namespace framealign {
namespace {
constexpr Duration kLookInterval = 900ms;
}

Overview Monitor::look() {
  host_.run_until(next_look_);
  if (host_.now() < next_look_) return tracker_.update(survey_.answers(), host_.now());  // the host was stopped
  next_look_ = host_.now() + kLookInterval;
  if (tracker_.take_wish_for_logbooks(host_.now())) survey_.want_logbooks();
  survey_.ask();
  host_.run_until([this] { return survey_.settled(); }, next_look_);
  return tracker_.update(survey_.answers(), host_.now());
}

Overview Monitor::look_afresh() {
  survey_.want_logbooks();
  return look();
}

void Monitor::hand_over_logbook(const Address& node, const std::string& page) {
  survey_.tell(node, KeepLogbook{page, tracker_.logbook(host_.now()).encode()});
}

void Monitor::put_on_air(const PutOnAir& request) {
  for (const NodeAnswer& answer : survey_.answers()) {
    if (answer.report && version_has(answer.report->build.newest_version, Feature::standbys))
      survey_.tell(answer.address, request);
  }
}

void Monitor::dismiss(const std::vector<std::string>& names) {
  for (const NodeAnswer& answer : survey_.answers()) {
    if (answer.report) survey_.tell(answer.address, Dismiss{names});
  }
}

Overview Monitor::look_for(Duration span) {
  const MachineTime end = host_.now() + span;
  look();  // a silent node can make it take all of that time, and rates need two
  Overview overview = look();
  while (host_.now() < end) overview = look();
  return overview;
}

}  // namespace framealign
