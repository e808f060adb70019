# Stamps in milliseconds made groups wider than 8.3 ms

## Found by

A model that tested time.

## How it showed

Free-running cameras at 59.94 fps, with 1,000 ticks a second and exact anchors, gave about 20 groups of 8.4 ms in 18 s. With 100 ticks a second, groups reached 13.1 ms.

## Cause

A stamp was taken as exact. A frame can be off by a whole tick, half from its own rounding and half from its anchor's, while it claimed 0.2 ms.

## Fix

The tick is in each frame's bound, in the slope's error and in the test of whether two anchors agree, under a declared delay too. Stamps that have all been whole frames apart are counts, and stay exact.

## Test

`WrongStamps.RoundingToMillisecondsIsInTheBound`.

## What was tried

Adding the tick always would have refused every encoder whose time base is its frame rate, which is ffmpeg's default. `StampsThatCountFramesAreExact` guards that.

## Cost

With 1,000 ticks a second, 1 ms of the half window of 4.15 ms goes to rounding. Rounded stamps with ticks of 4 ms or more are `unsynced`, and the camera says why.
