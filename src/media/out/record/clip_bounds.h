#pragma once

#include "base/wire/entry.h"
#include "time/clock/era_map.h"

namespace framealign::media {

// The instants that a clip covers.
struct ClipBounds {
  ClusterTime start{};
  ClusterTime end{};
  // As they were asked for. The view may have no times for them.
  WallTime start_day{};
  WallTime end_day{};

  // The same moments, for frames of this era. A machine that had no clock times its frames by the next era, and one
  // that was cut off goes on with the last.
  ClipBounds in_era(const Calendar& calendar, uint32_t era) const;
  ClusterTime latest_end(const Calendar& calendar) const;  // in any era that it knows

  bool is_before_start(const EntryHeader& frame) const { return frame.capture + frame.rate.period() <= start; }
  bool is_past_end(const EntryHeader& frame) const { return frame.bundle_time > end; }
};

}  // namespace framealign::media
