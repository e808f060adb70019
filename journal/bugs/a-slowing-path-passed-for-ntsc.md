# A path that slowed passed for an NTSC camera

## Found by

A model that tested clocks.

## How it showed

A camera with `--fps 60` and a declared delay stayed in groups while its path slowed by 60 ms a minute.

## Cause

Any multiple of 24 or 30 fps was allowed to be its NTSC twin, even if the user had stated the rate.

## Fix

With a declared delay, a whole `--fps` is exact, and frames that fall behind it are only `assumed`. With stamps from a clock it still is not: those show the camera's true rate, and `--fps 60` for a 59.94 device is common.

## Test

`DeclaredDelay.AGivenRateTellsAPathThatSlowsFromNtsc`.

## Cost

A 59.94 camera whose stamps count 60 needs `--fps 59.94`, or none.
