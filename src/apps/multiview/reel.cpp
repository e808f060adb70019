#include "apps/multiview/reel.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "apps/multiview/timing.h"
#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::multiview {
namespace {

constexpr Duration kGapExplains = 2s;  // a late camera's frames are named in bursts
constexpr Duration kWithinReach = 1s;

Record frame_record(const Frame& frame, const View& view) {
  const EntryHeader& header = frame.header;
  const WallTime time = time_of_day(view, header.tick, header.era).value_or(WallTime{});
  return {header.instant,
          {{"key", header.key},
           {"index", header.index},
           {"period", to_seconds(header.rate.period()) * 1e6},
           {"format", text_of(std::as_bytes(std::span(&header.format, 1)))},
           {"timecode", media::timecode_of(media::frame_number_at(time, header.rate), header.rate)}},
          frame.payload.view()};
}

}  // namespace

Record trouble_record(ClusterTime from, std::string_view trouble) { return {from, {{"trouble", trouble}}}; }

Reel::Reel(std::string camera, std::optional<ClusterTime> replay_from)
    : camera_(std::move(camera)),
      replay_from_(replay_from),
      whole_from_(replay_from.value_or(ClusterTime{})),
      last_shown_(whole_from_) {}

void Reel::take(const Group& group, const View& view) {
  const auto is_ours = [this](const auto& part) { return part.camera->name == camera_; };
  for (const Gap& gap : group.gaps) {
    if (is_ours(gap) && gap.reason != GapReason::source_ended) last_gap_ = {gap.reason, group.instant};
  }
  if (last_shown_ == ClusterTime{}) last_shown_ = group.instant;
  if (group.instant > last_shown_ + period_ * 5 / 2) note_absence(group);
  for (const Frame& frame : group.to_decode) {
    if (!is_ours(frame)) continue;
    add({frame_record(frame, view), through_, frame.header.position(), frame.header.key});
    period_ = frame.header.rate.period();
    trouble_ = {};
  }
  if (std::ranges::any_of(group.frames, is_ours)) last_shown_ = group.instant;
  through_ = group.instant;
  trim();
}

void Reel::note_absence(const Group& group) {
  std::string_view trouble = "no_signal";
  if (last_gap_ && group.instant < last_gap_->second + kGapExplains) trouble = name_of(last_gap_->first);
  if (std::ranges::count(group.blind, camera_, &Camera::name) > 0) trouble = "no_node";
  if (trouble == trouble_) return;
  add({trouble_record(trouble_.empty() ? last_shown_ + (end() > 0 ? period_ : 0ns) : through_, trouble), through_});
  trouble_ = trouble;
}

void Reel::add(Item item) {
  bytes_ += item.record.size();
  items_.push_back(std::move(item));
}

void Reel::trim() {
  const ClusterTime horizon = through_ - (replay_from_ ? kReplayKept : kLiveKept);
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
