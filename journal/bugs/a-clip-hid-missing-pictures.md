# A clip succeeded with pictures missing and unlisted

## Found by
A model that tested the media commands.

## How it showed
A clip within an encoder's pause showed no picture, and exited with 0. Clips across its stop or return had 88 of 180 pictures, and no row.

## Cause
Success meant that a file had been made, which the frames before the start were enough for. Holes were found only between two pictures.

## Fix
A clip's file needs a picture that is shown. Holes are also measured against its bounds.

## Test
`CameraFileWriter.AClipListsWhatItLacksAtItsStartAndItsEnd` and `ALeadInAloneMakesNoClip`.

## What was tried
A recording has no such rows at its ends. Encoders rightly start after it and stop before it, and `finish` would list each as a hole.

## Cost
None.
