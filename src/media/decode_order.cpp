#include "media/decode_order.h"

#include <algorithm>

namespace framealign::media {

void DecodeOrder::add_early(const Frame& frame, uint64_t group) {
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
  if (header.position() != progress_.next) progress_.intact = false;
  if (header.key && !progress_.intact) progress_ = {.intact = true, .least_seq = header.seq};
  progress_.next = {header.run, header.index + 1};
  if (progress_.intact && header.seq >= progress_.least_seq) {
    out.decodable.push_back(std::move(frame));
  } else {
    out.undecodable.push_back(header);
  }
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
