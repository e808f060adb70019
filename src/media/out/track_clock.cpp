#include "media/out/track_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framealign::media {
namespace {

constexpr Duration kLongestUsualBundle = 4s;
constexpr Duration kHysteresis = 500us;

int64_t nearest_multiple(Duration span, Duration period) { return std::llround(to_seconds(span) / to_seconds(period)); }

}  // namespace

ClusterTime SlotPicker::pick(const EntryHeader& header) {
  const Duration period = header.rate.period();
  if (header.is_placed()) known_tick = header.tick;
  if (header.key) phase = {};
  if (known_tick == ClusterTime{}) known_tick = header.capture;
  ClusterTime slot = known_tick + period * nearest_multiple(header.capture - phase - known_tick, period);
  if (header.bundle_offset == 0) {
    // Off centre, because genlocked cameras at half the beat's rate may expose exactly between two of their ticks.
    const Duration off_centre = header.capture - slot - period / 10;
    const Duration hysteresis = header.key ? 0ns : std::max(kHysteresis, wander);
    if (std::chrono::abs(off_centre) > period / 2 + hysteresis) slot += period * nearest_multiple(off_centre, period);
    phase = header.capture - slot;
  }
  return slot;
}

ClusterTime SlotPicker::pick_for_file(const EntryHeader& header) {
  if (header.bundle_offset == 0) {
    const Duration period = header.rate.period();
    const Duration unevenness =
        std::chrono::abs(header.capture - std::exchange(last_capture, header.capture) - header.bundle_size * period);
    if (unevenness < period * 3 / 4) wander = std::max(wander, std::min(unevenness, period / 3));
    if (header.key) wander = {};
  }
  return pick(header);
}

int64_t TrackClock::fit_among_neighbours(int64_t pts, int64_t rank) const {
  // The frames to come need room for their DTSs too.
  const auto to_come = static_cast<int64_t>(std::ranges::count(bundle_pts, kNever));
  pts = std::max(pts, std::max(earlier_bundles_pts + 1, last_dts + to_come) + rank);
  for (int64_t other = 0; other < std::ssize(bundle_pts); ++other) {
    const int64_t placed = bundle_pts[static_cast<size_t>(other)];
    if (placed == kNever) continue;
    pts = other < rank ? std::max(pts, placed + rank - other) : std::min(pts, placed + rank - other);
  }
  return pts;
}

Sample TrackClock::next(const EntryHeader& header, Bytes payload, int64_t pts, int64_t duration) {
  may_have_stragglers = !header.key && (header.index == 0 || may_have_stragglers);
  if (header.bundle_offset == 0 || bundle_pts.size() != header.bundle_size) {
    may_have_stragglers = may_have_stragglers && last_dts < pts && pts < greatest_pts;
    earlier_bundles_pts = may_have_stragglers ? last_dts : greatest_pts;
    bundle_pts.assign(header.bundle_size, kNever);
  }
  const uint64_t rank = header.seq - header.bundle_first();
  // Between guessed times, the stated lead can be too short for the frames that follow this one and are shown before
  // it.
  const int64_t least_lead = header.bundle_size > 1 ? static_cast<int64_t>(rank) + 1 - header.bundle_offset : 0;
  // So can any stated lead, in a bundle that spans a still.
  const Duration into_bundle = header.bundle_size > 1 ? header.instant - header.bundle_time : 0ns;
  const Duration stated_lead = into_bundle > kLongestUsualBundle
                                   ? into_bundle + header.bundle_size * header.rate.period()
                                   : header.decode_lead_us * 1us;
  const int64_t lead = std::max(nearest_multiple(stated_lead, header.rate.period()), least_lead);
  const int64_t dts = pts - duration * lead;
  pts = fit_among_neighbours(pts, static_cast<int64_t>(rank));
  last_dts = std::max(std::min(dts, pts), last_dts + 1);
  bundle_pts[rank] = pts = std::max(pts, last_dts);
  greatest_pts = std::max(greatest_pts, pts);
  return {.payload = std::move(payload), .pts = pts, .dts = last_dts, .duration = duration, .key = header.key};
}

}  // namespace framealign::media
