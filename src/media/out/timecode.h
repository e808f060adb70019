#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/core/result.h"
#include "base/core/time.h"

// Recordings number their frames from 1970 at the nominal rate, so any two files agree on a frame's place and timecode.
namespace framealign::media {

int64_t frame_number_at(WallTime time, FrameRate rate);  // the nearest
WallTime time_of_frame(int64_t number, FrameRate rate);

// In the local time zone; drop-frame at 29.97 and 59.94. Empty for a rate that has no timecode.
std::string timecode_of(int64_t number, FrameRate rate);

// "HH:MM:SS" with any fraction, in the local time zone, on the day that puts it nearest `now`.
Result<WallTime> parse_time_of_day(std::string_view text, WallTime now);
// That, or a timecode as timecode_of() gives it. `rate_at` is asked only for a timecode, with roughly its time.
using RateAt = std::function<Result<FrameRate>(WallTime)>;
Result<WallTime> parse_time(std::string_view text, WallTime now, const RateAt& rate_at);

}  // namespace framealign::media
