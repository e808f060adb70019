#pragma once

#include <cstdint>
#include <optional>
#include <string>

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

// The moment nearest `now` at which the local time is `wanted` after midnight.
WallTime nearest_local_time(Duration wanted, WallTime now);
// The same for a timecode's second of the day and frame. Empty if a timecode that counts at `rate` has no such frame.
// It was last set to the time of day at `jam` after midnight, which is a multiple of ten minutes.
std::optional<WallTime> time_of_timecode(int64_t second, int64_t frame, FrameRate rate, WallTime now,
                                         Duration jam = {});

}  // namespace framealign::media
