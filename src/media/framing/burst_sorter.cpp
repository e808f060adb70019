#include "media/framing/burst_sorter.h"

#include <algorithm>

namespace framealign::media {
namespace {

constexpr Duration kSameBurst = 1ms;  // so stamps that are a frame apart are never touched, whatever their counts say
constexpr Duration kStep = 10us;
constexpr size_t kRecentFrames = 32;

}  // namespace

Timing BurstSorter::sort(const Timing& timing, bool restarts_order, int order_count) {
  if (restarts_order) ++restarts_;
  const Place place{restarts_, order_count};
  TimelineTime after = timing.pts - kSameBurst;
  TimelineTime before = timing.pts + kSameBurst;
  for (const auto& [its_place, its_pts] : recent_) {
    if (std::chrono::abs(its_pts - timing.pts) >= kSameBurst) continue;
    if (its_place < place) after = std::max(after, its_pts);
    if (its_place > place) before = std::min(before, its_pts);
  }
  const Duration step = std::min(kStep, (before - after) / 2);
  const bool fits = after < timing.pts && timing.pts < before;
  const TimelineTime pts = fits || step <= 0ns ? timing.pts : std::clamp(timing.pts, after + step, before - step);
  if (recent_.size() == kRecentFrames) recent_.pop_front();
  recent_.emplace_back(place, pts);
  return timing.later_by(pts - timing.pts);
}

}  // namespace framealign::media
