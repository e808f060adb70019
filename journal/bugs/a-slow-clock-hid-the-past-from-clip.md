# A few seconds with a slow clock hid the hour before from `clip`

## Found by
A model that tested time.

## How it showed
All nodes restarted with clocks that were an hour slow, and NTP mended them 8 s later. `clip --start --end` for a time before the restart then failed for good, with "it must start before it ends".

## Cause
The search for a time of day took the last segment that began before it. That was the slow one, which never reached the time, so the answer was the moment of the forward step.

## Fix
It takes the last segment in which that time really passed. A time that has come is preferred to one that is still to come, so the past can be cut while the clocks are still slow.

## Test
`TimeOfDay.APastTimeIsFoundBeforeAClockThatWasSlow` and `TimeOfDay.ATimeToComeIsNotLookedForInASkip`.

## What was tried
A segment seems to run on through the skip that ends it. Just after a quick restart, an `--end` a few seconds ahead would have been found there, so the skip is left out.

## Cost
None.
