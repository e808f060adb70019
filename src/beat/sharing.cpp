#include "beat/sharing.h"

#include <algorithm>
#include <span>

namespace framealign::beat {

Sharing sharing_at(const View& view, uint64_t family, ClusterTime time) {
  const Sharing* found = nullptr;
  for (const Sharing& entry : view.sharing.items) {
    if (entry.family == family && (found == nullptr || entry.start <= time)) found = &entry;
  }
  Sharing sharing = found != nullptr ? *found : Sharing{.family = family, .level = kFinestSharedLevel};
  sharing.level = std::min<uint8_t>(sharing.level, kFinestSharedLevel);
  sharing.doubt = std::clamp(sharing.doubt, 0ns, kMostRoom);
  sharing.earliest = std::clamp(sharing.earliest, -kMostRoom, -kLeastRoom);
  sharing.latest = std::clamp(sharing.latest, kLeastRoom, kMostRoom);
  return sharing;
}

ClusterTime shared_time(const View& view, const Beat& beat, const BeatSegment& segment, Step step) {
  const ClusterTime time = time_at(segment, step);
  const std::span<const Beat> older(view.beats.data(), &beat);
  if (older.empty()) return time;
  const Sharing own = sharing_at(view, beat.family, time);
  if (step != round_down(step, own.level)) return time;

  struct {
    const Beat* beat = nullptr;
    BeatSegment segment;
    Step step = 0;
    Duration distance = Duration::max();
  } twin;
  for (const Beat& other : older) {
    const Stretch stretch = stretch_at(&other, other.family, time);
    if (!stretch.fitted) continue;
    const Sharing theirs = sharing_at(view, other.family, time);
    const Step nearest = nearest_step(stretch.segment, time, theirs.level);
    const Duration distance = std::chrono::abs(time_at(stretch.segment, nearest) - time);
    if (distance < std::min(twin.distance, kSharingReach + own.doubt + theirs.doubt))
      twin = {&other, stretch.segment, nearest, distance};
  }
  if (twin.beat == nullptr) return time;
  const ClusterTime shared = shared_time(view, *twin.beat, twin.segment, twin.step);
  return shared > time + own.earliest && shared < time + own.latest ? shared : time;
}

}  // namespace framealign::beat
