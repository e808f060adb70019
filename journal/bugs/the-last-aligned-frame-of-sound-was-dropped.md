# Files lacked the last aligned frame before sound turned unsynced

## Found by
A model that tested the media commands.

## How it showed
In 13 of 16 tracks from encoders that ran 2% slow, one frame was in no file and had no row.

## Cause
A group can hold a track's aligned frame and the unaligned one after it. Unaligned frames were added first, so the aligned one looked like a repeat. Pictures escaped, since they also come in decode order.

## Fix
A group's frames are merged by their numbers.

## Test
`RecordingFolder.AnAlignedFrameGoesBeforeALaterOneThatIsNot`.

## What was tried
Nothing else.

## Cost
None.
