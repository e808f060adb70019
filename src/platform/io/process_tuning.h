#pragma once

// Requests to the kernel. Each only saves time, so one that is refused changes nothing else.
namespace framealign::io {

void raise_open_file_limit();

// Lets the calling thread run as soon as it wakes, in place of waiting out another's time slice (Linux 6.12 and later).
// Its share of the CPU stays the same.
void ask_for_short_time_slices();

// The opposite: it never takes a core from the thread that woke it.
void wait_for_a_turn_on_waking();

// It gets a tenth as much of a core that another thread wants too. Later calls change nothing.
void give_way_to_other_threads();

// It runs only on a core that nothing else wants.
void run_only_when_idle();

}  // namespace framealign::io
