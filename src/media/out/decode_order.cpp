#include "media/out/decode_order.h"

#include <algorithm>
#include <utility>

namespace framealign::media {

void DecodeOrder::add_early(const Frame& frame, uint64_t group) {
  // The first keyframe is the last one that history leads up to without a hole. A run that has stopped leads only to
  // one that starts with no keyframe.
  if (progress_.next == Position{} && !held_.empty()) {
    const Position last = held_.rbegin()->first;
    if ((last.run < frame.header.run && frame.header.bundle_first() != 0) ||
        (frame.header.key && Position{last.run, last.index + 1} < frame.header.position()))
      held_.clear();
  }
  if (frame.header.position() >= progress_.next) held_.try_emplace(frame.header.position(), Held{frame, group});
}

void DecodeOrder::add_in_capture_order(const Frame& frame, uint64_t group, Released& out) {
  add_early(frame, group);
  // Whatever has not come from before this frame's bundle never will.
  const Position settled{frame.header.run, frame.header.bundle_first()};
  while (!held_.empty() && (held_.begin()->first == progress_.next || held_.begin()->first <= settled)) {
    release(std::move(held_.extract(held_.begin()).mapped().frame), out);
  }
}

void DecodeOrder::release(Frame frame, Released& out) {
  const EntryHeader& header = frame.header;
  const bool same_run = header.run == progress_.next.run;
  // After a long still, `ingest` goes on in a new run with no keyframe.
  if (header.index == 0 && !header.key && missing_until_ <= progress_.next) {
    progress_.leading_end = 0;
  } else if (header.position() != progress_.next) {
    progress_.leading_intact = false;
    if (!same_run || header.index > progress_.leading_end) progress_.intact = false;
  }
  if (header.key) {
    const bool shown_last = header.seq + 1 == header.bundle_end();
    progress_.leading_intact = std::exchange(progress_.intact, true);
    progress_.leading_end = shown_last ? header.bundle_end() : header.index + 1;
  }
  progress_.next = {header.run, header.index + 1};
  const bool leading = !header.key && header.index < progress_.leading_end;
  if (progress_.intact && (!leading || progress_.leading_intact)) {
    out.decodable.push_back(std::move(frame));
  } else {
    out.undecodable.push_back(header);
  }
}

void DecodeOrder::note_missing(Position last) {
  missing_until_ = std::max(missing_until_, Position{last.run, std::max(last.index, last.index + 1)});
}

bool DecodeOrder::holds_only_a_lead_in_before(ClusterTime time) const {
  return progress_.next == Position{} && !held_.empty() && held_.rbegin()->second.frame.header.instant < time;
}

std::optional<uint64_t> DecodeOrder::oldest_group() const {
  std::optional<uint64_t> oldest;
  for (const auto& [position, held] : held_) oldest = std::min(oldest.value_or(held.group), held.group);
  return oldest;
}

bool DecodeOrder::holds_bundle_begun_by(ClusterTime time) const {
  return !held_.empty() && held_.begin()->second.frame.header.bundle_time <= time;
}

}  // namespace framealign::media
