# Sound of a fast clock drifted without limit

## Found by
A model that tried faults from public reports.

## How it showed
At 3,000 ppm, an editor that counts samples had the sound 0.34 s late after two minutes.

## Cause
There are more samples than time, and none may be dropped or resampled.

## Fix
The camera goes on in a new file once the count is 40 ms ahead, but at most once a minute. A file that gets 80 ms ahead has a `surplus` row. A smaller limit would begin a file every few minutes for ordinary crystals.

## Test
`FileTimes.SoundOfAFastClock…`.

## Cost
A new file every half hour at 20 ppm.
