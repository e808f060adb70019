#pragma once

#include <optional>
#include <string>

#include "media/out/selection.h"

namespace framealign::media {

// A stretch of the show, as a user gives it. A time is a local time of day, or a timecode at the first camera's rate.
struct PastTimes {
  std::string start;
  std::string end;  // may be empty
  Duration ago{};   // in place of `start`
};

struct PastSpan {
  ClusterTime start{};
  std::optional<ClusterTime> end;
  ClusterTime now{};
};

// It asks the cluster for the time, and for a timecode, for the camera's rate then.
Result<PastSpan> find_span(const Selection& selection, const PastTimes& times);

inline constexpr Duration kWaitForAbsentSound = kEncoderAllowance + 500ms;

// For a reader of history that has come this far. Near the present, it would wait for sound that does not exist.
void stop_waiting_for_sound(Feed& feed, ClusterTime start, ClusterTime reached);

}  // namespace framealign::media
