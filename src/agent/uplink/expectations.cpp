#include "agent/uplink/expectations.h"

#include <algorithm>

#include "agent/uplink/timing.h"
#include "base/core/identity.h"

namespace framealign {

void Expectations::follow(const FramesExpected& all) {
  std::erase_if(by_camera_, [&](const auto& each) {
    const auto told = all.find(each.first);
    return !each.second.lapses && (told == all.end() || told->second != each.second.told);
  });
  stills_.clear();
  for (const auto& [camera, frames] : all) {
    if (frames.is_still) {
      stills_.insert(camera);
    } else {
      by_camera_.try_emplace(camera, Expectation{frames});
    }
  }
}

void Expectations::leave_pipes_open(const std::vector<std::string>& cameras, MachineTime now) {
  const MachineTime closes = now + uplink::kSuccessorWithin;
  for (const std::string& camera : cameras) {
    if (!check_name(camera)) continue;  // too long to have sound
    const auto held = by_camera_.find(camera);
    const MachineTime from = held != by_camera_.end() ? held->second.told.from : now - uplink::kUnannouncedFrames;
    by_camera_[camera] = {{camera, from, closes}, closes};
  }
}

void Expectations::pass_on(MachineTime now) {
  for (auto& [camera, each] : by_camera_) {
    if (!each.lapses) each = {each.told, now + uplink::kSuccessorWithin};
  }
}

void Expectations::date(const std::function<ClusterTime(MachineTime)>& time_of) {
  for (auto& [camera, each] : by_camera_) {
    if (each.dated) continue;
    each.dated = {camera, time_of(each.told.from), time_of(each.told.to),
                  each.lapses ? time_of(*each.lapses) : ClusterTime{}};
  }
}

std::vector<ExpectedFrames> Expectations::list() const {
  std::vector<ExpectedFrames> all;
  for (const auto& [camera, each] : by_camera_) {
    if (each.dated) all.push_back(*each.dated);
  }
  return all;
}

ClusterTime Expectations::earliest_of(const std::string& camera) const {
  const auto found = by_camera_.find(camera);
  if (found == by_camera_.end()) return ClusterTime::max();
  return found->second.dated.value_or(ExpectedFrames{}).from;
}

}  // namespace framealign
