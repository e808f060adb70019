# A calm recording listed a picture from before its start

## Found by
A model that tested recordings.

## How it showed
Each recording of open GOPs had an `undecodable` row, with a timecode of 60 fps.

## Cause
The first keyframe's leading pictures were dropped only after their row had been made. Until a file began, rows had the default rate.

## Fix
The writer drops them. A picture's row has its own rate, and a camera with no file has rows in whole seconds.

## Test
`FileTimes.OnlyAPictureOfTheRecordingGetsARow…`.

## Cost
None.
