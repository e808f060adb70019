#include "media/timing/sound_drift.h"

#include <algorithm>
#include <ranges>

namespace framealign::media {
namespace {

constexpr Duration kLately = 3s;
constexpr Duration kAtOnce = 2ms;
constexpr Duration kTakesTurnsWithin = 100ms;  // ffmpeg works on whichever of its outputs is behind
constexpr size_t kSmallFrame = 170;  // ffmpeg's muxer holds one until the next, and sends any larger one at once
constexpr ptrdiff_t kLeastFrames = 16;

}  // namespace

void SoundDrift::add(const Packet& frame, MachineTime capture, Holding held, bool alone) {
  const MachineTime arrival = frame.arrival.time;
  const bool is_small = frame.payload.size() <= kSmallFrame;
  has_large_frames_ = has_large_frames_ || !is_small;
  // A picture comes at once with the sound that it held only if it is later than the next frame of that sound too.
  if (!alone || (is_small && has_large_frames_)) held.most += frame.stated_rate.value_or(FrameRate{}).period();
  ages_.add(capture, arrival, held);
  lately_.push_back({frame.timing.pts, arrival,
                     std::chrono::abs(arrival - last_picture_) <= kAtOnce && frame.timing.pts <= freed_until_});
  while (lately_.front().arrival < arrival - kLately) lately_.pop_front();
  behind_ = ages_.falling_behind() && (alone || (behind_ ? !waits_for_pictures() : comes_by_itself()));
}

void SoundDrift::note_picture(TimelineTime dts, MachineTime arrival, Ports ports) {
  last_picture_ = arrival;
  // In one stream, it is the picture that has waited for sound which follows it at once.
  freed_until_ = ports == Ports::one ? TimelineTime::min() : dts + kTakesTurnsWithin;
  for (Seen& frame : std::views::reverse(lately_)) {
    if (frame.arrival < arrival - kAtOnce) break;
    frame.was_held =
        frame.was_held ||
        (frame.arrival <= arrival ? frame.pts <= dts : frame.arrival <= arrival + kAtOnce && frame.pts <= freed_until_);
  }
}

bool SoundDrift::comes_by_itself() const {
  const ptrdiff_t free = std::ranges::count_if(
      lately_, [this](const Seen& frame) { return !frame.was_held && frame.arrival < last_picture_; });
  return free >= std::max(kLeastFrames, std::ssize(lately_) / 2);
}

bool SoundDrift::waits_for_pictures() const {
  return std::ranges::count_if(lately_, &Seen::was_held) >= std::max(kLeastFrames, std::ssize(lately_) * 3 / 4);
}

}  // namespace framealign::media
