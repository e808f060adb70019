#include "apps/multiview/reel.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "apps/multiview/timing.h"
#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::multiview {
namespace {

constexpr Duration kGapExplains = 2s;  // a late camera's frames are named in bursts
constexpr Duration kWithinReach = 1s;

// A dying encoder's last frames can be `unsynced`, and a live one's are named as they fall due.
Duration explains_for(GapReason reason) { return reason == GapReason::unsynced ? kPageLag : kGapExplains; }

Record frame_record(const Frame& frame, uint32_t rough_ms, const View& view) {
  const EntryHeader& header = frame.header;
  const WallTime time = time_of_day(view, header.tick, header.era).value_or(WallTime{});
  return {header.instant,
          {{"key", header.key},
           {"index", header.index},
           {"rough", rough_ms},
           {"period", to_seconds(header.rate.period()) * 1e6},
           {"format", text_of(std::as_bytes(std::span(&header.format, 1)))},
           {"timecode", media::timecode_of(media::frame_number_at(time, header.rate), header.rate)}},
          frame.payload.view()};
}

// It has the time of day in hundredths, for a wall on which no tile has a timecode.
Record absence_record(ClusterTime from, std::string_view trouble, const View& view) {
  constexpr FrameRate kHundredths{100, 1};
  const std::optional<WallTime> time = time_of_day(view, from);
  if (!time) return trouble_record(from, trouble);
  return {
      from,
      {{"trouble", trouble}, {"clock", media::timecode_of(media::frame_number_at(*time, kHundredths), kHundredths)}}};
}

}  // namespace

Record trouble_record(ClusterTime from, std::string_view trouble) { return {from, {{"trouble", trouble}}}; }

Reel::Reel(std::string camera, std::optional<ClusterTime> replay_from)
    : camera_(std::move(camera)),
      replay_from_(replay_from),
      whole_from_(replay_from.value_or(ClusterTime{})),
      start_(whole_from_),
      last_shown_(start_) {}

void Reel::take(const Group& group, const View& view) {
  const auto is_ours = [this](const auto& part) { return part.camera->name == camera_; };
  for (const Gap& gap : group.gaps) {
    if (is_ours(gap) && !gap.is_assumed) note(gap, group.instant);
  }
  if (start_ == ClusterTime{}) start_ = last_shown_ = group.instant;
  // A new era may begin with a jump, which is no absence.
  const uint32_t former_era = std::exchange(era_, group.era);
  if (!replay_from_ && former_era != 0 && former_era != era_ && trouble_.empty()) last_shown_ = group.instant;

  // The frames that lead up to the start may have ended long before it.
  auto frames = group.to_decode | std::views::filter(is_ours);
  const auto is_from_before = [this](const Frame& frame) { return frame.header.instant < start_; };
  const auto rest = std::ranges::find_if_not(frames, is_from_before);
  if (rest != frames.begin() && end() == 0) last_shown_ = {};
  for (const Frame& frame : std::ranges::subrange(frames.begin(), rest)) {
    add(frame, view);
    last_shown_ = std::max(last_shown_, frame.header.instant);
    reordering_ = std::max<Duration>(reordering_, frame.header.decode_lead_us * 1us);
  }
  const bool leads_on = rest != frames.begin() && rest != frames.end() && rest->header.run == frames.front().header.run;
  for (const LateReference& late : group.late_references | std::views::filter(is_ours))
    last_shown_ = std::max(last_shown_, late.header.instant);
  // A page flushes its decoder at an absence, and would then have no use for a late reference.
  const bool may_come_late = std::ranges::count(group.late, camera_, &Camera::name) > 0;
  const Duration usual_wait =
      period_ * 5 / 2 + (last_shown_ < start_ ? reordering_ : 0ns) + (may_come_late ? kLateReach : 0ns);
  if (!leads_on && group.instant > last_shown_ + usual_wait) note_absence(group, view);
  for (const Frame& frame : std::ranges::subrange(rest, frames.end())) {
    add(frame, view);
    if (is_from_before(frame)) last_shown_ = std::max(last_shown_, frame.header.instant);
  }
  const auto is_beside_group = [&](const Gap& gap) { return gap.is_assumed && is_ours(gap); };
  if (std::ranges::any_of(group.frames, is_ours) || std::ranges::any_of(group.gaps, is_beside_group))
    last_shown_ = group.instant;
  through_ = group.instant;
  trim();
}

// What has expired is followed by a wait for a keyframe, which is the lesser news.
void Reel::note(const Gap& gap, ClusterTime instant) {
  if (gap.reason == GapReason::source_ended) return;
  const bool goes_on = last_gap_ && last_gap_->named == instant;
  if (goes_on && last_gap_->reason == GapReason::expired) return;
  const uint64_t frames = std::min<uint64_t>(gap.last_seq - gap.first_seq, UINT32_MAX) + 1;
  const Duration span = std::min<Duration>(period_, 1s) * static_cast<int64_t>(frames);
  last_gap_ = {gap.reason, instant, (goes_on ? last_gap_->began : instant) - span};
}

// One group of a replay can close a long absence, of which its gaps explain only the end.
void Reel::note_absence(const Group& group, const View& view) {
  const auto enter = [&](std::string_view trouble, ClusterTime not_before) {
    // A page flushes its decoder only for an absence after its last frame, and an encoder can die in mid-bundle.
    const bool is_past_all_frames = group.instant > latest_frame_ + period_;
    if (trouble == trouble_ && (trouble_from_ > latest_frame_ || !is_past_all_frames)) return;
    if (is_past_all_frames) not_before = std::max(not_before, latest_frame_ + period_);
    const ClusterTime from = trouble_.empty() ? last_shown_ + (end() > 0 ? period_ : 0ns) : through_;
    trouble_from_ = std::max(from, not_before);
    add({absence_record(trouble_from_, trouble, view), through_});
    trouble_ = trouble;
  };
  if (std::ranges::count(group.blind, camera_, &Camera::name) > 0) return enter("no_node", {});
  if (!last_gap_ || group.instant >= last_gap_->named + explains_for(last_gap_->reason)) return enter("no_signal", {});
  const bool explains_all = last_gap_->reason == GapReason::expired || !replay_from_ ||
                            last_gap_->began < std::max(through_, last_shown_) + kGapExplains;
  if (!explains_all) enter("no_signal", {});
  enter(name_of(last_gap_->reason), explains_all ? ClusterTime{} : last_gap_->began);
}

void Reel::add(const Frame& frame, const View& view) {
  rough_.note(frame.header);
  add({frame_record(frame, rough_.ms(), view), through_, frame.header.position(), frame.header.key});
  latest_frame_ = std::max(latest_frame_, frame.header.instant);
  period_ = frame.header.rate.period();
  trouble_ = {};
}

void Reel::add(Item item) {
  bytes_ += item.record.size();
  items_.push_back(std::move(item));
}

void Reel::trim() {
  // One group can take a replay far past its readers.
  const ClusterTime horizon = replay_from_ ? std::min(through_, wanted_until) - kReplayKept : through_ - kLiveKept;
  uint64_t first = start_for(horizon);
  if (last_shown_ < horizon) {  // no picture is needed any more, but the reason is
    while (first + 1 < end() && at(first + 1).record.time() <= horizon) ++first;
  }
  while (begin_ < first || bytes_ > kMaxReelBytes) {
    whole_from_ = std::max(whole_from_, begin_ < first ? at(first).record.time() : through_);
    bytes_ -= items_.front().record.size();
    items_.pop_front();
    ++begin_;
  }
}

uint64_t Reel::start_for(ClusterTime time) const {
  uint64_t start = begin_;
  for (uint64_t number = begin_; number < end() && at(number).complete_through <= time; ++number) {
    if (at(number).key && at(number).record.time() <= time) start = number;
  }
  return start;
}

bool Reel::reaches(ClusterTime time) const {
  return whole_from_ <= time && time <= std::max(through_, whole_from_) + kWithinReach;
}

}  // namespace framealign::multiview
