#pragma once

// Requests to the kernel. Each only saves time, so one that is refused changes nothing else.
namespace framealign::io {

void raise_open_file_limit();

// Lets the calling thread run as soon as it wakes, in place of waiting out another's time slice (Linux 6.12 and later).
// Its share of the CPU stays the same.
void ask_for_short_time_slices();

// The opposite: it never takes a core from the thread that woke it.
void wait_for_a_turn_on_waking();

}  // namespace framealign::io
