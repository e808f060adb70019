#include "media/pacer.h"

#include <algorithm>

namespace framealign::media {
namespace {

constexpr Duration kOnTime = 2ms;
constexpr int kMaxSlowness = 700;  // the camera's period may be longer than declared by one part in this many
constexpr size_t kSteadyFrames = 12;
constexpr size_t kMaxHeldFrames = 1000;
constexpr std::string_view kStampedLate =
    "frames were stamped late, in a burst; the encoder is starting, or cannot keep up with its camera";

}  // namespace

void Pacer::add(Captured frame, std::deque<Captured>& out) {
  if (!frame.doubt.empty()) {
    flush(out);
    out.push_back(frame);
    return;
  }
  held_.push_back(frame.time);
  while (release_caught_up(out) || release_steady(held_.size() < kMaxHeldFrames ? kSteadyFrames : 1, out)) {
  }
}

// With no time to see whether late stamps catch up, they cannot be believed.
void Pacer::flush(std::deque<Captured>& out) {
  out.insert(out.end(), held_.size(), {.doubt = kStampedLate});
  held_.clear();
  last_.reset();
}

bool Pacer::release_caught_up(std::deque<Captured>& out) {
  if (!last_) return false;
  const Duration longest_period = period_ + period_ / kMaxSlowness;
  MachineTime expected = *last_;
  const auto on_time = std::ranges::find_if(held_, [&](MachineTime stamp) {
    expected += longest_period;
    return stamp <= expected + kOnTime;
  });
  if (on_time == held_.end()) return false;
  for (auto count = on_time - held_.begin(); count >= 0; --count) {
    last_ = std::min(held_.front(), *last_ + longest_period);
    out.push_back({*last_});
    held_.pop_front();
  }
  return true;
}

// Starts afresh at the first held frame that the ones after it do not show to be late. Those before it may be from
// either side of a drop.
bool Pacer::release_steady(size_t steady_frames, std::deque<Captured>& out) {
  if (held_.size() < steady_frames) return false;
  const auto start_by = [&](size_t frame) { return held_[frame] - period_ * static_cast<int64_t>(frame); };
  MachineTime start = start_by(0);
  for (size_t frame = 1; frame < held_.size(); ++frame) start = std::min(start, start_by(frame));
  size_t first = 0;
  while (start_by(first) > start + kOnTime) ++first;
  if (held_.size() - first < steady_frames) return false;

  out.insert(out.end(), first, {.doubt = kStampedLate});
  last_ = start + period_ * static_cast<int64_t>(first);
  out.push_back({*last_});
  held_.erase(held_.begin(), held_.begin() + static_cast<ptrdiff_t>(first) + 1);
  return true;
}

}  // namespace framealign::media
