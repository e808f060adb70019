# A clip of sound alone had no timecode

## Found by
A model that followed the manual.

## How it showed
The file had neither a timecode track nor the comment that a recording has.

## Cause
The comment was written if the picture had no track id, and a clip numbers all tracks.

## Fix
The layout says whether there is a picture.

## Test
`FileTimes.AClipOfSoundAloneHasItsTimecodeInAComment`.

## Cost
None.
