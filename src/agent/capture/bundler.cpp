#include "agent/capture/bundler.h"

#include <algorithm>
#include <span>

#include "base/core/limits.h"

namespace framealign {

void Bundler::add(RawFrame frame, std::deque<RawFrame>& out) {
  const TimelineTime dts = frame.dts;
  pending_.push_back(std::move(frame));
  while (!pending_.empty()) {
    const size_t size = shortest_bundle();
    if (pending_.size() < kMaxBundleFrames && !settled(size, dts)) return;
    release(size, out);
  }
}

void Bundler::flush(std::deque<RawFrame>& out) {
  while (!pending_.empty()) release(shortest_bundle(), out);
}

// The shortest head of the pending frames that is shown wholly before the rest.
size_t Bundler::shortest_bundle() const {
  size_t size = 1;
  TimelineTime bundle_last = pending_[0].pts;
  TimelineTime seen_last = bundle_last;
  for (size_t i = 1; i < pending_.size(); ++i) {
    seen_last = std::max(seen_last, pending_[i].pts);
    if (pending_[i].pts < bundle_last) {
      size = i + 1;
      bundle_last = seen_last;
    }
  }
  return size;
}

// No later frame can be shown just before one whose PTS the DTS has reached, or one that follows another by a period.
bool Bundler::settled(size_t size, TimelineTime dts) const {
  if (!released_until_ && first_ == First::alone) return true;
  const std::span bundle(pending_.data(), size);
  const Duration no_room = period_ * 3 / 2;
  return std::ranges::all_of(bundle, [&](const RawFrame& frame) {
    const auto just_before = [&](const RawFrame& other) {
      return other.pts < frame.pts && frame.pts - other.pts < no_room;
    };
    if (frame.doubted) return frame.pts <= dts;  // such stamps can be closer than a period
    const bool follows_released = released_until_ && frame.pts - *released_until_ < no_room;
    return frame.pts <= dts || follows_released || std::ranges::any_of(bundle, just_before);
  });
}

void Bundler::release(size_t size, std::deque<RawFrame>& out) {
  for (size_t i = 0; i < size; ++i) {
    RawFrame& frame = pending_[i];
    frame.bundle_size = static_cast<uint8_t>(size);
    frame.rank = 0;
    for (size_t j = 0; j < size; ++j) {
      if (pending_[j].pts < frame.pts || (pending_[j].pts == frame.pts && j < i)) ++frame.rank;
    }
    if (frame.rank + 1U == size) released_until_ = frame.pts;
  }
  const auto end = pending_.begin() + static_cast<ptrdiff_t>(size);
  std::move(pending_.begin(), end, std::back_inserter(out));
  pending_.erase(pending_.begin(), end);
}

}  // namespace framealign
