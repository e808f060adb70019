# Two `serve` processes gave one exposure different PTSs

## Found by
A model that tested the clients.

## How it showed
With a camera of 60 fps beside one of 59.94, one picture in 30 was up to 1 ms from its PTS in a stream without the first.

## Cause
Ticks within 1 ms were made one, to hide revisions of a beat, even if they were of different beats.

## Fix
Only ticks of one family are made one.

## Test
`TsTimeline.ATickDoesNotDependOnCamerasOfAnotherFamily`.

## What was tried
After a router's cut from B-frames, up to three pictures are still later than at a direct reader, and that is open. The old camera's last reference has left before the new keyframe is known, so true stamps would run backwards. [The other ways to cut](../cutting-without-decoding.md) leave a hole or add delay.
To know the keyframe sooner would not help. A picture that is shown before the cut needs a reference that is shown after it, and H.264 cannot decode a picture without showing it. So that reference has a false stamp, or the stamps run backwards, or the pictures before the cut are left out. Waiting for a keyframe between two bundles never ends if both cameras keep one pattern.

## Cost
None.
