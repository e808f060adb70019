# An encoder's jitter hides a dropped frame

## Found by

A model that tested the watch for dropped frames.

## How it showed

An encoder whose delay varies by a period drops a frame while its PTS counts on. Its frames are in the wrong groups until the next anchor.

## Cause

The watch is off for any encoder that often comes most of a period late.

## Fix

None yet.

## Test

`tests/known_issues/hidden_drop_of_an_unsteady_encoder.py`.

## What was tried

For such an encoder, a frame that was later than all but one in 32 of the last 256 was held until a quick frame or an anchor came. In virtual time, that misplaced no frame with 16 ms of jitter at 60 fps.
But a false alarm holds just the frames that have the least time left. In `sim --explore 1 --seed 137`, one that left its encoder 132 ms before it was due became `late`. So it was not kept. A hold of at most two periods is untried.
