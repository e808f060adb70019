# Frames from after a suspend were dated before it

## Found by
A model that tested clocks and the time of day.

## How it showed
A machine slept for 20 s, and its network came back 40 s after it woke. A recording that began during the sleep lacked 835 acknowledged frames, with no row, and `finish` said safe.

## Cause
The clock has no reading from a suspend until a node answers. Each frame then took the camera's last instant, and stamping it again kept that unless the frame could be aligned.

## Fix
`WakingClock` remembers each sleep and the last reading. It dates frames by the old line plus the sleep, and takes the sleep off for frames that were in the encoder. Stamping again takes any time with a smaller bound.

## Test
`Suspend` in tests/capture.

## What else was weighed
Giving the guess from the clock itself would also have reached nodes and outputs, which act on any reading.

## Cost
None in speed or formats. Such frames are still `unsynced`.
