#include "switcher/lockstep/lockstep.h"

#include <algorithm>

#include "media/common/codec.h"

namespace framealign::switcher {
namespace {

constexpr Duration kLongestFreeze = 1500ms;  // a lost frame costs up to a GOP, which is a second as a rule

bool has_pictures(const Group& group) {
  const auto is_picture = [&](const Frame& frame) {
    return frame.header.instant == group.instant && !media::is_sound(frame.header.format);
  };
  return std::ranges::any_of(group.frames, is_picture) || std::ranges::any_of(group.to_decode, is_picture);
}

}  // namespace

Lane& Lockstep::add(const std::string& camera) { return cameras_[camera].lane; }

void Lockstep::finish_job(Lane& lane, Result<Picture> picture, SwitcherTime now) {
  if (const std::optional<Duration> needed = lane.finish_job(std::move(picture), now)) allowance_.note(*needed);
}

Lockstep::Watched* Lockstep::find(const Camera* camera) {
  const auto found = cameras_.find(camera->name);
  return found == cameras_.end() ? nullptr : &found->second;
}

void Lockstep::accept(const Group& group, SwitcherTime due, SwitcherTime now) {
  picker_.add({group.instant, due, has_pictures(group)});
  for (const Frame& frame : group.to_decode) {
    Watched* camera = find(frame.camera);
    if (camera == nullptr) continue;
    camera->rough.note(frame.header);
    camera->lane.accept({{frame.header, frame.payload}, due + (frame.header.instant - group.instant), now});
  }
  for (const LateReference& frame : group.late_references) {
    Watched* camera = find(frame.camera);
    if (camera == nullptr) continue;
    camera->lane.never_show(frame.header.instant);
    camera->absence.note_gap(frame.reason, now);
  }
  for (const Gap& gap : group.gaps) {
    if (Watched* camera = find(gap.camera); camera != nullptr && !gap.is_assumed)
      camera->absence.note_gap(gap.reason, now);
  }
  for (const Camera* late : group.late) {
    if (Watched* camera = find(late)) camera->absence.note_late(now);
  }
  for (const Camera* blind : group.blind) {
    if (Watched* camera = find(blind)) camera->absence.note_blind(now);
  }
  for (auto& [name, camera] : cameras_) camera.lane.discard_before(picker_.oldest());
}

void Lockstep::restart() {
  picker_ = {};
  surroundings_ = {};
  for (auto& [name, camera] : cameras_) {
    camera.lane.restart();
    camera.rough = {};
    camera.absence = {};
    if (camera.sight.presence == Presence::live) camera.missed_from.reset();
  }
}

void Lockstep::tick(SwitcherTime time, Duration period) {
  allowance_.advance(time);
  ClusterTime held_from = ClusterTime::max();
  for (auto& [name, camera] : cameras_) held_from = std::min(held_from, camera.lane.holds_from(time));
  const ClusterTime instant = picker_.pick(time - allowance_.value(), held_from);
  // Sources of several rates tick in turn, and sound must keep one time for all.
  if (period <= shortest_tick_ || time > shortest_tick_at_ + kLongestFreeze) {
    shortest_tick_ = period;
    shortest_tick_at_ = time;
  }
  longest_wait_for_a_tick_ = shortest_tick_;
  for (auto& [name, camera] : cameras_) {
    look_at(name, camera, instant, time);
    // A picture that waits for longer than its own period is never shown.
    if (camera.sight.presence == Presence::live)
      longest_wait_for_a_tick_ = std::min(longest_wait_for_a_tick_, camera.lane.period().value_or(period));
  }
}

void Lockstep::look_at(const std::string& name, Watched& camera, ClusterTime instant, SwitcherTime time) const {
  if (!camera.missed_from) camera.missed_from = time + kTimeToStart;
  Sight& sight = camera.sight;
  if (camera.lane.show(instant)) {
    const Duration period = camera.lane.period().value_or(0ns);
    camera.missed_from = time + period + kLongestFreeze;
    camera.absence = {};
    sight = {Presence::live, camera.lane.picture(), {}, camera.rough.ms(), period};
  } else if (camera.lane.is_sound()) {
    const std::string problem = camera.lane.decoding_problem(time);
    sight = {Presence::sound, nullptr, problem.empty() ? "it is a track of sound" : problem};
  } else {
    if (time >= *camera.missed_from) sight.presence = Presence::absent;
    if (sight.presence != Presence::live) sight.reason = reason_for(name, camera, time);
  }
}

std::string Lockstep::reason_for(const std::string& name, const Watched& camera, SwitcherTime time) const {
  if (const auto refusal = surroundings_.refusals.find(name); refusal != surroundings_.refusals.end())
    return refusal->second;
  // An output that has only just opened has not heard the cluster, which is no fault yet.
  if (camera.sight.presence == Presence::starting) return "it is starting";
  if (!surroundings_.problem.empty()) return surroundings_.problem;
  if (std::string problem = camera.lane.decoding_problem(time); !problem.empty()) return problem;
  const bool is_unknown = surroundings_.cameras && !surroundings_.cameras->contains(name);
  if (is_unknown && !camera.lane.period()) return "the cluster has no camera of this name";
  const std::string_view told = camera.absence.reason(time);
  return std::string(told.empty() ? "it is sending no frames" : told);
}

// Pictures wait for a tick, by more or less as the clocks drift. Sound runs smoothly through the middle of that.
SwitcherTime Lockstep::time_of_sound(const Job& job) const {
  const EntryHeader& header = job.entry.header;
  return job.due + (header.capture - header.instant) + allowance_.value() +
         (longest_wait_for_a_tick_ + GroupPicker::kSidestep) / 2;
}

}  // namespace framealign::switcher
