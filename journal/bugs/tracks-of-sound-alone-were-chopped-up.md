# Several tracks of sound alone were chopped up

## Found by
A model that tested the connectors.

## How it showed
20 s of two commentary tracks became 11 files.

## Cause
History comes track by track, and each frame was measured against the first track's end, so it passed for a step of the time of day.

## Fix
It is measured against its own track.

## Test
`FileTimes.TracksOfSoundAloneShareAFile…`.

## Cost
None.
