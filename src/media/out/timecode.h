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

// The same rate, or all but, in numbers small enough for a track's time base.
FrameRate rate_for_files(FrameRate rate);
// That a timecode counts at. Only drop-frame, at 29.97 and 59.94, can count a fractional rate and keep the time of day,
// so any other has the nearest whole one.
FrameRate timecode_rate(FrameRate rate);

// In the local time zone. Empty for a rate that has no timecode.
std::string timecode_of(int64_t number, FrameRate rate);
// Whether counting on from one frame's timecode gives the other's. It does not when summer time begins or ends, nor
// past midnight in drop-frame, whose day is a few frames short.
bool timecode_counts_on(int64_t from, int64_t to, FrameRate rate);

// "HH:MM:SS" with any fraction, in the local time zone, at the moment nearest `now` that has it.
Result<WallTime> parse_time_of_day(std::string_view text, WallTime now);
// That, or a timecode as timecode_of() gives it. `rate_at` is asked only for a timecode, with roughly its time.
using RateAt = std::function<Result<FrameRate>(WallTime)>;
Result<WallTime> parse_time(std::string_view text, WallTime now, const RateAt& rate_at);
// The same for a start, which is in the last 23 hours or the next one.
Result<WallTime> parse_start(std::string_view text, WallTime now, const RateAt& rate_at);

}  // namespace framealign::media
