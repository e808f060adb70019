#include "playout/barrier/freeze_log.h"

#include <algorithm>
#include <ranges>

#include "time/clock/time_of_day.h"

namespace framealign {
namespace {
constexpr int kLeastSilentFrames = 8;  // sources skip fewer in ordinary use
constexpr FrameRate kNoRate{0, 1};
}  // namespace

void FreezeLog::take(const Group& group) {
  latest_ = {group.instant, group.era};
  for (const Gap& gap : group.gaps) {
    if (gap.is_assumed) {
      note_picture(*gap.camera, latest_, kNoRate);
    } else if (gap.reason != GapReason::superseded) {  // if its other source has no picture either, that is overdue
      note_missed(gap, group.kept_of(gap).size());
    }
  }
  for (const LateReference& frame : group.late_references)
    note_missed({frame.camera, frame.header.run, frame.header.seq, frame.header.seq, frame.reason}, 0);
  for (const Frame& frame : group.unaligned)
    note_picture(*frame.camera, {frame.header.instant, frame.header.era}, kNoRate);
  for (const Frame& frame : group.frames) note_picture(*frame.camera, latest_, frame.header.rate);
  for (const Camera* camera : group.dropped) {
    note_picture(*camera, latest_, kNoRate);
    track_of(*camera).is_dropped = true;
  }
  for (const Camera* camera : group.added) track_of(*camera).is_dropped = false;
  if (group.instant < next_look_) return;
  next_look_ = group.instant + kAgentTick;
  for (Track& track : tracks_) {
    if (is_overdue(track, group.instant)) freeze(track);
  }
}

FreezeLog::Track& FreezeLog::track_of(const Camera& camera) {
  if (camera.number >= tracks_.size()) tracks_.resize(camera.number + 1);
  Track& track = tracks_[camera.number];
  if (!track.next_due && !track.frozen) track.camera = camera.name;
  return track;
}

bool FreezeLog::is_overdue(const Track& track, ClusterTime now) {
  return track.next_due && now - track.next_due->instant > kLeastSilentFrames * track.period;
}

FreezeLog::Stretch& FreezeLog::freeze(Track& track) {
  if (!track.frozen) track.frozen = {{.number = ++count_, .camera = track.camera}, track.next_due.value_or(latest_)};
  return *track.frozen;
}

void FreezeLog::note_missed(const Gap& gap, uint64_t kept) {
  if (gap.last_seq == Gap::kToEndOfRun || gap.reason == GapReason::closed) return;
  const uint64_t missed = gap.last_seq - gap.first_seq + 1 - kept;
  Track& track = track_of(*gap.camera);
  const bool has_only_just_subscribed = gap.reason == GapReason::awaiting_keyframe && !track.next_due && !track.frozen;
  if (missed == 0 || has_only_just_subscribed || track.is_dropped) return;
  Freeze& frozen = freeze(track).freeze;
  if (frozen.frames == 0) frozen.reason = gap.reason;
  frozen.frames += missed;
}

// With no rate, nothing says when the next is due.
void FreezeLog::note_picture(const Camera& camera, Moment at, FrameRate rate) {
  Track& track = track_of(camera);
  if (track.frozen || is_overdue(track, at.instant)) {
    ended_.push_back(std::move(freeze(track)));
    ended_.back().to = at;
    track.frozen.reset();
    if (ended_.size() > Freeze::kMostReported) ended_.pop_front();
  }
  track.next_due.reset();
  if (!rate.valid()) return;
  track.period = rate.period();
  track.next_due = {at.instant + track.period, at.era};
}

std::vector<Freeze> FreezeLog::report(const View& view, MachineTime now) {
  for (Stretch& stretch : ended_) stretch.first_reported = stretch.first_reported.value_or(now);
  while (!ended_.empty() && ended_.front().first_reported < now - Freeze::kReportedFor) ended_.pop_front();
  std::vector<Freeze> freezes;
  const auto add = [&](const Stretch& stretch, Moment end) {
    const auto from = time_of_day(view, stretch.from.instant, stretch.from.era);
    const auto to = time_of_day(view, end.instant, end.era);
    if (!from || !to || freezes.size() == Freeze::kMostReported) return;
    Freeze& freeze = freezes.emplace_back(stretch.freeze);
    freeze.from = *from;
    freeze.to = std::max(*from, *to);
  };
  for (const Track& track : tracks_) {
    if (track.frozen) add(*track.frozen, latest_);
  }
  for (const Stretch& stretch : ended_ | std::views::reverse) add(stretch, stretch.to);
  return freezes;
}

}  // namespace framealign
