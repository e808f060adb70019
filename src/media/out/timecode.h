#pragma once

#include <functional>
#include <string_view>

#include "base/core/result.h"
#include "media/common/frame_numbers.h"

// Times as users type them.
namespace framealign::media {

// "HH:MM:SS" with any fraction, in the local time zone, at the moment nearest `now` that has it.
Result<WallTime> parse_time_of_day(std::string_view text, WallTime now);
// That, or a timecode as timecode_of() gives it. `rate_at` is asked only for a timecode, with roughly its time.
using RateAt = std::function<Result<FrameRate>(WallTime)>;
Result<WallTime> parse_time(std::string_view text, WallTime now, const RateAt& rate_at);
// The same for a start, which is in the last 23 hours or the next one.
Result<WallTime> parse_start(std::string_view text, WallTime now, const RateAt& rate_at);

}  // namespace framealign::media
