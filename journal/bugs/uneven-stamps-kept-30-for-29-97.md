# With uneven stamps, 29.97 fps was taken for 30 for good

## Found by
The fix of uneven stamps' rates, which named it as its cost.

## How it showed
In virtual time, 7 of 40 cameras with no stated rate had the wrong form of it after five minutes. Their stamps ticked every 10 ms, or wandered by 6 ms. Their files would count other timecodes than a twin's.

## Cause
The rate was only ever read over 1.5 s, in which such stamps hide one part in a thousand.

## Fix
A line through up to 2,048 stamps rules one form out, once it differs by more than a crystal and the stamps' spread can explain. A new timeline then begins at the other. A short reading no longer contradicts a rate that is within its doubt, so the two cannot take turns.

## Test
`Retimer.UnevenStampsShowInTheEndWhetherTheirRateIsNtsc`. `StampsThatWanderOrTickCoarselyKeepTheirCamerasRate` now allows one change, from a wrong form to the true one.

## What was weighed
Counting frames from the run's start needs no memory, but one dropped frame among uneven stamps would pass for a slower camera.

## Cost
A camera whose first guess was wrong begins one more run and file, within about a minute. It needs 512 to 2,048 frames in a row with none left out. Until then the guess stands, and `--fps` avoids it.
