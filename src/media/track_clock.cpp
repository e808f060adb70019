#include "media/track_clock.h"

#include <algorithm>
#include <cmath>

namespace framealign::media {
namespace {

constexpr Duration kHysteresis = 500us;

int64_t nearest_multiple(Duration span, Duration period) { return std::llround(to_seconds(span) / to_seconds(period)); }

}  // namespace

ClusterTime SlotPicker::pick(const EntryHeader& header) {
  const Duration period = header.rate.period();
  if (header.kind == EntryKind::aligned) known_tick = header.tick;
  if (known_tick == ClusterTime{}) known_tick = header.capture;
  ClusterTime slot = known_tick + period * nearest_multiple(header.capture - phase - known_tick, period);
  if (header.bundle_offset == 0) {
    // Off centre, because genlocked cameras at half the beat's rate may expose exactly between two of their ticks.
    const Duration off_centre = header.capture - slot - period / 10;
    if (std::chrono::abs(off_centre) > period / 2 + kHysteresis) slot += period * nearest_multiple(off_centre, period);
    phase = header.capture - slot;
  }
  return slot;
}

Sample TrackClock::next(const EntryHeader& header, Bytes payload, int64_t pts, int64_t duration) {
  if (header.bundle_offset == 0) earlier_bundles_pts = greatest_pts;
  const int64_t lead = duration * nearest_multiple(header.decode_lead_us * 1us, header.rate.period());
  last_dts = std::max(pts - lead, last_dts + 1);
  pts = std::max({pts, last_dts, earlier_bundles_pts + 1 + static_cast<int64_t>(header.seq - header.bundle_first())});
  greatest_pts = std::max(greatest_pts, pts);
  return {.payload = std::move(payload), .pts = pts, .dts = last_dts, .duration = duration, .key = header.key};
}

}  // namespace framealign::media
