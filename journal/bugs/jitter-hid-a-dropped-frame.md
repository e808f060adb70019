# An encoder's jitter hides a dropped frame

## Found by

A model that tested the watch for dropped frames.

## How it showed

An encoder whose delay varies by a period drops a frame while its PTS counts on. Its frames are in the wrong groups until the next anchor.

## Cause

The watch is off for any encoder that often comes most of a period late.

## Fix

Every late frame is suspected. The guess at whether an encoder is "usually steady" is gone. An encoder whose PTS runs on through a drop says so with `pts_is_a_clock`, and is never suspected.

## Test

`WrongStamps.NorDoesOneOfAnUnsteadyEncoder`, and the scenarios `steady-encoders-state-no-clock` and `unsteady-encoders-state-no-clock`.

## What was tried

For such an encoder, a frame that was later than all but one in 32 of the last 256 was held until a quick frame or an anchor came. In virtual time, that misplaced no frame with 16 ms of jitter at 60 fps.
But a false alarm holds just the frames that have the least time left. In `sim --explore 1 --seed 137`, one that left its encoder 132 ms before it was due became `late`. So it was not kept. A hold of at most two periods is untried.

We then counted a frame as late from seven eighths of a period, in place of three quarters. These are the runs of 50 with a misplaced frame, at 60 fps:

| Jitter, ms | 14 | 16 | 20 | 40 |
| --- | --- | --- | --- | --- |
| Three quarters | 0 | 50 | 50 | 50 |
| Seven eighths | 0 | 1 | 50 | 50 |

That only moves the limit by 2 ms, and halves the margin for a steady encoder's drop, so it was not kept. No threshold can pass a whole period: a quick frame after a drop then has the same stamp and arrival as a slow one with no drop.
Only the next anchor tells them apart, and to wait for it makes every such camera up to a second later.

## Cost

The watch lost 42 lines, five fields and four constants, one of them a named duration. The statement took about 20 lines in the protocol and the three libraries.
The test encoders' PTS is their capture time, so they make the statement. With none, and 40 ms of jitter, 18 of 12,000 frames were `assumed`: the last of each take, which no later frame or anchor could clear. An anchor at the close clears them.

The deleted guess also served an encoder that falls behind at each keyframe. With no statement, 940 of its 1,020 frames are now aligned, where all were, and the oldest is 840 ms old, where none was 100 ms. [A later fix](drops-hid-at-the-edges-of-a-take.md) aligned them all again.
Of 60 seeds of each scenario with no statement, the steady one failed none, and the unsteady one failed seed 10 with a false `unsynced`.
