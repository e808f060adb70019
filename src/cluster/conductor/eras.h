#pragma once

#include "base/wire/view.h"

// Two lines of one era would drift apart, and a group of frames from both could be too wide. The lease keeps that from
// happening, but a promoted node has none. So it leads an era that is its own until a majority backs it.
namespace framealign::conductor {

bool is_promoted_era(uint32_t era);
uint32_t next_elected_era(uint32_t highest_known);
// For a time that starts afresh. An era that every node has forgotten may have begun from the same `highest_known`, and
// its frames may yet turn up, so the number also counts the seconds of the day.
uint32_t next_begun_era(uint32_t highest_known, WallTime now);
// No other member, elected or promoted, can choose this number.
uint32_t next_promoted_era(uint32_t highest_known, size_t member);

// Whether a promoted node may still be leading this era. Once it has a lease, it notes a handover to itself.
bool may_be_led_by_order(uint32_t era, const View& view);

}  // namespace framealign::conductor
