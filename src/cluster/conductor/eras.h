#pragma once

#include "cluster/conductor/messages.h"

// Two lines of one era would drift apart, and a group of frames from both could be too wide. The lease keeps that from
// happening, but a promoted node has none. So it leads an era that is its own until a majority backs it.
namespace framealign::conductor {

bool is_promoted_era(uint32_t era);
uint32_t next_elected_era(uint32_t highest_known);

// Seats that were rolled back can make a second majority. Its conductor has another seat than the true one, or an
// earlier turn in the same seat. So each of those has numbers of its own, which differ in an instant's last bits too.
struct Lot {
  uint32_t own = 0;
  uint32_t shift = 0;  // a seat's lots come round again in the end, and their holders must not draw alike in one second

  static Lot of(size_t seat, size_t seats, Holding holding);
};

// An era that these nodes have forgotten may have begun from the same `highest_known`, and its frames may yet turn up.
// So both of these numbers also count the seconds of the day.
// For a branch of the present line, if a second majority may be going on with that line.
uint32_t next_contested_era(uint32_t highest_known, WallTime now, Lot lot);
uint32_t next_begun_era(uint32_t highest_known, WallTime now, Lot lot);  // for a time that starts afresh
// No other member, elected or promoted, can choose this number.
uint32_t next_promoted_era(uint32_t highest_known, size_t member);

// Whether a promoted node may still be leading this era. Once it has a lease, it notes a handover to itself.
bool may_be_led_by_order(uint32_t era, const View& view);

}  // namespace framealign::conductor
