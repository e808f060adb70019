# A live output jumped to a new era between a B-frame and its reference

## Found by
A model that explored simulated shows (seeds 93007190 and 96019949).

## How it showed
A B-frame was released, and its reference then got a gap, although the output had no fault of its own.

## Cause
An output stays on the old time until its bundles are finished, and two cases escaped that.

- It took any frame from after the jump's moment for one of the new era. But it had coasted a minute past that moment before it heard.
- A clock behind a queue of 4 s could not measure the jump, and called the new era a branch. Its time then stepped by 5 s.

## Fix
An output that is already past the jump's moment finishes its bundles on the old time. An era's number says that it was begun afresh, so that is taken for a jump whatever the clock has measured.

## Test
`output-hears-of-a-jump-inside-a-bundle.toml` and `unsure-clock-jumps-inside-a-bundle.toml`.

## What was tried
Staying behind for any step of the clock would hand over frames that are too old, where the step is a correction.

## Cost
Such an output joins the new era a little later.
