# Drop-frame rates had different midnights

## Found by
A model that tested clocks.

## How it showed
On some dates, genlocked files at 29.97 and 59.94 gave one exposure timecodes that were a whole 29.97 picture apart.

## Cause
Each rate rounded midnight to its own nearest frame.

## Fix
All drop-frame rates find midnight at 29.97.

## Test
`FileTimes.DropFrameRatesAgreeOnEveryDate`, for 400 dates.

## Cost
On about half of all dates, a 59.94 timecode is one frame from what the last release gave that exposure.
