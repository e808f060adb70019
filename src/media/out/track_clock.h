#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "base/wire/entry.h"

namespace framealign::media {

// A frame as a muxer takes it, in its track's ticks.
struct Sample {
  Bytes payload;
  int64_t pts = 0;
  int64_t dts = 0;
  int64_t duration = 0;
  bool key = false;
  size_t track = 0;
};

// Puts each of a camera's frames on a tick of its beat, so that cameras of one rate share their PTSs. A free-running
// camera keeps its place until it has drifted well past the next, and then slips by one frame. Each keyframe starts
// afresh, so that files and streams which began at different ones agree.
struct SlotPicker {
  ClusterTime pick(const EntryHeader& header);  // in decode order
  // Uneven stamps also move it only once it is further past than they wander, so that pictures keep their own places.
  ClusterTime pick_for_file(const EntryHeader& header);

  ClusterTime known_tick{};
  Duration phase{};  // capture minus slot
  FRAMEALIGN_FIELDS(known_tick, phase)
  Duration wander{};  // the most that the phase has changed between neighbours, since the last keyframe
  ClusterTime last_capture{};
};

// Gives a track the DTS that muxers insist on: rising, and never above the PTS. Two frames in one slot come a tick
// apart.
struct TrackClock {
  static constexpr int64_t kNever = std::numeric_limits<int64_t>::min() / 2;

  Sample next(const EntryHeader& header, Bytes payload, int64_t pts, int64_t duration);  // in decode order

  int64_t last_dts = kNever;
  int64_t greatest_pts = kNever;
  int64_t earlier_bundles_pts = kNever;
  std::vector<int64_t> bundle_pts;  // in capture order; kNever for those yet to come
  FRAMEALIGN_FIELDS(last_dts, greatest_pts, earlier_bundles_pts, bundle_pts)
  // Its run took up a GOP after a still, so it may have B-frames that are shown before the last run's last picture.
  bool may_have_stragglers = false;

 private:
  int64_t fit_among_neighbours(int64_t pts, int64_t rank) const;
};

}  // namespace framealign::media
