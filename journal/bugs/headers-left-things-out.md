# Files' headers left things out

## Found by
Models that tested media and tried faults from public reports.

## How it showed
GStreamer took a recording of 25 s for one of 3.3 s. Anamorphic and HDR cameras had no `pasp` or `colr` box. Tracks of sound that began late were in any order.

## Cause
No length was ever written, the muxer was told only the picture's size, and late tracks took the header's room in turn.

## Fix
A file's length is written into it at each end. A decoder reads the shape and colour from the first keyframe's head. Each track of sound has a place of its own.

## Test
`FileHeader`, and `TroubledDisk.AFileThatHasEndedStatesItsLength`.

## Cost
One more sync as a file ends. A file that is continued states its last length until it ends again.
